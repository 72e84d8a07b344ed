//! Where the audit stream goes, and which writes it covers.

use std::path::{Path, PathBuf};

use bytes::Bytes;

use super::{ConfigError, settings::Settings};

/// The smallest file of the stream must hold the longest record.
const LEAST_MAX_BYTES: u64 = 4 << 20;

#[derive(Clone, Debug)]
pub struct AuditConfig {
    pub output: AuditOutput,
    pub max_bytes: u64,
    /// The empty prefix covers every key.
    pub write_prefixes: Vec<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AuditOutput {
    Folder {
        path: PathBuf,
        /// By the operator, who should hear at the start if it cannot be written.
        is_named: bool,
    },
    Stdout,
    Stderr,
    Off,
}

impl AuditConfig {
    pub const DEFAULT_MAX_BYTES: u64 = 512 << 20;

    pub(super) fn read(settings: &Settings, data_dir: &Path) -> Result<Self, ConfigError> {
        let output = match settings.text("audit-output") {
            Some("stdout") => AuditOutput::Stdout,
            Some("stderr") => AuditOutput::Stderr,
            Some("none") => AuditOutput::Off,
            None if settings.origin("edge-of").is_some() => AuditOutput::Stderr,
            named => AuditOutput::Folder {
                path: named.map_or_else(|| data_dir.join("audit"), PathBuf::from),
                is_named: named.is_some(),
            },
        };
        let prefixes: Vec<String> = settings.list("audit-writes")?;
        if output == AuditOutput::Off && !prefixes.is_empty() {
            return Err(ConfigError::Conflict(
                "--audit-writes would record nothing, because --audit-output is none".into(),
            ));
        }
        let prefix = |text: String| match text == "*" {
            true => Bytes::new(),
            false => text.into(),
        };
        Ok(Self {
            output,
            max_bytes: settings
                .number("audit-max-bytes", LEAST_MAX_BYTES..=1 << 50)?
                .unwrap_or(Self::DEFAULT_MAX_BYTES),
            write_prefixes: prefixes.into_iter().map(prefix).collect(),
        })
    }
}
