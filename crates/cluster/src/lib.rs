//! A cluster of real node processes on this machine, for `tidewater dev`, the drill and tests.
//!
//! Any server that takes etcd's flags will do. Nodes are numbered from 0, voters first and then
//! replicas. Each has a data folder and a log file, `n1/` and `n1.log` for node 0.
//!
//! ```no_run
//! use tidewater_cluster::{Cluster, Spec};
//!
//! let mut cluster = Cluster::start(Spec::new(["tidewater", "serve"], 5))?;
//! cluster.wait_until_listening(std::time::Duration::from_secs(30))?;
//! println!("{}", cluster.endpoints().join(","));
//! cluster.kill(0)?;
//! cluster.restart(0)?;
//! # Ok::<(), tidewater_cluster::Error>(())
//! ```
//!
//! No node outlives this process, even if it is killed. That, core pinning and the usage readings
//! rely on Linux.

mod addresses;
mod process;

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::fs::{Advice, fadvise};
use rustix::process::Signal;
use tempfile::TempDir;

use addresses::NodeAddresses;
pub use process::{Process, Usage, allowed_cores, die_with_parent, pin_this_thread};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const LOG_TAIL_LINES: usize = 12;

/// The running nodes. Dropping it kills them and, unless [`Spec::dir`] was given, deletes their
/// data. Methods that take a node's number panic if there is no such node.
pub struct Cluster {
    // Declared before `_scratch`, so that nodes are dead before their folders are removed.
    processes: Vec<Option<Process>>,
    addresses: Vec<NodeAddresses>,
    /// Where each node listens for peers, which is its peer URL unless a relay has that.
    peer_listeners: Vec<SocketAddr>,
    spec: Spec,
    dir: PathBuf,
    _scratch: Option<TempDir>,
}

/// What to start.
#[derive(Clone, Debug)]
pub struct Spec {
    /// The program and its leading arguments, such as `["tidewater", "serve"]` or `["etcd"]`.
    pub command: Vec<OsString>,
    pub voters: usize,
    /// Non-voting nodes, started with `--replica-of`.
    pub replicas: usize,
    /// Nodes without a folder, started with `--edge-of`. They come after the replicas.
    pub edges: usize,
    /// Appended to every node's command line.
    pub extra_flags: Vec<OsString>,
    /// The cores of each node. Nodes past the end of the list are not pinned.
    pub cores: Vec<Vec<usize>>,
    /// A folder that outlives the cluster; starting in it again resumes the same cluster on the
    /// same addresses. By default a temporary folder is used.
    pub dir: Option<PathBuf>,
    /// Listen on 127.0.0.1: node `i` takes clients on this port plus `2i` and peers on the next.
    /// By default each node gets a loopback address of its own, so clusters never collide.
    pub first_port: Option<u16>,
    /// Use `https` in client URLs. The certificates go in `extra_flags`.
    pub client_tls: bool,
}

impl Spec {
    pub fn new(command: impl IntoIterator<Item = impl Into<OsString>>, voters: usize) -> Self {
        Self {
            command: command.into_iter().map(Into::into).collect(),
            voters,
            replicas: 0,
            edges: 0,
            extra_flags: Vec::new(),
            cores: Vec::new(),
            dir: None,
            first_port: None,
            client_tls: false,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    BadSpec(String),
    #[error("cannot {action}: {cause}")]
    Io { action: String, cause: io::Error },
    #[error("node {name} is not running")]
    NotRunning { name: String },
    #[error("node {name} stopped ({status}); its log ends:\n{log}")]
    Exited {
        name: String,
        status: ExitStatus,
        log: String,
    },
    #[error("node {name} was not listening after {waited:?}; its log ends:\n{log}")]
    NotListening {
        name: String,
        waited: Duration,
        log: String,
    },
}

fn evict(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| evict(&entry?.path()));
    }
    match File::open(path) {
        Ok(file) => Ok(fadvise(file, 0, None, Advice::DontNeed)?),
        // A running node has removed it since the listing.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
    }
}

fn cannot(action: impl Into<String>) -> impl FnOnce(io::Error) -> Error {
    |cause| Error::Io {
        action: action.into(),
        cause,
    }
}

impl Cluster {
    /// Starts every node, without waiting for any to serve.
    pub fn start(spec: Spec) -> Result<Self, Error> {
        let mut cluster = Self::create(spec)?;
        for node in cluster.nodes() {
            cluster.restart(node)?;
        }
        Ok(cluster)
    }

