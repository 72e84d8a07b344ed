//! Calls to a peer that can dial this node, but cannot be dialled.
//!
//! The caller asks for one on the peer's own control link. The peer then dials, and answers on that
//! connection as if it had accepted it.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::{Condvar, Mutex};
use tidewater_wire::NodeId;

use super::{
    frame::Kind,
    handshake::{CONNECT_TIMEOUT, Connection, GREETING_TIMEOUT},
    link::{Link, PING_INTERVAL},
};

/// A peer that has been silent for longer is not waited for.
const LONGEST_SILENCE: Duration = PING_INTERVAL.saturating_mul(2);

#[derive(Default)]
pub struct Callbacks {
    peers: Mutex<HashMap<NodeId, Peer>>,
    arrived: Condvar,
}

#[derive(Default)]
struct Peer {
    link: Weak<Link>,
    /// The callers that wait, and no more connections than those.
    callers: usize,
    connections: Vec<Connection>,
}

impl Callbacks {
    /// `link` is a control link that `peer` has dialled.
    pub fn note_link(&self, peer: NodeId, link: &Arc<Link>) {
        let mut peers = self.peers.lock();
        peers.retain(|_, it| it.callers > 0 || it.link.strong_count() > 0);
        peers.entry(peer).or_default().link = Arc::downgrade(link);
    }

    /// Blocks until the peer has dialled, or has had time to.
    pub fn ask(&self, peer: NodeId) -> Option<Connection> {
        let mut peers = self.peers.lock();
        let known = peers.get_mut(&peer)?;
        let is_alive = |link: &Arc<Link>| link.heard_at().elapsed() < LONGEST_SILENCE;
        (known.link.upgrade().filter(is_alive)?).send_now(Kind::CallBack, |_| ());
        known.callers += 1;
        self.arrived.wait_while_for(
            &mut peers,
            |peers| peers[&peer].connections.is_empty(),
            CONNECT_TIMEOUT + GREETING_TIMEOUT,
        );
        let known = peers.get_mut(&peer).expect("it has a caller");
        known.callers -= 1;
        known.connections.pop()
    }

    /// One that nobody waits for is closed.
    pub fn deliver(&self, connection: Connection) {
        if let Some(known) = self.peers.lock().get_mut(&connection.peer)
            && known.connections.len() < known.callers
        {
            known.connections.push(connection);
            self.arrived.notify_all();
        }
    }
}
