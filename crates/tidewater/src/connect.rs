//! The options that every client command takes.

use std::{
    ffi::OsString,
    io,
    path::{self, PathBuf},
    time::Duration,
};

use anyhow::Context;
use tidewater_client::{
    Client, Config, Credentials,
    transport::{Endpoint, Options, TlsFiles},
};
use tidewater_x509::Outline;
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectArgs {
    /// Client URLs of members or replicas, separated by commas
    #[arg(
        long,
        env = "TIDEWATER_ENDPOINTS",
        default_value = "127.0.0.1:2379",
        value_delimiter = ',',
        value_name = "URLS"
    )]
    endpoints: Vec<Endpoint>,
    /// Client URLs in other sites, used only while those of --endpoints fail
    #[arg(
        long,
        env = "TIDEWATER_REMOTE_ENDPOINTS",
        value_delimiter = ',',
        value_name = "URLS"
    )]
    remote_endpoints: Vec<Endpoint>,
    /// Use TLS, and trust the authorities in this PEM file
    #[arg(long, env = "TIDEWATER_CACERT", value_name = "FILE")]
    cacert: Option<PathBuf>,
    /// Use TLS, and present the certificate in this PEM file
    #[arg(
        long,
        env = "TIDEWATER_CERT",
        value_name = "FILE",
        requires = "tls_key"
    )]
    cert: Option<PathBuf>,
    /// The certificate's private key
    #[arg(
        long = "key",
        env = "TIDEWATER_KEY",
        value_name = "FILE",
        requires = "cert"
    )]
    tls_key: Option<PathBuf>,
    /// Log in as NAME or NAME:PASSWORD
    #[arg(long, env = "TIDEWATER_USER", hide_env_values = true)]
    user: Option<String>,
    /// The password. Prefer the variable: other users can see a command line
    #[arg(long, env = "TIDEWATER_PASSWORD", hide_env_values = true)]
    password: Option<String>,
    /// A file with the password, which is read again at each login
    #[arg(
        long,
        env = "TIDEWATER_PASSWORD_FILE",
        value_name = "FILE",
        requires = "user",
        conflicts_with = "password"
    )]
    password_file: Option<PathBuf>,
    /// How long one request may take, retries included
    #[arg(long, default_value = "10s", value_parser = parse_duration, value_name = "TIME")]
    timeout: Duration,
}

impl ConnectArgs {
    pub fn client(&self) -> anyhow::Result<Client> {
        self.client_with(self.endpoints.clone(), self.remote_endpoints.clone())
    }

    /// A client with the same certificates and login, for other endpoints.
    pub fn client_at(&self, endpoints: Vec<Endpoint>) -> anyhow::Result<Client> {
        self.client_with(endpoints, Vec::new())
    }

    /// The same settings for another store, which may have certificates of its own.
    pub fn elsewhere(
        &self,
        endpoints: Vec<Endpoint>,
        cacert: Option<PathBuf>,
        identity: Option<(PathBuf, PathBuf)>,
    ) -> Self {
        let (cert, tls_key) = identity.unzip();
        Self {
            endpoints,
            remote_endpoints: Vec::new(),
            cacert: cacert.or(self.cacert.clone()),
            cert: cert.or(self.cert.clone()),
            tls_key: tls_key.or(self.tls_key.clone()),
            ..self.clone()
        }
    }

    pub fn without_login(&self) -> Self {
        Self {
            user: None,
            ..self.clone()
        }
    }

    fn client_with(
        &self,
        endpoints: Vec<Endpoint>,
        remote: Vec<Endpoint>,
    ) -> anyhow::Result<Client> {
        let files = TlsFiles {
            ca: self.cacert.clone(),
            identity: self.cert.clone().zip(self.tls_key.clone()),
        };
        let client = Client::new(Config {
            endpoints: endpoints.into_iter().map(|it| self.secured(it)).collect(),
            transport: Options {
                tls: self.uses_tls().then(|| files.load()).transpose()?,
                ..Options::default()
            },
            credentials: self.credentials()?,
            timeout: self.timeout,
        })?;
        client.add_remote_endpoints(remote.into_iter().map(|it| self.secured(it)).collect())?;
        if let Some((user, file)) = self.user.as_ref().zip(self.password_file.as_ref()) {
            client.set_password_file(user, file)?;
        }
        Ok(client)
    }

