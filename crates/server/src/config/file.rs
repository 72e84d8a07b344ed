//! etcd's YAML configuration file, flattened to flags.

use std::{fs, path::Path};

use yaml_rust2::{Yaml, YamlLoader};

use super::{ConfigError, flags::Flag, settings::Setting};

pub fn read(path: &Path) -> Result<Vec<Setting>, ConfigError> {
    let fail = |problem: String| ConfigError::File {
        path: path.to_owned(),
        problem,
    };
    let text = fs::read_to_string(path).map_err(|error| fail(error.to_string()))?;
    parse(&text, path).map_err(fail)
}

pub fn parse(text: &str, path: &Path) -> Result<Vec<Setting>, String> {
    let documents = YamlLoader::load_from_str(text.trim_start_matches('\u{feff}'))
        .map_err(|error| format!("not valid YAML: {error}"))?;
    let documents: Vec<_> = documents
        .iter()
        .filter(|document| !matches!(document, Yaml::Null | Yaml::BadValue))
        .collect();
    let mut settings = Vec::new();
    match documents[..] {
        // A failed deployment leaves an empty file, and the defaults would found a new cluster.
        [] => return Err("holds no settings".into()),
        [document] => collect(document, None, path, &mut settings)?,
        _ => return Err("holds more than one YAML document".into()),
    }
    Ok(settings)
}

fn collect(
    mapping: &Yaml,
    section: Option<&str>,
    path: &Path,
    settings: &mut Vec<Setting>,
) -> Result<(), String> {
    let entries = mapping.as_hash().ok_or_else(|| {
        format!(
            "{} must hold `name: value` lines",
            section.unwrap_or("the file")
        )
    })?;
    for (key, value) in entries {
        let key = key.as_str().ok_or("a setting's name must be text")?;
        if section.is_none() && SECTIONS.contains(&key) {
            if !value.is_null() {
                collect(value, Some(key), path, settings)?;
            }
            continue;
        }
        let shown = section.map_or_else(|| key.to_owned(), |section| format!("{section}.{key}"));
        let flag = flag_for(section, key).ok_or_else(|| format!("unknown setting `{shown}`"))?;
        let mut text =
            as_text(value).ok_or_else(|| format!("`{shown}` must be a value or a list"))?;
        // etcd's file gives durations in nanoseconds.
        if flag.name.ends_with("watch-progress-notify-interval") && value.as_i64().is_some() {
            text.push_str("ns");
        }
        settings.push(Setting {
            flag,
            text,
            origin: format!("`{shown}` in {}", path.display()),
        });
    }
    Ok(())
}

const SECTIONS: [&str; 4] = [
    "client-transport-security",
    "peer-transport-security",
    "discovery-config",
    "socket-options",
];

fn flag_for(section: Option<&str>, key: &str) -> Option<Flag> {
    let prefix = match (section, key) {
        (None, "config-file") => return None,
        (Some("client-transport-security"), "allowed-cn" | "allowed-hostname") => "client-cert-",
        (Some("peer-transport-security"), "allowed-cn" | "allowed-hostname") => "peer-cert-",
        (Some("peer-transport-security"), _) => "peer-",
        (Some("socket-options"), _) => "socket-",
        _ => "",
    };
    Flag::named(&format!("{prefix}{key}"))
}

fn as_text(value: &Yaml) -> Option<String> {
    Some(match value {
        Yaml::String(text) | Yaml::Real(text) => text.clone(),
        Yaml::Integer(number) => number.to_string(),
        Yaml::Boolean(on) => on.to_string(),
        Yaml::Null => String::new(),
        Yaml::Array(items) => items
            .iter()
            .map(as_text)
            .collect::<Option<Vec<_>>>()?
            .join(","),
        _ => return None,
    })
}
