//! `user`, `role` and `auth`: who may do what.

use std::{
    ffi::OsString,
    io::{self, IsTerminal},
    path::PathBuf,
    process::ExitCode,
};

use anyhow::ensure;
use console::Term;
use serde_json::json;
use tidewater_client::{
    Client, KeyRange, read_password,
    wire::{Method, authpb, pb},
};

use super::{Admin, Keys, access_file, bytes, permission::describe};
use crate::output::{Format, escape};

#[derive(clap::Subcommand)]
pub enum User {
    /// Add a user
    Add {
        name: String,
        #[command(flatten)]
        password: NewPassword,
        /// The user shows a certificate, and cannot log in
        #[arg(long, conflicts_with = "new_password_file")]
        no_password: bool,
    },
    /// Delete a user, and close its connections
    Delete { name: String },
    /// Change a user's password, which ends its tokens
    Passwd {
        name: String,
        #[command(flatten)]
        password: NewPassword,
    },
    /// Print every user's name
    List,
    /// Print a user's roles
    Get { name: String },
    /// Give a user a role
    GrantRole { name: String, role: String },
    /// Take a role from a user
    RevokeRole { name: String, role: String },
}

#[derive(clap::Subcommand)]
pub enum Role {
    /// Add a role
    Add { name: String },
    /// Delete a role, and take it from its users
    Delete { name: String },
    /// Print every role's name
    List,
    /// Print a role's permissions
    Get { name: String },
    /// Let a role read or write some keys
    GrantPermission {
        name: String,
        access: Access,
        #[command(flatten)]
        keys: Span,
    },
    /// Withdraw the permission that was granted on exactly these keys
    RevokePermission {
        name: String,
        #[command(flatten)]
        keys: Span,
    },
}