    pub fn endpoints(&self) -> Vec<Endpoint> {
        let given = self
            .endpoints
            .iter()
            .chain(
                self.remote_endpoints
                    .iter()
                    .filter(|it| !self.endpoints.contains(it)),
            )
            .cloned();
        given.map(|endpoint| self.secured(endpoint)).collect()
    }

    /// If TLS was asked for in any way, nothing goes out in the clear.
    pub fn secured(&self, endpoint: Endpoint) -> Endpoint {
        if self.uses_tls() {
            endpoint.with_tls()
        } else {
            endpoint
        }
    }

    pub fn has_certificate(&self) -> bool {
        self.cert.is_some()
    }

    /// The user that a node takes this client for: its login's, or else its certificate's.
    pub fn user_name(&self) -> Option<String> {
        if self.user.is_some() {
            return Some(self.identity());
        }
        let certificate = CertificateDer::from_pem_file(self.cert.as_ref()?).ok()?;
        Some(Outline::parse(&certificate).ok()?.common_name()?.into())
    }

    /// Who the client logs in as: the user's name, or else the certificate's path, or else nothing.
    pub fn identity(&self) -> String {
        let has_separate_password = self.password.is_some() || self.password_file.is_some();
        match (&self.user, &self.cert) {
            (Some(user), _) if has_separate_password => user.clone(),
            (Some(login), _) => login.split(':').next().unwrap_or_default().into(),
            (None, Some(cert)) => cert.display().to_string(),
            (None, None) => String::new(),
        }
    }

    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    /// The variables with which a `tidewater` that we start reaches the same cluster, as the same user.
    pub fn variables(&self) -> io::Result<Vec<(&'static str, OsString)>> {
        let list = |all: &[Endpoint]| Vec::from_iter(all.iter().map(Endpoint::to_string)).join(",");
        let mut variables = vec![("TIDEWATER_ENDPOINTS", list(&self.endpoints).into())];
        if !self.remote_endpoints.is_empty() {
            variables.push((
                "TIDEWATER_REMOTE_ENDPOINTS",
                list(&self.remote_endpoints).into(),
            ));
        }
        for (name, file) in [
            ("TIDEWATER_CACERT", &self.cacert),
            ("TIDEWATER_CERT", &self.cert),
            ("TIDEWATER_KEY", &self.tls_key),
            ("TIDEWATER_PASSWORD_FILE", &self.password_file),
        ] {
            if let Some(file) = file {
                variables.push((name, path::absolute(file)?.into()));
            }
        }
        for (name, text) in [
            ("TIDEWATER_USER", &self.user),
            ("TIDEWATER_PASSWORD", &self.password),
        ] {
            variables.extend(text.as_ref().map(|text| (name, text.into())));
        }
        Ok(variables)
    }

    fn uses_tls(&self) -> bool {
        self.cacert.is_some()
            || self.cert.is_some()
            || (self.endpoints.iter().chain(&self.remote_endpoints)).any(Endpoint::is_tls)
    }

    fn credentials(&self) -> anyhow::Result<Option<Credentials>> {
        let (Some(user), None) = (self.user.as_deref(), &self.password_file) else {
            return Ok(None);
        };
        let (user, password) = match self.password.as_deref() {
            Some(password) => (user, password),
            None => user.split_once(':').context(
                "--user needs a password: set TIDEWATER_PASSWORD, or give NAME:PASSWORD",
            )?,
        };
        Ok(Some(Credentials {
            user: user.into(),
            password: password.into(),
        }))
    }
}

/// Such as `500ms` or `2m`. A bare number is seconds, as etcdctl's `--ttl` is.
pub fn parse_duration(text: &str) -> Result<Duration, humantime::DurationError> {
    text.parse()
        .map(Duration::from_secs)
        .or_else(|_| tidewater_host::parse_duration(text))
}