    /// Chooses folders and addresses, and leaves it to [`Cluster::restart`] to start each node.
    pub fn create(spec: Spec) -> Result<Self, Error> {
        if spec.command.is_empty() || spec.voters == 0 {
            return Err(Error::BadSpec(
                "a cluster needs a command and at least one voter".into(),
            ));
        }
        let (dir, scratch) = match &spec.dir {
            Some(dir) => {
                fs::create_dir_all(dir).map_err(cannot(format!("create {}", dir.display())))?;
                (dir.clone(), None)
            }
            None => {
                let scratch = TempDir::with_prefix("tidewater-")
                    .map_err(cannot("create a temporary folder"))?;
                (scratch.path().to_owned(), Some(scratch))
            }
        };
        let addresses = addresses::load_or_choose(&dir, &spec)?;
        let processes = addresses.iter().map(|_| None).collect();
        Ok(Self {
            processes,
            peer_listeners: addresses.iter().map(|node| node.peer).collect(),
            addresses,
            spec,
            dir,
            _scratch: scratch,
        })
    }

    /// Every node's number, voters first.
    pub fn nodes(&self) -> std::ops::Range<usize> {
        0..self.addresses.len()
    }

    pub fn spec(&self) -> &Spec {
        &self.spec
    }

    /// The flags appended to the command line of nodes started from now on.
    pub fn extra_flags_mut(&mut self) -> &mut Vec<OsString> {
        &mut self.spec.extra_flags
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn name(&self, node: usize) -> String {
        match node.checked_sub(self.spec.voters) {
            None => format!("n{}", node + 1),
            Some(edge) if self.is_edge(node) => format!("e{}", edge - self.spec.replicas + 1),
            Some(replica) => format!("r{}", replica + 1),
        }
    }

    pub fn is_edge(&self, node: usize) -> bool {
        node >= self.spec.voters + self.spec.replicas
    }

    /// Every node's client URL.
    pub fn endpoints(&self) -> Vec<String> {
        self.nodes().map(|node| self.client_url(node)).collect()
    }

    pub fn client_address(&self, node: usize) -> SocketAddr {
        self.addresses[node].client
    }

    pub fn client_url(&self, node: usize) -> String {
        let scheme = if self.spec.client_tls {
            "https"
        } else {
            "http"
        };
        format!("{scheme}://{}", self.client_address(node))
    }

    pub fn peer_url(&self, node: usize) -> String {
        format!("http://{}", self.addresses[node].peer)
    }

    /// From its next start, the node leaves the address of its peer URL to a relay. Returns that
    /// address, and the one that the node will listen on.
    pub fn hide_peer_port(&mut self, node: usize) -> Result<(SocketAddr, SocketAddr), Error> {
        let hidden = addresses::private().map_err(cannot("find a free loopback port"))?;
        self.peer_listeners[node] = hidden.peer;
        Ok((self.addresses[node].peer, hidden.peer))
    }

    pub fn data_dir(&self, node: usize) -> PathBuf {
        self.dir.join(self.name(node))
    }

    pub fn log_path(&self, node: usize) -> PathBuf {
        self.data_dir(node).with_extension("log")
    }

    /// The last lines that the node wrote, for error messages.
    pub fn log_tail(&self, node: usize) -> String {
        match fs::read(self.log_path(node)) {
            Ok(log) => {
                let log = String::from_utf8_lossy(&log);
                let lines: Vec<_> = log.lines().collect();
                lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
            }
            Err(error) => format!("(unreadable: {error})"),
        }
    }

    /// The node's process id, unless it has been killed.
    pub fn pid(&self, node: usize) -> Option<u32> {
        self.processes[node].as_ref().map(Process::id)
    }

    /// CPU time and memory of the node's present process, unless it has ended.
    pub fn usage(&self, node: usize) -> Option<Usage> {
        Usage::of(self.pid(node)?).ok()
    }

    /// Fails if a node has ended without being told to.
    pub fn check_alive(&mut self) -> Result<(), Error> {
        for node in self.nodes() {
            let Some(process) = &mut self.processes[node] else {
                continue;
            };
            if let Some(status) = process.exit_status().map_err(cannot("check on a node"))? {
                return Err(Error::Exited {
                    name: self.name(node),
                    status,
                    log: self.log_tail(node),
                });
            }
        }
        Ok(())
    }

    /// Blocks until every running node accepts connections. There may be no leader yet.
    pub fn wait_until_listening(&mut self, limit: Duration) -> Result<(), Error> {
        let started = Instant::now();
        for node in self.nodes() {
            while self.pid(node).is_some() && TcpStream::connect(self.client_address(node)).is_err()
            {
                self.check_alive()?;
                if started.elapsed() > limit {
                    return Err(Error::NotListening {
                        name: self.name(node),
                        waited: limit,
                        log: self.log_tail(node),
                    });
                }
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(())
    }

    /// Crashes the node with SIGKILL, if it runs, and waits until it is gone.
    pub fn kill(&mut self, node: usize) -> Result<(), Error> {
        self.kill_together(&[node])
    }

    /// Crashes the nodes in the same instant: none sees another go first.
    pub fn kill_together(&mut self, nodes: &[usize]) -> Result<(), Error> {
        let mut doomed: Vec<_> = nodes
            .iter()
            .filter_map(|&node| self.processes[node].take())
            .collect();
        doomed
            .iter_mut()
            .try_for_each(Process::kill_node)
            .map_err(cannot("kill a node"))
    }

    /// Kills the nodes together, and deletes the restart notes that their machines would lose in a reboot.
    pub fn cut_power(&mut self, nodes: &[usize]) -> Result<(), Error> {
        self.kill_together(nodes)?;
        let user = rustix::process::geteuid().as_raw();
        for &node in nodes {
            let deleted = fs::metadata(self.data_dir(node)).and_then(|dir| {
                fs::remove_file(format!(
                    "/dev/shm/tidewater-{user}/{}-{}",
                    dir.dev(),
                    dir.ino()
                ))
            });
            match deleted {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                deleted => deleted.map_err(cannot("delete a restart note"))?,
            }
        }
        Ok(())
    }

    /// Asks the node to stop with SIGTERM and waits until it has.
    pub fn terminate(&mut self, node: usize) -> Result<ExitStatus, Error> {
        let process = self.ask_to_stop(node)?;
        process.wait().map_err(cannot("wait for a node"))
    }

    /// Sends the node SIGTERM, and leaves the waiting to the caller.
    pub fn ask_to_stop(&mut self, node: usize) -> Result<Process, Error> {
        self.signal(node, Signal::TERM)?;
        Ok(self.processes[node].take().expect("it was just signalled"))
    }

    /// Freezes the node. Its sockets stay open and the kernel still acknowledges packets.
    pub fn pause(&self, node: usize) -> Result<(), Error> {
        self.signal(node, Signal::STOP)
    }

    pub fn resume(&self, node: usize) -> Result<(), Error> {
        self.signal(node, Signal::CONT)
    }

    /// Kills the node and deletes its data. [`Cluster::restart`] brings it back with an empty disk.
    pub fn wipe(&mut self, node: usize) -> Result<(), Error> {
        self.kill(node)?;
        let dir = self.data_dir(node);
        fs::remove_dir_all(&dir).map_err(cannot(format!("delete {}", dir.display())))
    }

    /// Drops the node's files from the page cache, so that it next reads them from the disk.
    pub fn evict_files(&self, node: usize) -> Result<(), Error> {
        let dir = self.data_dir(node);
        evict(&dir).map_err(cannot(format!("evict {}", dir.display())))
    }

    /// Starts the node with its usual flags, first killing it if it runs.
    pub fn restart(&mut self, node: usize) -> Result<(), Error> {
        self.restart_as(node, self.command(node))
    }

    /// Like [`Cluster::restart`], with a command that ends by executing [`Cluster::command`].
    pub fn restart_as(&mut self, node: usize, mut command: Command) -> Result<(), Error> {
        self.kill(node)?;
        let path = self.log_path(node);
        let open_log = || {
            let log = File::options().create(true).append(true).open(&path);
            log.map_err(cannot(format!("open {}", path.display())))
        };
        command
            .stdin(Stdio::null())
            .stdout(open_log()?)
            .stderr(open_log()?);
        let cores = self.spec.cores.get(node).map_or(&[][..], Vec::as_slice);
        let action = format!("run {}", self.spec.command[0].display());
        self.processes[node] = Some(Process::spawn(command, cores).map_err(cannot(action))?);
        Ok(())
    }

    fn signal(&self, node: usize, signal: Signal) -> Result<(), Error> {
        let process = self.processes[node]
            .as_ref()
            .ok_or_else(|| Error::NotRunning {
                name: self.name(node),
            })?;
        process.signal(signal).map_err(cannot("signal a node"))
    }

    /// The node's usual command line.
    pub fn command(&self, node: usize) -> Command {
        let (client_url, peer_url) = (self.client_url(node), self.peer_url(node));
        let mut command = Command::new(&self.spec.command[0]);
        command.args(&self.spec.command[1..]);
        command.args(["--name", &self.name(node)]);
        command.args([
            "--listen-client-urls",
            &client_url,
            "--advertise-client-urls",
            &client_url,
        ]);
        let voters = 0..self.spec.voters;
        let sources = Vec::from_iter(voters.clone().map(|voter| self.peer_url(voter))).join(",");
        if self.is_edge(node) {
            command.args(["--edge-of", &sources]);
            command.args(&self.spec.extra_flags);
            return command;
        }
        command.arg("--data-dir").arg(self.data_dir(node));
        command.args([
            "--listen-peer-urls",
            &format!("http://{}", self.peer_listeners[node]),
            "--initial-advertise-peer-urls",
            &peer_url,
        ]);
        if voters.contains(&node) {
            let members: Vec<_> = voters
                .map(|voter| format!("{}={}", self.name(voter), self.peer_url(voter)))
                .collect();
            command.args([
                "--initial-cluster",
                &members.join(","),
                "--initial-cluster-state",
                "new",
            ]);
        } else {
            command.args(["--replica-of", &sources]);
        }
        command.args(&self.spec.extra_flags);
        command
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // Each process is killed when dropped anyway; together they free their memory in parallel.
        let _ = self.kill_together(&self.nodes().collect::<Vec<_>>());
    }
}
