//! `--site` and `--leader-sites`.

use std::str::FromStr;

use super::{ConfigError, settings::Settings};

/// Every node holds every other's names, and voters send theirs ten times a second.
const MAX_NAME_BYTES: usize = 63;
const MAX_LEADER_SITES: usize = 8;

struct SiteName(String);

impl FromStr for SiteName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let name = text.trim();
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        if (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed) {
            return Ok(Self(name.to_owned()));
        }
        Err(format!(
            "a site's name has 1 to {MAX_NAME_BYTES} ASCII letters, digits, dots, hyphens and underscores"
        ))
    }
}

/// The node's site, or an empty name, and the sites that should have the leader.
pub fn read(settings: &Settings) -> Result<(String, Vec<String>), ConfigError> {
    let site = settings.get("site", SiteName::from_str)?;
    let leader_sites: Vec<SiteName> = settings.list("leader-sites")?;
    if site.is_none() && !leader_sites.is_empty() {
        return Err(ConfigError::Conflict(
            "--leader-sites needs --site, which says where this node is".into(),
        ));
    }
    if leader_sites.len() > MAX_LEADER_SITES {
        return Err(ConfigError::Conflict(format!(
            "--leader-sites takes at most {MAX_LEADER_SITES} sites"
        )));
    }
    Ok((
        site.map(|name| name.0).unwrap_or_default(),
        leader_sites.into_iter().map(|name| name.0).collect(),
    ))
}
