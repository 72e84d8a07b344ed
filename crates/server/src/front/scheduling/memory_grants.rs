//! The line for memory that is granted whole: see [`tidewater_flow::memory`].

use std::{rc::Rc, time::Duration};

use tidewater_flow::memory::{Account, Held, Use};
use tokio::{
    sync::{Mutex, oneshot},
    task::spawn_local,
    time::sleep,
};

/// How often the first in a line looks for room, which any thread may have made.
const RETRY: Duration = Duration::from_millis(2);

/// A connection has one and so has its shard. Only the first in a connection's line stands in
/// the shard's, so connections take turns.
pub(crate) type Line = Mutex<()>;

/// One connection's way into the lines.
pub(crate) struct Grants {
    pub memory: Rc<Account>,
    own: Line,
    shard: Rc<Line>,
}

impl Grants {
    pub fn new(memory: &Rc<Account>, shard: &Rc<Line>) -> Rc<Self> {
        Rc::new(Self {
            memory: Rc::clone(memory),
            own: Line::default(),
            shard: Rc::clone(shard),
        })
    }

    /// Dropping the receiver leaves the line. A task waits in it, because a caller that stopped
    /// polling would hold up all those behind.
    pub fn request(self: &Rc<Self>, purpose: Use, bytes: usize) -> oneshot::Receiver<Held> {
        let (mut grant, granted) = oneshot::channel();
        let lines = [&self.own, &*self.shard];
        if lines.iter().all(|it| it.try_lock().is_ok())
            && let Some(held) = self.memory.try_hold(purpose, bytes)
        {
            drop(grant.send(held));
            return granted;
        }
        let grants = Rc::clone(self);
        spawn_local(async move {
            tokio::select! {
                held = grants.wait(purpose, bytes) => drop(grant.send(held)),
                () = grant.closed() => {}
            }
        });
        granted
    }

    async fn wait(&self, purpose: Use, bytes: usize) -> Held {
        let _first_on_connection = self.own.lock().await;
        while !self.memory.has_room(purpose, bytes) {
            sleep(RETRY).await;
        }
        let _first_on_shard = self.shard.lock().await;
        let _waiting = self.memory.wait(purpose);
        while !self.memory.node_has_room(purpose, bytes) {
            sleep(RETRY).await;
        }
        self.memory.hold(purpose, bytes)
    }
}
