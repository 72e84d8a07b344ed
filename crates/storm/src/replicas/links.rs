//! Each node's link to its clients. Its feed takes little of that, as an edge's does, and is left out.

use std::time::Duration;

use rand::RngExt;

use super::{
    costs,
    world::{STEP, VOTERS, World},
};

/// Packets wait at most this long. The rest wait in their sockets.
const LONGEST_QUEUE: Duration = Duration::from_millis(300);
/// Events that wait for longer than this are merged.
const LONGEST_HOLD: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Link {
    /// Bytes a second.
    pub capacity: f64,
    /// The bytes that wait to be sent to clients.
    pub owed: f64,
    pub queue: Duration,
    /// How many entries have arrived.
    pub received: usize,
}

impl World {
    pub fn starve_links(&mut self, (least, most): (f64, f64)) {
        for (index, node) in self.nodes.iter_mut().enumerate() {
            node.link.capacity = match index < VOTERS {
                true => costs::LINK_BYTES_PER_SECOND * (1.0 - least),
                false => {
                    costs::LINK_BYTES_PER_SECOND * (1.0 - self.random.random_range(least..=most))
                }
            };
        }
    }

    /// Sends one step's worth over a node's link.
    pub fn carry(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.link.received = self.log.len();
        if self.setting.withheld.is_none() {
            return;
        }
        let start_writes = self.log.last().map_or(0, |entry| entry.start_writes);
        let events = f64::from(node.sessions) * f64::from(start_writes) * costs::EVENT_BYTES;
        let link = &mut node.link;
        link.owed = (link.owed + events).min(link.capacity * LONGEST_HOLD.as_secs_f64());
        link.owed = (link.owed - link.capacity * STEP.as_secs_f64()).max(0.0);
        link.queue = Duration::from_secs_f64(link.owed / link.capacity).min(LONGEST_QUEUE);
    }
}
