//! A continuous backup that follows the log from each node in turn, and replays it at once.
//!
//! Replaying fails unless the state has the node's hash, which the oracle has checked.

use std::time::{Duration, UNIX_EPOCH};

use tidewater_backup::{Replay, Segment};
use tidewater_node::machine::{LOG_DISCONTINUED, Store};
use tidewater_node::{Backup, read_backup};
use tidewater_wire::operatorpb::LogPosition;

use crate::world::{Event, World};

const INTERVAL: Duration = Duration::from_millis(250);
const SEGMENT_BYTES: usize = 4096;

#[derive(Default)]
pub struct ContinuousBackup {
    turns: usize,
    chain: Option<Chain>,
}

struct Chain {
    last: LogPosition,
    replay: Replay,
}

impl Chain {
    fn start(store: &Store) -> Option<Self> {
        let last = store.export_log(None, &store.export_end(), 0).ok()?.last?;
        let file = Vec::from_iter(Backup::new(store.capture_whole()?, UNIX_EPOCH)).concat();
        let full_backup = read_backup(&file[..]).expect("a node's backup loads");
        let replay = Replay::new(full_backup, None);
        Some(Self { last, replay })
    }
}

impl World {
    pub fn run_backup(&mut self) {
        self.schedule(self.now + INTERVAL, Event::BackUp);
        self.backup.turns += 1;
        let index = self.backup.turns % self.machines.len();
        let machine = &self.machines[index];
        let is_source = machine.is_serving() && self.old_site.is_in_view(index);
        let Some(process) = machine.loaded().filter(|_| is_source) else {
            return;
        };
        let store = &*process.store;
        let Some(chain) = &mut self.backup.chain else {
            self.backup.chain = Chain::start(store);
            return;
        };
        // A real read is linearizable, and would wait for this node.
        if store.applied().0 < chain.last.index.min(self.oracle.committed().0) {
            return;
        }
        let end = store.export_end();
        loop {
            let after = Some(chain.last);
            let log = match store.export_log(after, &end, SEGMENT_BYTES) {
                Ok(log) => log,
                Err(status) if status.is(&LOG_DISCONTINUED) => {
                    self.backup.chain = None;
                    return self.count("backup: a chain was discontinued");
                }
                Err(_) => return,
            };
            chain.last = log.last.expect("every reply has one");
            let has_hash = log.state_hash.is_some();
            if let Err(error) = chain.replay.apply(Segment::new(after, log)) {
                panic!("P2: a continuous backup cannot be restored: {error}");
            }
            if has_hash {
                return self.count("backup: hashes compared");
            }
        }
    }
}