#[derive(clap::Subcommand)]
pub enum Auth {
    /// Make the users and roles like a file's, and switch authentication on. It can be repeated
    Apply(access_file::ApplyArgs),
    /// Check every call from now on. The user root must have the role root
    Enable,
    /// Let every client do anything
    Disable,
    /// Say whether authentication is on
    Status,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Access {
    Read,
    Write,
    Readwrite,
}

#[derive(clap::Args)]
pub struct Span {
    #[command(flatten)]
    keys: Keys,
    /// Every key from KEY up to, but without, this one. With '', every later key
    #[arg(conflicts_with = "prefix")]
    end: Option<OsString>,
}

impl Span {
    fn range(&self) -> KeyRange {
        match &self.end {
            None => self.keys.range(),
            Some(end) if end.is_empty() => KeyRange::From(bytes(&self.keys.key)),
            Some(end) => KeyRange::Between(bytes(&self.keys.key), bytes(end)),
        }
    }
}

#[derive(clap::Args)]
pub struct NewPassword {
    /// Read the new password from this file, or /dev/stdin [default: ask on the terminal]
    #[arg(long, value_name = "FILE")]
    new_password_file: Option<PathBuf>,
}

impl NewPassword {
    fn read(&self) -> anyhow::Result<String> {
        if let Some(path) = &self.new_password_file {
            return Ok(read_password(path)?);
        }
        let terminal = Term::stderr();
        ensure!(
            terminal.is_term() && io::stdin().is_terminal(),
            "there is no terminal to ask for the password on: give --new-password-file"
        );
        let ask = |prompt| {
            terminal
                .write_str(prompt)
                .and_then(|()| terminal.read_secure_line())
        };
        let password = ask("New password: ")?;
        ensure!(!password.is_empty(), "the password is empty");
        ensure!(password == ask("Again: ")?, "the passwords differ");
        Ok(password)
    }
}

pub async fn user(args: Admin<User>) -> anyhow::Result<ExitCode> {
    let (client, format) = (args.connect.client()?, args.format);
    let change = Change(&client, format);
    match args.action {
        User::Add {
            name,
            password,
            no_password,
        } => {
            let request = pb::AuthUserAddRequest {
                name,
                password: if no_password {
                    String::new()
                } else {
                    password.read()?
                },
                options: Some(authpb::UserAddOptions { no_password }),
                ..Default::default()
            };
            change.make(Method::UserAdd, &request, "user added").await
        }
        User::Delete { name } => {
            change
                .make(
                    Method::UserDelete,
                    &pb::AuthUserDeleteRequest { name },
                    "user deleted",
                )
                .await
        }
        User::Passwd { name, password } => {
            let request = pb::AuthUserChangePasswordRequest {
                name,
                password: password.read()?,
                ..Default::default()
            };
            change
                .make(Method::UserChangePassword, &request, "password changed")
                .await
        }
        User::List => {
            let list: pb::AuthUserListResponse = client.read(Method::UserList, &()).await?;
            print_names(format, "user", &list.users)
        }
        User::Get { name } => {
            let user: pb::AuthUserGetResponse = client
                .read(Method::UserGet, &pb::AuthUserGetRequest { name })
                .await?;
            print_names(format, "role", &user.roles)
        }
        User::GrantRole { name, role } => {
            let request = pb::AuthUserGrantRoleRequest { user: name, role };
            change
                .make(Method::UserGrantRole, &request, "role granted")
                .await
        }
        User::RevokeRole { name, role } => {
            let request = pb::AuthUserRevokeRoleRequest { name, role };
            change
                .make(Method::UserRevokeRole, &request, "role revoked")
                .await
        }
    }
}

pub async fn role(args: Admin<Role>) -> anyhow::Result<ExitCode> {
    let (client, format) = (args.connect.client()?, args.format);
    let change = Change(&client, format);
    match args.action {
        Role::Add { name } => {
            change
                .make(
                    Method::RoleAdd,
                    &pb::AuthRoleAddRequest { name },
                    "role added",
                )
                .await
        }
        Role::Delete { name } => {
            change
                .make(
                    Method::RoleDelete,
                    &pb::AuthRoleDeleteRequest { role: name },
                    "role deleted",
                )
                .await
        }
        Role::List => {
            let list: pb::AuthRoleListResponse = client.read(Method::RoleList, &()).await?;
            print_names(format, "role", &list.roles)
        }
        Role::Get { name } => {
            let role: pb::AuthRoleGetResponse = client
                .read(Method::RoleGet, &pb::AuthRoleGetRequest { role: name })
                .await?;
            for permission in role.perm {
                let (text, object) = describe(permission);
                format.print(|| text, || object)?;
            }
            Ok(ExitCode::SUCCESS)
        }
        Role::GrantPermission { name, access, keys } => {
            let (key, range_end) = keys.range().into_wire();
            let kind = match access {
                Access::Read => authpb::permission::Type::Read,
                Access::Write => authpb::permission::Type::Write,
                Access::Readwrite => authpb::permission::Type::Readwrite,
            };
            let perm = Some(authpb::Permission {
                perm_type: kind.into(),
                key,
                range_end,
            });
            let request = pb::AuthRoleGrantPermissionRequest { name, perm };
            change
                .make(Method::RoleGrantPermission, &request, "permission granted")
                .await
        }
        Role::RevokePermission { name, keys } => {
            let (key, range_end) = keys.range().into_wire();
            let request = pb::AuthRoleRevokePermissionRequest {
                role: name,
                key,
                range_end,
            };
            change
                .make(Method::RoleRevokePermission, &request, "permission revoked")
                .await
        }
    }
}

pub async fn auth(args: Admin<Auth>) -> anyhow::Result<ExitCode> {
    let (client, format) = (args.connect.client()?, args.format);
    let change = Change(&client, format);
    match args.action {
        Auth::Apply(file) => access_file::apply(file, &client, &args.connect, format).await,
        Auth::Enable => {
            change
                .make(Method::AuthEnable, &(), "authentication enabled")
                .await
        }
        Auth::Disable => {
            change
                .make(Method::AuthDisable, &(), "authentication disabled")
                .await
        }
        Auth::Status => {
            let pb::AuthStatusResponse { enabled, .. } =
                client.read(Method::AuthStatus, &()).await?;
            let text = if enabled { "enabled" } else { "disabled" };
            format.print(|| text.into(), || json!({ "enabled": enabled }))?;
            Ok(ExitCode::SUCCESS)
        }
    }
}

/// Makes a change at most once, and says so.
pub(super) struct Change<'a>(pub &'a Client, pub Format);

impl Change<'_> {
    pub async fn make(
        self,
        method: Method,
        request: &impl prost::Message,
        done: &str,
    ) -> anyhow::Result<ExitCode> {
        let () = self.0.write(method, request).await?;
        self.1.confirm(|| done.into(), || json!({ "done": done }));
        Ok(ExitCode::SUCCESS)
    }
}

fn print_names(format: Format, field: &str, names: &[String]) -> anyhow::Result<ExitCode> {
    for name in names {
        format.print(|| escape(name.as_bytes()), || json!({ field: name }))?;
    }
    Ok(ExitCode::SUCCESS)
}
