//! A client's own path to a cluster, which a test can cut.

use std::net::SocketAddr;

use tidewater_cluster::Cluster;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
};

/// While it is cut, nothing passes and nothing is closed, as when packets are dropped.
pub struct Relay {
    pub endpoints: Vec<String>,
    is_cut: watch::Sender<bool>,
    _listeners: JoinSet<()>,
}

impl Relay {
    pub async fn to(cluster: &Cluster) -> Self {
        let is_cut = watch::Sender::new(false);
        let (mut endpoints, mut listeners) = (Vec::new(), JoinSet::new());
        for node in cluster.nodes() {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            endpoints.push(listener.local_addr().unwrap().to_string());
            let (node, is_cut) = (cluster.client_address(node), is_cut.subscribe());
            listeners.spawn(async move {
                while let Ok((client, _)) = listener.accept().await {
                    tokio::spawn(forward(client, node, is_cut.clone()));
                }
            });
        }
        Self {
            endpoints,
            is_cut,
            _listeners: listeners,
        }
    }

    pub fn cut(&self) {
        self.is_cut.send_replace(true);
    }

    pub fn heal(&self) {
        self.is_cut.send_replace(false);
    }
}

async fn forward(
    mut client: TcpStream,
    node: SocketAddr,
    mut is_cut: watch::Receiver<bool>,
) -> Option<()> {
    let mut node = TcpStream::connect(node).await.ok()?;
    client.set_nodelay(true).and(node.set_nodelay(true)).ok()?;
    let mut copying = std::pin::pin!(copy_bidirectional(&mut client, &mut node));
    loop {
        is_cut.wait_for(|is_cut| !is_cut).await.ok()?;
        tokio::select! {
            biased;
            _ = is_cut.changed() => {}
            _ = &mut copying => return None,
        }
    }
}
