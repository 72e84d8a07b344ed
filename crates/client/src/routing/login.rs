//! Who a client logs in as. It can change while the client runs.

use std::{
    fmt, fs,
    path::{Path, PathBuf},
};

use http::HeaderValue;
use tidewater_wire::{Method, Status, errors, pb};

use crate::{
    error::{Error, Result},
    transport::{Connection, Metadata},
};

/// A user's name and password.
#[derive(Clone)]
pub struct Credentials {
    /// The user's name.
    pub user: String,
    /// The user's password.
    pub password: String,
}

#[derive(Clone)]
pub(crate) struct Login {
    pub credentials: Credentials,
    /// Read at each login. The password in `credentials` stands in while it cannot be.
    pub password_file: Option<PathBuf>,
}

impl Login {
    /// The credentials to use now.
    pub fn refresh(&mut self) -> Credentials {
        match self.password_file.as_deref().map(read_password) {
            Some(Ok(password)) => self.credentials.password = password,
            Some(Err(error)) => tracing::warn!(%error, "keeping the last password"),
            None => {}
        }
        self.credentials.clone()
    }
}

impl Credentials {
    /// The token, or `None` if the cluster has authentication off. Only to a client that shows a
    /// `former` token of the user's does Tidewater say that the user has been deleted.
    pub(crate) async fn log_in(
        self,
        connection: &Connection,
        former: Option<HeaderValue>,
    ) -> std::result::Result<Option<HeaderValue>, Status> {
        let request = pb::AuthenticateRequest {
            name: self.user,
            password: self.password,
        };
        let reply: std::result::Result<pb::AuthenticateResponse, _> = connection
            .unary(
                Method::Authenticate,
                &request,
                &Metadata {
                    token: former,
                    ..Metadata::of_library()
                },
            )
            .await;
        match reply {
            Ok(reply) => HeaderValue::try_from(reply.token)
                .map(Some)
                .map_err(|_| errors::INVALID_AUTH_TOKEN),
            Err(status) if status.is(&errors::AUTH_NOT_ENABLED) => Ok(None),
            Err(status) => Err(status),
        }
    }
}

/// Editors add a line ending, and some a byte order mark. Neither is part of the password.
/// The text of a password file, without a byte order mark or final line ends.
pub fn read_password(path: &Path) -> Result<String> {
    let unusable = |cause: &dyn fmt::Display| {
        Error::Invalid(format!(
            "cannot read a password from {}: {cause}",
            path.display()
        ))
    };
    let text = fs::read_to_string(path).map_err(|error| unusable(&error))?;
    match text
        .trim_start_matches('\u{feff}')
        .trim_end_matches(['\r', '\n'])
    {
        "" => Err(unusable(&"the file is empty")),
        password => Ok(password.to_owned()),
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials")
            .field("user", &self.user)
            .finish_non_exhaustive()
    }
}
