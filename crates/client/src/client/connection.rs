//! What a program can see and change of a running client's connection.

use std::path::PathBuf;

use crate::{
    client::calls::{Client, check_schemes},
    error::Result,
    routing::{
        connection::ConnectionState,
        login::{Credentials, Login, read_password},
        nodes::Origin,
    },
    transport::Endpoint,
};

impl Client {
    /// The state of the connection that this client and its clones share.
    pub fn connection_state(&self) -> ConnectionState {
        self.router.state.borrow().clone()
    }

    /// Waits until the state is no longer `known`, and returns it.
    pub async fn connection_changed_from(&self, known: &ConnectionState) -> ConnectionState {
        let mut state = self.router.state.subscribe();
        let changed = state.wait_for(|state| state != known).await;
        changed.expect("the client holds the sender").clone()
    }

    /// Connects and logs in, through any outage. It fails if the first login is refused.
    pub async fn connected(&self) -> Result<()> {
        self.patient().route().await.map(drop)
    }

    /// Logs in with these from now on. It applies to every clone, and to their sessions and views.
    pub fn set_credentials(&self, credentials: Credentials) {
        self.router.set_login(Login {
            credentials,
            password_file: None,
        });
    }

    /// Logs in as `user` from now on, with the password that the file holds at each login.
    pub fn set_password_file(
        &self,
        user: impl Into<String>,
        path: impl Into<PathBuf>,
    ) -> Result<()> {
        let path = path.into();
        self.router.set_login(Login {
            credentials: Credentials {
                user: user.into(),
                password: read_password(&path)?,
            },
            password_file: Some(path),
        });
        Ok(())
    }

    /// Names nodes in other sites, which the client and its clones use only while the
    /// [given ones](crate::Config::endpoints) fail. Call it before the first request.
    pub fn add_remote_endpoints(&self, endpoints: Vec<Endpoint>) -> Result<()> {
        let dialler = &self.router.dialler;
        check_schemes(&endpoints, &dialler.options)?;
        dialler.add(endpoints, Origin::Remote);
        Ok(())
    }
}
