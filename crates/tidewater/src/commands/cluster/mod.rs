//! `cluster plan`: the certificates and settings of a secured cluster, in a folder for each member and user.

mod certificates;
mod host;

use std::{
    fs::DirBuilder,
    io::Write,
    os::unix::{ffi::OsStrExt, fs::DirBuilderExt},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, ensure};
use serde_json::json;
use tempfile::NamedTempFile;

use self::{
    certificates::{Authority, Pair, Purpose},
    host::Host,
};
use crate::output::{Format, escape, with_bytes};

const MOST_MEMBERS: usize = 15;

#[derive(clap::Subcommand)]
pub enum Cluster {
    /// Write certificates and settings for these hosts. Run it again to add users
    Plan(PlanArgs),
}

#[derive(clap::Args)]
pub struct PlanArgs {
    /// The members' IP addresses or names, as clients and the other members reach them
    #[arg(required = true, num_args = 1..=MOST_MEMBERS)]
    hosts: Vec<Host>,
    /// The folder to write. Files that are there already are kept
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Make a certificate for this user too, beside root's. May be repeated
    #[arg(long = "user", value_name = "NAME", value_parser = parse_user, value_delimiter = ',')]
    users: Vec<String>,
    #[command(flatten)]
    format: Format,
}

/// The name is also a folder's, and the length is that of a certificate's common name.
fn parse_user(name: &str) -> Result<String, &'static str> {
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "._-@".contains(c);
    let fits =
        (1..=64).contains(&name.len()) && name.chars().all(is_plain) && !name.starts_with('.');
    fits.then(|| name.into())
        .ok_or("expected up to 64 letters, digits and ._-@, with no dot first")
}

pub fn run(Cluster::Plan(args): Cluster) -> anyhow::Result<ExitCode> {
    let (hosts, out) = (&args.hosts, Folder(&args.out, args.format));
    for (at, host) in hosts.iter().enumerate() {
        ensure!(!hosts[..at].contains(host), "{host} is listed twice");
    }
    let members = hosts
        .iter()
        .zip(1..)
        .map(|(host, n)| format!("n{n}=https://{host}:2380"));
    let members = Vec::from_iter(members).join(",");
    let planned = out.text("members", || Ok(format!("{members}\n")))?;
    ensure!(
        planned.trim() == members,
        "that folder has the plan of other hosts: {}",
        escape(planned.trim().as_bytes())
    );
    let [peers, clients] = ["peer-ca", "client-ca"].map(|name| {
        // The members would trust nothing that a new authority signs.
        let (key, copy) = (format!("authorities/{name}.key"), format!("n1/{name}.pem"));
        ensure!(
            args.out.join(&key).exists() || !args.out.join(copy).exists(),
            "that folder's plan was made with {key}, which is missing: put it back"
        );
        let pair = out.pair(&format!("authorities/{name}"), |key| {
            certificates::authority(name, key)
        })?;
        Authority::new(pair).with_context(|| format!("cannot use authorities/{name}"))
    });
    let (peers, clients) = (peers?, clients?);
    let trust =
        |path: String, authority: &Authority| out.text(&path, || Ok(authority.pem().into()));
    for (host, n) in hosts.iter().zip(1..) {
        let name = format!("n{n}");
        out.pair(&format!("{name}/peer"), |key| {
            peers.issue(&name, Purpose::Peer(host), key)
        })?;
        out.pair(&format!("{name}/server"), |key| {
            clients.issue(&name, Purpose::Server(host), key)
        })?;
        trust(format!("{name}/peer-ca.pem"), &peers)?;
        trust(format!("{name}/client-ca.pem"), &clients)?;
        out.text(&format!("{name}/tidewater.env"), || {
            Ok(member_settings(&name, host, &members))
        })?;
    }
    for user in ["root"]
        .into_iter()
        .chain(args.users.iter().map(String::as_str))
    {
        out.pair(&format!("users/{user}/client"), |key| {
            clients.issue(user, Purpose::User, key)
        })?;
        trust(format!("users/{user}/client-ca.pem"), &clients)?;
        out.text(&format!("users/{user}/client.env"), || {
            Ok(client_settings(hosts))
        })?;
    }
    Ok(ExitCode::SUCCESS)
}

fn member_settings(name: &str, host: &Host, members: &str) -> String {
    let listen = host.listen_address();
    format!(
        "# Any flag of `tidewater serve` can go here. Paths start at the folder that it runs in.
ETCD_NAME={name}
ETCD_LISTEN_CLIENT_URLS=https://{listen}:2379
ETCD_ADVERTISE_CLIENT_URLS=https://{host}:2379
ETCD_LISTEN_PEER_URLS=https://{listen}:2380
ETCD_INITIAL_ADVERTISE_PEER_URLS=https://{host}:2380
ETCD_INITIAL_CLUSTER={members}
ETCD_CERT_FILE=server.pem
ETCD_KEY_FILE=server.key
ETCD_TRUSTED_CA_FILE=client-ca.pem
ETCD_CLIENT_CERT_AUTH=true
ETCD_PEER_CERT_FILE=peer.pem
ETCD_PEER_KEY_FILE=peer.key
ETCD_PEER_TRUSTED_CA_FILE=peer-ca.pem
"
    )
}

fn client_settings(hosts: &[Host]) -> String {
    let endpoints =
        Vec::from_iter(hosts.iter().map(|host| format!("https://{host}:2379"))).join(",");
    format!(
        r#"# In this folder, run: . ./client.env
export TIDEWATER_ENDPOINTS="{endpoints}"
export TIDEWATER_CACERT="$PWD/client-ca.pem"
export TIDEWATER_CERT="$PWD/client.pem"
export TIDEWATER_KEY="$PWD/client.key"
"#
    )
}

/// Its files appear whole, can be read only by their owner, and are never replaced.
struct Folder<'a>(&'a Path, Format);

impl Folder<'_> {
    /// The file's text, which is made if there is no such file.
    fn text(
        &self,
        name: &str,
        make: impl FnOnce() -> anyhow::Result<String>,
    ) -> anyhow::Result<String> {
        let path = self.0.join(name);
        let bytes = path.as_os_str().as_bytes();
        if path.exists() {
            return std::fs::read_to_string(&path)
                .with_context(|| format!("cannot read {}", escape(bytes)));
        }
        let text = make().and_then(|text| {
            let folder = path.parent().expect("it was joined");
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(folder)?;
            let mut file = NamedTempFile::new_in(folder)?;
            file.write_all(text.as_bytes())?;
            file.as_file().sync_all()?;
            file.persist_noclobber(&path)?;
            Ok(text)
        });
        let text = text.with_context(|| format!("cannot write {}", escape(bytes)))?;
        (self.1).confirm(|| escape(bytes), || with_bytes(json!({}), "written", bytes));
        Ok(text)
    }

    /// A certificate that is missing is issued again for its key.
    fn pair(
        &self,
        name: &str,
        certify: impl FnOnce(&str) -> anyhow::Result<String>,
    ) -> anyhow::Result<Pair> {
        let (key_name, certificate_name) = (format!("{name}.key"), format!("{name}.pem"));
        let key = self.text(&key_name, || {
            ensure!(
                !self.0.join(&certificate_name).exists(),
                "its certificate is there without it"
            );
            certificates::new_key()
        })?;
        let certificate = self.text(&certificate_name, || certify(&key))?;
        Ok(Pair { key, certificate })
    }
}
