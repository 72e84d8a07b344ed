//! An archive under test, and the commands that write and read it.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, UNIX_EPOCH},
};

use serde_json::Value;
use tempfile::NamedTempFile;

use crate::{
    support::{Background, TestCluster, eventually, succeed, tidewater},
    web_client::get,
};

pub struct Archive {
    pub location: String,
    pub variables: Vec<(&'static str, String)>,
}

pub struct Uploader {
    pub process: Background,
    log: NamedTempFile,
}

impl Archive {
    pub fn in_folder_of(cluster: &TestCluster) -> Self {
        Self {
            location: cluster.dir().join("archive").display().to_string(),
            variables: Vec::new(),
        }
    }

    /// It sees none of the keys, endpoints or proxies of whoever runs the tests.
    pub fn command(&self, verb: &[&str], flags: &[&str]) -> Command {
        let mut command = tidewater([verb, &[&self.location], flags].concat());
        command.env_clear().envs(self.variables.clone());
        command
    }

    pub fn back_up(&self, cluster: &TestCluster, flags: &[&str]) -> Command {
        let mut command = self.command(&["backup", "--to"], flags);
        command.env("TIDEWATER_ENDPOINTS", cluster.endpoints().join(","));
        command
    }

    pub fn follow(&self, cluster: &TestCluster, flags: &[&str]) -> Uploader {
        let log = NamedTempFile::new().unwrap();
        let mut command = self.back_up(cluster, flags);
        command.args(["--follow", "--interval=200ms"]);
        command.stderr(File::create(&log).unwrap());
        let process = Background::start(command);
        Uploader { process, log }
    }

    pub fn verify(&self, flags: &[&str]) -> Value {
        let report = succeed(&mut self.command(&["backup", "verify", "--json"], flags));
        serde_json::from_str(&report).unwrap()
    }

    /// Replaces every node's data with the archive's, and starts the nodes.
    pub async fn restore(&self, cluster: &mut TestCluster, flags: &[&str]) {
        let epoch = format!("--epoch={}", now_seconds() + 1);
        let nodes = Vec::from_iter(cluster.nodes());
        cluster.kill_together(&nodes).unwrap();
        for node in nodes {
            cluster.wipe(node).unwrap();
            let mut restore = self.command(
                &["restore", "--no-rehearsal", &epoch, "--hold-grants=0"],
                flags,
            );
            succeed(restore.args(cluster.command(node).get_args().skip(1)));
        }
        cluster.start_all().await;
    }

    /// The whole objects in one of its folders, oldest first.
    pub fn files(&self, folder: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(Path::new(&self.location).join(folder)).unwrap();
        let mut files = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
        files.retain(|file| !file.to_string_lossy().contains('#'));
        files.sort();
        files
    }
}

impl Uploader {
    pub fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    pub async fn says(&self, text: &str) {
        eventually(async || self.log().contains(text)).await;
    }

    pub fn is_uploading(&self) -> bool {
        let log = self.log();
        log.rfind("uploading") > log.rfind("standing by")
    }
}

impl Drop for Uploader {
    fn drop(&mut self) {
        eprintln!("--- an uploader\n{}", self.log());
    }
}

pub fn now_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs()
}

/// Waits for the present second to end, and returns it.
pub async fn end_second() -> u64 {
    let second = now_seconds();
    eventually(async || now_seconds() > second).await;
    second
}

pub fn at(seconds: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_secs(seconds);
    format!("--at={}", humantime::format_rfc3339_seconds(time))
}

pub async fn metric(cluster: &TestCluster, node: usize, name: &str) -> u64 {
    let (_, page) = get(cluster.client_address(node), "/metrics").await;
    let value = page.lines().find_map(|line| line.strip_prefix(name));
    value.unwrap().trim().parse().unwrap()
}

/// Waits until a node's metric says that the present second can be restored, and returns it.
pub async fn saved(cluster: &TestCluster) -> u64 {
    let reach = async || {
        let mut latest = 0;
        for node in cluster.nodes().filter(|&node| cluster.pid(node).is_some()) {
            latest = latest.max(metric(cluster, node, "tidewater_backup_timestamp_seconds").await);
        }
        latest
    };
    // No second before the first full backup can be restored.
    eventually(async || reach().await > 0).await;
    let second = now_seconds();
    eventually(async || reach().await >= second).await;
    second
}
