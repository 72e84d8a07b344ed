//! Merges flags, variables and the file into one set of values that remember where they came from.

use std::{
    collections::BTreeMap,
    fmt::Display,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    str::FromStr,
};

use super::{
    ConfigError, ServeArgs, file,
    flags::{Effect, Flag},
    setting::Setting,
};
use crate::numbers::in_digits;

/// On the command line, an empty value for one of these is a shell's unset variable. In a file or the
/// environment it is how etcd's samples say "the default".
const PLACES: [&str; 4] = ["config-file", "data-dir", "initial-cluster", CLUSTER_STATE];
const CLUSTER_STATE: &str = "initial-cluster-state";

/// The settings in force, and notices about those that are not.
#[derive(Default)]
pub struct Settings {
    values: BTreeMap<&'static str, Setting>,
    /// Where each flag was given with no value, which counts as not given.
    blanks: BTreeMap<&'static str, String>,
    pub notices: Vec<String>,
}

impl Setting {
    /// The shipped unit and manifests say so, and no file may undo it.
    fn forbids_founding(&self) -> bool {
        self.flag.name == CLUSTER_STATE && self.text.trim() == "existing"
    }
}

impl Settings {
    pub fn gather(
        args: &ServeArgs,
        environment: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Self, ConfigError> {
        let mut settings = Self::default();
        let mut given: Vec<_> = args
            .given
            .iter()
            .map(|(flag, text)| Setting {
                flag: *flag,
                text: text.clone(),
                origin: format!("--{}", flag.name),
            })
            .collect();
        let is_unset = |it: &&Setting| it.text.trim().is_empty() && PLACES.contains(&it.flag.name);
        if let Some(Setting { origin, .. }) = given.iter().find(is_unset) {
            return Err(ConfigError::Conflict(format!(
                "{origin} is empty, which could start a second store: give it a value, or leave it out"
            )));
        }
        for (origin, text) in environment {
            if !origin.starts_with("ETCD_") {
                continue;
            }
            match Flag::all().find(|flag| flag.variable() == origin) {
                Some(flag) => given.push(Setting { flag, text, origin }),
                // Not an error: Kubernetes sets ETCD_PORT and the like for a service named etcd.
                None => settings
                    .notices
                    .push(format!("{origin} is not a known setting and is ignored")),
            }
        }
        for blank in given.extract_if(.., |setting| setting.text.is_empty()) {
            settings.add(blank)?;
        }

        if let Some(file) = given
            .iter()
            .find(|setting| setting.flag.name == "config-file")
        {
            let mut in_file = file::read(Path::new(&file.text))?;
            settings.notices.extend(in_file.notices);
            given = settings.keep_beside_file(given)?;
            if given.iter().any(Setting::forbids_founding) {
                let overridden =
                    (in_file.settings).extract_if(.., |it| it.flag.name == CLUSTER_STATE);
                settings
                    .notices
                    .extend(overridden.map(|Setting { origin, .. }| {
                        format!("{origin} is ignored because --{CLUSTER_STATE} is `existing`")
                    }));
            }
            given.extend(in_file.settings);
        }
        for setting in given {
            settings.add(setting)?;
        }
        Ok(settings)
    }

    /// As in etcd, a file replaces flags and variables. Unlike etcd, we never drop one silently.
    fn keep_beside_file(&mut self, given: Vec<Setting>) -> Result<Vec<Setting>, ConfigError> {
        let mut kept = Vec::new();
        for setting in given {
            if setting.flag.is_extension()
                || setting.flag.name == "config-file"
                || setting.forbids_founding()
            {
                kept.push(setting);
            } else if setting.flag.affects_safety() {
                return Err(ConfigError::Conflict(format!(
                    "{} would be ignored because --config-file is given; move it into the file",
                    setting.origin
                )));
            } else {
                self.notices.push(format!(
                    "{} is ignored because --config-file is given",
                    setting.origin
                ));
            }
        }
        Ok(kept)
    }

    fn add(&mut self, mut setting: Setting) -> Result<(), ConfigError> {
        // A file of variables saved with CRLF leaves a carriage return on every value.
        setting.text = setting.text.trim().to_owned();
        if setting.text.is_empty() {
            self.blanks.insert(setting.flag.name, setting.origin);
            return Ok(());
        }
        let name = match setting.flag.effect {
            Effect::Used { .. } => setting.flag.name,
            Effect::Renamed(name) => name,
            Effect::Ignored(reason) => {
                self.notices
                    .push(format!("{} is ignored: {reason}", setting.origin));
                return Ok(());
            }
            Effect::Refused(_) if parse_switch(&setting.text) == Ok(false) => return Ok(()),
            Effect::Refused(reason) => {
                return Err(ConfigError::Refused {
                    origin: setting.origin,
                    reason,
                });
            }
        };
        if let Some(earlier) = self.values.get(name) {
            return Err(ConfigError::Conflict(format!(
                "{} and {} set the same thing; remove one",
                earlier.origin, setting.origin
            )));
        }
        self.values.insert(name, setting);
        Ok(())
    }

    pub fn text(&self, name: &str) -> Option<&str> {
        debug_assert!(
            Flag::named(name).is_some(),
            "{name} is not in the table of flags"
        );
        self.values.get(name).map(|setting| &setting.text[..])
    }

    /// How the operator named the flag, if at all, even without a value.
    pub fn origin(&self, name: &str) -> Option<&String> {
        let given = self.values.get(name).map(|setting| &setting.origin);
        given.or(self.blanks.get(name))
    }

    pub fn path(&self, name: &str) -> Option<PathBuf> {
        self.text(name).map(PathBuf::from)
    }

    /// The value as `parse` reads it. An error names the setting and quotes the value.
    pub fn get<T, E: Display>(
        &self,
        name: &str,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<Option<T>, ConfigError> {
        let Some(text) = self.text(name) else {
            return Ok(None);
        };
        parse(text)
            .map(Some)
            .map_err(|problem| ConfigError::BadValue {
                origin: self.values[name].origin.clone(),
                value: text.to_owned(),
                problem: problem.to_string(),
            })
    }

    pub fn switch(&self, name: &str) -> Result<Option<bool>, ConfigError> {
        self.get(name, parse_switch)
    }

    pub fn is_on(&self, name: &str) -> Result<bool, ConfigError> {
        Ok(self.switch(name)? == Some(true))
    }

    pub fn number<T: FromStr + PartialOrd + Display>(
        &self,
        name: &str,
        range: RangeInclusive<T>,
    ) -> Result<Option<T>, ConfigError> {
        self.get(name, |text| {
            // Helm writes large numbers as floats.
            (text.parse().ok())
                .or_else(|| in_digits(text)?.parse().ok())
                .filter(|number| range.contains(number))
                .ok_or_else(|| {
                    format!(
                        "expected a whole number from {} to {}",
                        range.start(),
                        range.end()
                    )
                })
        })
    }

    /// One of a few words, and what each stands for.
    pub fn choice<T: Copy>(
        &self,
        name: &str,
        choices: &[(&str, T)],
    ) -> Result<Option<T>, ConfigError> {
        self.get(name, |text| {
            let chosen = choices
                .iter()
                .find(|(word, _)| word.eq_ignore_ascii_case(text));
            chosen.map(|&(_, meaning)| meaning).ok_or_else(|| {
                let words: Vec<_> = choices.iter().map(|&(word, _)| word).collect();
                format!("expected one of {}", words.join(", "))
            })
        })
    }

    /// A comma-separated list; empty if it was not given.
    pub fn list<T: FromStr<Err: Display>>(&self, name: &str) -> Result<Vec<T>, ConfigError> {
        let parse = |text: &str| {
            text.split(',')
                .map(str::trim)
                .filter(|item| !item.is_empty())
                .map(str::parse)
                .collect()
        };
        Ok(self.get::<_, T::Err>(name, parse)?.unwrap_or_default())
    }
}

/// Go's spellings, and YAML 1.1's, which etcd's file accepts.
fn parse_switch(text: &str) -> Result<bool, &'static str> {
    match &text.to_ascii_lowercase()[..] {
        "true" | "t" | "1" | "yes" | "on" => Ok(true),
        "false" | "f" | "0" | "no" | "off" => Ok(false),
        _ => Err("expected true or false"),
    }
}
