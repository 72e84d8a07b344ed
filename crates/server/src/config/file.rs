//! etcd's YAML configuration file, flattened to flags.

use std::{fs, path::Path};

use yaml_rust2::{Yaml, YamlLoader};

use super::{ConfigError, flags::Flag, setting::Setting};
use crate::numbers::in_digits;

/// A name this few edits from a vital setting's is taken for a slip.
const SLIP_EDITS: usize = 2;

#[derive(Default)]
pub struct Contents {
    pub settings: Vec<Setting>,
    pub notices: Vec<String>,
}

pub fn read(path: &Path) -> Result<Contents, ConfigError> {
    let fail = |problem: String| ConfigError::File {
        path: path.to_owned(),
        problem,
    };
    let text = fs::read_to_string(path).map_err(|error| fail(error.to_string()))?;
    parse(&text, path).map_err(fail)
}

pub fn parse(text: &str, path: &Path) -> Result<Contents, String> {
    let text = decode_surrogate_pairs(text.trim_start_matches('\u{feff}'));
    let documents =
        YamlLoader::load_from_str(&text).map_err(|error| format!("not valid YAML: {error}"))?;
    let documents: Vec<_> = documents
        .iter()
        .filter(|document| !matches!(document, Yaml::Null | Yaml::BadValue))
        .collect();
    let mut contents = Contents::default();
    match documents[..] {
        // A failed deployment leaves an empty file, and the defaults would found a new cluster.
        [] => return Err("holds no settings".into()),
        [document] => collect(document, None, path, &mut contents)?,
        _ => return Err("holds more than one YAML document".into()),
    }
    Ok(contents)
}

/// JSON is YAML, except that it escapes a character beyond U+FFFF as two halves. If `text` is JSON,
/// this writes each such character out.
fn decode_surrogate_pairs(text: &str) -> String {
    const PAIR_LEN: usize = r"\ud83c\udf0a".len();
    if serde_json::from_str::<serde_json::Value>(text).is_err() {
        return text.to_owned();
    }
    let (mut decoded, mut rest) = (String::new(), text);
    while let Some(at) = rest.find('\\') {
        let pair = rest.get(at..at + PAIR_LEN);
        if let Some(Ok(character)) =
            pair.map(|pair| serde_json::from_str::<char>(&format!("\"{pair}\"")))
        {
            decoded.push_str(&rest[..at]);
            decoded.push(character);
            rest = &rest[at + PAIR_LEN..];
        } else {
            // In JSON one ASCII character follows, which may be another backslash.
            decoded.push_str(&rest[..at + 2]);
            rest = &rest[at + 2..];
        }
    }
    decoded + rest
}

fn collect(
    mapping: &Yaml,
    section: Option<&str>,
    path: &Path,
    contents: &mut Contents,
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
                collect(value, Some(key), path, contents)?;
            }
            continue;
        }
        let shown = section.map_or_else(|| key.to_owned(), |section| format!("{section}.{key}"));
        let origin = format!("`{shown}` in {}", path.display());
        let Some(flag) = flag_for(section, key) else {
            // etcd ignores what it does not know.
            let is_vital =
                section.is_some_and(|it| it.ends_with("security")) || seems_vital(key, value);
            // An entry without a value asks for nothing. Old samples have `ca-file:`.
            let is_blank = !value.is_hash() && as_text(value).is_some_and(|text| text.is_empty());
            if is_vital && !is_blank {
                return Err(format!(
                    "unknown setting `{shown}`, which may be unsafe to ignore"
                ));
            }
            (contents.notices).push(format!("{origin} is not a known setting and is ignored"));
            continue;
        };
        let mut text =
            as_text(value).ok_or_else(|| format!("`{shown}` must be a value or a list"))?;
        // etcd's file gives durations in nanoseconds.
        if (flag.value_name == Some("DURATION")
            || flag.name.ends_with("watch-progress-notify-interval"))
            && value.as_str().is_none()
            && let Some(nanos) = in_digits(&text)
        {
            text = nanos + "ns";
        }
        let is_repeat = |earlier: &Setting| earlier.flag.name == flag.name && earlier.text == text;
        if !contents.settings.iter().any(is_repeat) {
            contents.settings.push(Setting { flag, text, origin });
        }
    }
    Ok(())
}

/// Whether an unknown entry was probably meant to protect the node, or to say where its data and
/// its cluster are. Without those it would start open, or found a new cluster.
fn seems_vital(key: &str, value: &Yaml) -> bool {
    let places = |name: &str| {
        name.ends_with("-dir") || name.starts_with("initial-cluster") || name == "replica-of"
    };
    let flags = Flag::all().filter(|flag| flag.affects_safety() || places(flag.name));
    let mut vital = flags
        .map(|flag| flag.name)
        .chain(SECTIONS)
        .chain(["config-file"]);
    let key = key.to_ascii_lowercase().replace('_', "-");
    let mut inner = value.as_hash().into_iter().flatten();
    vital.any(|name| strsim::osa_distance(name, &key) <= SLIP_EDITS.min(name.len() / 4))
        || inner.any(|(key, value)| key.as_str().is_some_and(|key| seems_vital(key, value)))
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
        (Some("peer-transport-security"), _) if !key.starts_with("peer-") => "peer-",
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
        Yaml::Hash(entries) if entries.is_empty() => String::new(),
        Yaml::Array(items) => items
            .iter()
            .map(as_text)
            .collect::<Option<Vec<_>>>()?
            .join(","),
        _ => return None,
    })
}
