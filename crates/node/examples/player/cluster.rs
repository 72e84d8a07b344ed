//! Starts, questions and kills the voter processes.

use std::{
    fs,
    os::unix::{net::UnixStream, process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicU16, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use rustix::thread::{CpuSet, sched_getaffinity};
use tempfile::TempDir;

use crate::{
    options::Options,
    protocol::{self, Call, Response, VoterStatus},
    threads::POLL,
    voter::{CONFIG_VARIABLE, VoterConfig},
};

pub struct Cluster {
    pub voters: Vec<VoterProcess>,
    pub player_cores: Vec<usize>,
    /// The data folders, and the sockets and restart notes. They are deleted after the voters end.
    _folders: [TempDir; 2],
}

pub struct VoterProcess {
    pub config: VoterConfig,
    command: Command,
    child: Option<Child>,
    control: Option<UnixStream>,
    patience: Duration,
}

impl Cluster {
    /// Runs this program again for each voter. `child_args` must lead it to `serve_if_child`.
    pub fn start(options: &Options, child_args: &[&str]) -> Result<Self> {
        let folder_in = |parent: &Path| {
            TempDir::with_prefix_in("player-", parent)
                .with_context(|| format!("cannot make a folder in {}", parent.display()))
        };
        let (data, memory) = (folder_in(&options.dir)?, folder_in("/dev/shm".as_ref())?);
        let mut cores = divide_cores(options)?;
        let player_cores = cores.pop().expect("the last part is the player's");
        let peer_urls: Vec<String> = (0..options.voters).map(|_| fresh_url()).collect();
        let mut voters = Vec::new();
        for (number, cores) in cores.into_iter().enumerate() {
            let config = VoterConfig {
                number,
                peer_urls: peer_urls.clone(),
                data_dir: data.path().join(number.to_string()),
                runtime_dir: memory.path().join(number.to_string()),
                socket: memory.path().join(format!("{number}/socket")),
                cores,
                history_bytes: options.history_mib << 20,
            };
            let mut command = Command::new(std::env::current_exe()?);
            command
                .args(child_args)
                .env(CONFIG_VARIABLE, serde_json::to_string(&config)?);
            command
                .stdin(Stdio::piped())
                .stdout(Stdio::null())
                .process_group(0);
            let mut voter = VoterProcess {
                config,
                command,
                child: None,
                control: None,
                patience: options.patience,
            };
            voter.start()?;
            voters.push(voter);
        }
        Ok(Self {
            voters,
            player_cores,
            _folders: [data, memory],
        })
    }

    pub fn sockets(&self) -> Vec<PathBuf> {
        self.voters
            .iter()
            .map(|voter| voter.config.socket.clone())
            .collect()
    }

    pub fn running(&mut self) -> impl Iterator<Item = &mut VoterProcess> {
        self.voters.iter_mut().filter(|voter| voter.child.is_some())
    }

    /// Kills every voter, and takes away what a reboot would: its restart note and its cached
    /// pages. Writes that were not synced survive, unlike in a real power cut.
    pub fn cut_power(&mut self) -> Result<()> {
        for child in self
            .voters
            .iter_mut()
            .filter_map(|voter| voter.child.as_mut())
        {
            child.kill()?;
        }
        for voter in &mut self.voters {
            voter.kill();
            fs::remove_dir_all(&voter.config.runtime_dir)?;
            evict_from_page_cache(&voter.config.data_dir)?;
        }
        Ok(())
    }
}

impl VoterProcess {
    pub fn start(&mut self) -> Result<()> {
        fs::create_dir(&self.config.runtime_dir)?;
        self.child = Some(self.command.spawn().context("cannot start a voter")?);
        Ok(())
    }

    pub fn kill(&mut self) {
        self.control = None;
        if let Some(mut child) = self.child.take() {
            // These fail only if the process has already ended.
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// A voter that is still starting has the default status, in which it does not serve.
    pub fn status(&mut self) -> Result<VoterStatus> {
        if let Some(exit) = self
            .child
            .as_mut()
            .context("the voter was killed")?
            .try_wait()?
        {
            bail!("voter {} stopped by itself ({exit})", self.config.number);
        }
        if self.control.is_none() {
            let Ok(stream) = UnixStream::connect(&self.config.socket) else {
                return Ok(VoterStatus::default());
            };
            stream.set_read_timeout(Some(self.patience.max(POLL)))?;
            self.control = Some(stream);
        }
        self.call(Call::Status(()))?
            .status
            .context("the voter sent no status")
    }

    pub fn call(&mut self, call: Call) -> Result<Response> {
        let stream = self.control.as_mut().context("the voter has not started")?;
        protocol::call(stream, call)
            .with_context(|| format!("voter {} did not answer", self.config.number))
    }
}

impl Drop for VoterProcess {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Each voter's cores, and then the player's. With too few for one each, all share them all.
fn divide_cores(options: &Options) -> Result<Vec<Vec<usize>>> {
    let allowed = sched_getaffinity(None)?;
    let cores: Vec<usize> = (0..CpuSet::MAX_CPU)
        .filter(|&core| allowed.is_set(core))
        .collect();
    let each = options
        .cores_per_voter
        .map_or(cores.len() / (options.voters + 1), usize::from);
    if each == 0 {
        return Ok(vec![cores; options.voters + 1]);
    }
    ensure!(
        each * options.voters < cores.len(),
        "--cores-per-voter {each} leaves none of the {} cores for the player",
        cores.len()
    );
    let (voters, player) = cores.split_at(each * options.voters);
    Ok(voters.chunks(each).chain([player]).map(Vec::from).collect())
}

/// A loopback address made from the process id, so that several players can run at once.
fn fresh_url() -> String {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(23_800);
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let port = NEXT_PORT.fetch_add(1, Relaxed) + 100 * u16::from(high);
    format!("http://127.25.{middle}.{low}:{port}")
}

fn evict_from_page_cache(path: &Path) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| evict_from_page_cache(&entry?.path()));
    }
    let file = fs::File::open(path)?;
    // The kernel evicts only clean pages.
    file.sync_data()?;
    Ok(rustix::fs::fadvise(
        &file,
        0,
        None,
        rustix::fs::Advice::DontNeed,
    )?)
}
