//! Stands between the drill's own nodes, and delays or holds what they send each other.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_cluster::Cluster;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const CHUNK_BYTES: usize = 64 << 10;
const CHUNKS_IN_FLIGHT: usize = 4096;

pub struct Relay {
    /// For what each node sends.
    delays: Arc<Mutex<Vec<Duration>>>,
    /// A node that receives nothing. Its data waits, as TCP's would while packets are dropped.
    cut_to: watch::Sender<Option<usize>>,
    _listeners: JoinSet<()>,
}

impl Relay {
    /// Takes over the peer addresses of a cluster that has not started yet.
    pub fn insert(cluster: &mut Cluster) -> anyhow::Result<Self> {
        let urls: Arc<[_]> = cluster.nodes().map(|node| cluster.peer_url(node)).collect();
        let delays = Arc::new(Mutex::new(vec![Duration::ZERO; urls.len()]));
        let cut_to = watch::Sender::new(None);
        let mut listeners = JoinSet::new();
        for node in cluster.nodes() {
            let (advertised, behind) = cluster.hide_peer_port(node)?;
            let listener = super::crew::bind(advertised)?;
            let port = Port {
                node,
                behind,
                urls: urls.clone(),
                delays: delays.clone(),
                cut_to: cut_to.subscribe(),
            };
            listeners.spawn(port.serve(listener));
        }
        Ok(Self {
            delays,
            cut_to,
            _listeners: listeners,
        })
    }

    pub fn delay_all(&self, delay: Duration) {
        self.delays.lock().fill(delay);
    }

    pub fn delay_one(&self, node: usize, delay: Duration) {
        self.delays.lock()[node] = delay;
    }

    /// Holds everything that is sent to `node`. `None` ends the cut.
    pub fn cut_traffic_to(&self, node: Option<usize>) {
        self.cut_to.send_replace(node);
    }
}

#[derive(Clone)]
struct Port {
    node: usize,
    behind: SocketAddr,
    urls: Arc<[String]>,
    delays: Arc<Mutex<Vec<Duration>>>,
    cut_to: watch::Receiver<Option<usize>>,
}

impl Port {
    async fn serve(self, listener: TcpListener) {
        let mut connections = JoinSet::new();
        while let Ok((dialler, _)) = listener.accept().await {
            while connections.try_join_next().is_some() {}
            connections.spawn(self.clone().carry(dialler));
        }
    }

    async fn carry(self, dialler: TcpStream) -> io::Result<()> {
        let node = TcpStream::connect(self.behind).await?;
        // Tidewater's nodes and etcd's alike begin with their own peer URL.
        let mut greeting = vec![0; CHUNK_BYTES];
        let length = dialler.peek(&mut greeting).await?;
        let greeting = String::from_utf8_lossy(&greeting[..length]).into_owned();
        let sender = self.urls.iter().position(|url| greeting.contains(url));
        dialler.set_nodelay(true)?;
        node.set_nodelay(true)?;
        let ((from_dialler, to_dialler), (from_node, to_node)) =
            (dialler.into_split(), node.into_split());
        tokio::try_join!(
            self.pump(sender, Some(self.node), from_dialler, to_node),
            self.pump(Some(self.node), sender, from_node, to_dialler)
        )?;
        Ok(())
    }

    async fn pump(
        &self,
        sender: Option<usize>,
        receiver: Option<usize>,
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
    ) -> io::Result<()> {
        let (departures, mut arrivals) = mpsc::channel(CHUNKS_IN_FLIGHT);
        let read = async move {
            let mut buffer = vec![0; CHUNK_BYTES];
            while let length @ 1.. = from.read(&mut buffer).await? {
                let delay = sender.map_or(Duration::ZERO, |node| self.delays.lock()[node]);
                let chunk = (Instant::now() + delay, buffer[..length].to_vec());
                departures.send(chunk).await.map_err(io::Error::other)?;
            }
            Ok(())
        };
        let write = async move {
            let mut cut_to = self.cut_to.clone();
            let is_open = |cut: &Option<usize>| cut.is_none() || *cut != receiver;
            while let Some((due, bytes)) = arrivals.recv().await {
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                cut_to.wait_for(is_open).await.map_err(io::Error::other)?;
                to.write_all(&bytes).await?;
            }
            to.shutdown().await
        };
        tokio::try_join!(read, write).map(drop)
    }
}
