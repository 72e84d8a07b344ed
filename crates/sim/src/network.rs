//! The network: messages that take time and may go wrong, and calls that are answered at once.
//!
//! Every fault is a time at which it ends, so none needs undoing.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_consensus::Lane;
use tidewater_node::machine::{Call, PeerSession, Peers, Request, Response, Store};
use tidewater_wire::NodeId;

use crate::dice::{Dice, MS, SECOND};
use crate::machine::MAX_MACHINES;

/// How long a connection that carries nothing lasts before it is dialled again.
const REDIAL: Duration = Duration::from_millis(3500);

/// One direction between two machines.
#[derive(Clone, Copy, Default)]
pub struct Link {
    pub cut_until: Duration,
    /// Messages wait, in order, and then all arrive.
    pub stalled_until: Duration,
    /// Until when the path is longer, and by how much.
    pub detour: (Duration, Duration),
    /// Until when it drops large packets, and the most bytes that a message of entries may then have.
    pub narrow: (Duration, usize),
    /// A larger one holds up its connection, until that is given up with all that it holds.
    blocked_until: Duration,
    /// When the last message of each lane arrives.
    last_arrival: [Duration; 2],
}

/// Shared with the calls in progress, which the node's own jobs hold.
#[derive(Clone, Default)]
pub struct Network(pub Arc<Mutex<Wires>>);

#[derive(Default)]
pub struct Wires {
    pub now: Duration,
    pub latency: Duration,
    pub links: [[Link; MAX_MACHINES]; MAX_MACHINES],
    /// Until when messages are lost, repeated and reordered, and one in how many.
    pub chaos: (Duration, usize),
    pub paused_until: [Duration; MAX_MACHINES],
    listeners: BTreeMap<NodeId, (usize, Option<Arc<Store>>)>,
    sessions: BTreeMap<u64, (usize, PeerSession)>,
    calls_opened: u64,
}

impl Wires {
    pub fn listen(&mut self, machine: usize, id: NodeId) {
        self.listeners.insert(id, (machine, None));
    }

    pub fn take_calls(&mut self, machine: usize, store: Arc<Store>) {
        self.listeners.insert(store.id, (machine, Some(store)));
    }

    pub fn hang_up(&mut self, machine: usize) {
        self.listeners.retain(|_, (owner, _)| *owner != machine);
        self.sessions.retain(|_, (owner, _)| *owner != machine);
    }

    pub fn machine_of(&self, id: NodeId) -> Option<usize> {
        self.listeners.get(&id).map(|(machine, _)| *machine)
    }

    pub fn cut(&mut self, from: usize, to: usize, until: Duration) {
        self.links[from][to].cut_until = until;
    }

    pub fn separate(&mut self, left: &[usize], right: &[usize], until: Duration) {
        for &a in left {
            for &b in right {
                self.cut(a, b, until);
                self.cut(b, a, until);
            }
        }
    }

    /// Ends every fault. Messages that are already late stay late.
    pub fn heal(&mut self) {
        self.links = Default::default();
        self.paused_until = Default::default();
        self.chaos.0 = Duration::ZERO;
    }

    /// When a message sent now arrives: never, once or twice.
    pub fn arrivals(
        &mut self,
        from: usize,
        to: usize,
        (lane, bytes): (Lane, usize),
        dice: &mut Dice,
    ) -> [Option<Duration>; 2] {
        let link = &mut self.links[from][to];
        let (is_bulk, (narrow_until, most_bytes)) = (lane == Lane::Bulk, link.narrow);
        if is_bulk && bytes > most_bytes && (link.blocked_until..narrow_until).contains(&self.now) {
            link.blocked_until = self.now + REDIAL;
        }
        if self.now < link.cut_until || (is_bulk && self.now < link.blocked_until) {
            return [None, None];
        }
        let detour = link.detour.1 * u32::from(self.now < link.detour.0);
        let last = &mut link.last_arrival[lane as usize];
        *last = (self.now.max(link.stalled_until)
            + detour
            + dice.time(self.latency..=self.latency * 4))
        .max(*last);
        if self.now >= self.chaos.0 || !dice.one_in(self.chaos.1) {
            return [Some(*last), None];
        }
        let late = *last + dice.time(MS..=8 * SECOND);
        dice.pick(&[[None, None], [Some(late), None], [Some(*last), Some(late)]])
    }

    pub fn check_connected(&self, caller: usize, callee: usize) -> io::Result<()> {
        let works = |link: Link| self.now >= link.cut_until.max(link.stalled_until);
        let awake = self.now >= self.paused_until[callee];
        if awake && works(self.links[caller][callee]) && works(self.links[callee][caller]) {
            Ok(())
        } else {
            Err(io::ErrorKind::TimedOut.into())
        }
    }
}

/// One machine's way to the others.
pub struct Dialler {
    pub network: Network,
    pub machine: usize,
    /// A running member knows only the addresses in its membership.
    pub known: Option<Vec<NodeId>>,
}

impl Peers for Dialler {
    fn open(&self, peer: NodeId) -> io::Result<Box<dyn Call>> {
        if (self.known.as_ref()).is_some_and(|known| !known.contains(&peer)) {
            return Err(io::ErrorKind::NotConnected.into());
        }
        self.open_by_url(peer)
    }
}

impl Dialler {
    pub fn open_by_url(&self, peer: NodeId) -> io::Result<Box<dyn Call>> {
        let mut wires = self.network.0.lock();
        let (callee, store) = wires
            .listeners
            .get(&peer)
            .cloned()
            .ok_or(io::ErrorKind::ConnectionRefused)?;
        wires.check_connected(self.machine, callee)?;
        let store = store.ok_or(io::ErrorKind::ConnectionReset)?;
        wires.calls_opened += 1;
        let session = wires.calls_opened;
        wires
            .sessions
            .insert(session, (callee, PeerSession::new(store)));
        Ok(Box::new(Connection {
            network: self.network.clone(),
            caller: self.machine,
            callee,
            session,
        }))
    }
}

struct Connection {
    network: Network,
    caller: usize,
    callee: usize,
    session: u64,
}

impl Call for Connection {
    fn ask(&mut self, request: Request) -> io::Result<Response> {
        let mut wires = self.network.0.lock();
        wires.check_connected(self.caller, self.callee)?;
        let (_, session) = wires
            .sessions
            .get_mut(&self.session)
            .ok_or(io::ErrorKind::ConnectionReset)?;
        Ok(session.answer(request))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.network.0.lock().sessions.remove(&self.session);
    }
}
