//! The file of users and roles.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use bytes::Bytes;
use serde::Deserialize;
use tidewater_client::{KeyRange, read_password, wire::authpb::permission::Type};

const MOST_BYTES: u64 = 16 << 20;
pub const ROOT: &str = "root";

/// For each range, as it is on the wire.
pub type Permissions = BTreeMap<(Bytes, Bytes), Type>;

/// Root is always among them, with its role.
pub struct Wanted {
    pub roles: BTreeMap<String, Permissions>,
    pub users: BTreeMap<String, BTreeSet<String>>,
    pub passwords: BTreeMap<String, String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    #[serde(default)]
    roles: BTreeMap<String, Role>,
    #[serde(default)]
    users: BTreeMap<String, User>,
}

#[derive(Default, Deserialize, PartialEq)]
#[serde(default, deny_unknown_fields)]
struct Role {
    read: Vec<String>,
    write: Vec<String>,
    readwrite: Vec<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
struct User {
    roles: BTreeSet<String>,
    password_file: Option<PathBuf>,
}

pub fn read(path: &Path) -> anyhow::Result<Wanted> {
    let (mut file, mut text) = (File::open(path)?.take(MOST_BYTES + 1), String::new());
    file.read_to_string(&mut text)?;
    ensure!(
        file.limit() > 0,
        "it is larger than {} MiB",
        MOST_BYTES >> 20
    );
    let Contents {
        mut roles,
        mut users,
    } = toml::from_str(&text)?;
    // A failed deployment leaves an empty file, and --prune would delete everybody.
    ensure!(
        !roles.is_empty() || !users.is_empty(),
        "it names no user and no role"
    );
    ensure!(
        !roles.contains_key("") && !users.contains_key(""),
        "a name is empty"
    );
    ensure!(
        *roles.entry(ROOT.into()).or_default() == Role::default(),
        "the role root may do everything, so it takes no keys"
    );
    users
        .entry(ROOT.into())
        .or_default()
        .roles
        .insert(ROOT.into());
    let mut passwords = BTreeMap::new();
    for (name, user) in &users {
        if let Some(role) = user.roles.iter().find(|role| !roles.contains_key(*role)) {
            anyhow::bail!("the user {name:?} has the role {role:?}, which is not under [roles]");
        }
        if let Some(file) = &user.password_file {
            let beside = path.parent().unwrap_or(path).join(file);
            passwords.insert(name.clone(), read_password(&beside)?);
        }
    }
    let roles = roles.into_iter().map(|(name, role)| {
        let permissions = role
            .permissions()
            .with_context(|| format!("in the role {name:?}"))?;
        Ok((name, permissions))
    });
    Ok(Wanted {
        roles: roles.collect::<anyhow::Result<_>>()?,
        users: users
            .into_iter()
            .map(|(name, user)| (name, user.roles))
            .collect(),
        passwords,
    })
}

impl Role {
    fn permissions(self) -> anyhow::Result<Permissions> {
        let mut permissions = Permissions::new();
        let lists = [
            (self.read, Type::Read),
            (self.write, Type::Write),
            (self.readwrite, Type::Readwrite),
        ];
        for (list, access) in lists {
            for keys in list {
                let granted = permissions
                    .entry(range(&keys)?.into_wire())
                    .or_insert(access);
                if *granted != access {
                    *granted = Type::Readwrite;
                }
            }
        }
        Ok(permissions)
    }
}

fn range(keys: &str) -> anyhow::Result<KeyRange> {
    let (start, is_prefix) = keys
        .strip_suffix('*')
        .map_or((keys, false), |it| (it, true));
    ensure!(
        !start.contains('*'),
        "{keys:?} has a * that is not at its end"
    );
    ensure!(
        is_prefix || !(start.is_empty() || start.ends_with('/')),
        "{keys:?} would be one key: end it with * for every key that starts so"
    );
    let start = Bytes::copy_from_slice(start.as_bytes());
    Ok(if is_prefix {
        KeyRange::prefix(start)
    } else {
        KeyRange::Key(start)
    })
}
