//! Loads the checkpoint's values behind a node that is already serving, and repairs damaged ones.
//!
//! | A value that is damaged here | The node |
//! |---|---|
//! | Any peer has it, live or in history | Fetches it, checks its digest, and writes its runs anew |
//! | Peers have compacted it away, and it is not live here | Forgets it: that history is compacted here too |
//! | The same, and an entry needs it | Fetches a snapshot, and applies on from there |
//! | No peer has it | Asks again, and keeps its files. Only reads of that value fail |
//! | The node is the only voter | Stops |

use std::{io, time::Duration};

use bytes::Bytes;
use prost::Message;
use tidewater_state::{Past, Record};
use tidewater_storage::{Fill, Io, Loading, StorageError};
use tidewater_wire::{KeyRange, Revision};

use super::{
    Call, Peers, Store,
    calls::{OTHER_LINEAGE, Question, ask},
};
use crate::Fatal;

/// After a damaged block that no peer could repair.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A repair seems to have taken very long if the machine was suspended meanwhile.
const LONGEST_RETRY_DELAY: Duration = Duration::from_secs(5);
/// Whole records that take their stubs' place while readers wait, which is about 0.1 ms.
const SETTLED_AT_ONCE: usize = 256;
const BYTES_PER_ANSWER: usize = 4 << 20;

#[derive(Default)]
pub struct Loader {
    retry_at: Duration,
    /// When a repair began that then failed. Loading gets as long as that took.
    failed_at: Option<Duration>,
    /// To the peer that last repaired something.
    call: Option<Box<dyn Call>>,
    has_reported: bool,
    /// Whether the last step only read ahead of need.
    can_wait: bool,
}

/// Asks for records as they were at a revision.
#[derive(Clone, Message)]
pub(super) struct WantedValues {
    #[prost(fixed64, tag = "1")]
    lineage: u64,
    #[prost(int64, tag = "2")]
    revision: i64,
    #[prost(message, repeated, tag = "3")]
    versions: Vec<Version>,
}

#[derive(Clone, Message)]
struct Version {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(int64, tag = "2")]
    modified: i64,
}

#[derive(Message)]
struct OfferedValues {
    /// In key order.
    #[prost(bytes = "vec", repeated, tag = "1")]
    records: Vec<Vec<u8>>,
    /// The keys whose version was replaced before the compaction point.
    #[prost(bytes = "bytes", repeated, tag = "2")]
    compacted: Vec<Bytes>,
}

impl Loader {
    /// Loads or repairs a few blocks, or makes history whole. Returns whether to call again at once.
    pub fn step(&mut self, store: &Store, peers: &dyn Peers, now: Duration) -> Result<bool, Fatal> {
        self.can_wait = false;
        let values = store.history.values();
        let Some(loading) = values.loading() else {
            *self = Self::default();
            return match store.history.repay() {
                Err(StorageError::Full(_)) => Ok(false),
                repaid => Ok(repaid?),
            };
        };
        self.report_damage(store, &loading)?;
        if let Some(began) = self.failed_at.take() {
            self.retry_at = now
                + now
                    .saturating_sub(began)
                    .clamp(RETRY_DELAY, LONGEST_RETRY_DELAY);
        }
        if now >= self.retry_at
            && let Some(stubs) = loading.next_damaged()
        {
            if self.repair(store, &loading, stubs, peers) {
                return Ok(true);
            }
            self.failed_at = Some(now);
        }
        let _io = Io::Loading.enter();
        if let Some(stubs) = loading.load_next()? {
            store.settle(&stubs);
            self.can_wait = true;
            return Ok(true);
        }
        if loading.next_damaged().is_none() {
            self.report_damage(store, &loading)?;
            values.end(&loading);
            tracing::info!("loaded every value");
        }
        Ok(false)
    }

    /// Whether nothing waited for the last step, so that the next may give way to other work.
    pub fn can_wait(&self) -> bool {
        self.can_wait
    }

    fn report_damage(&mut self, store: &Store, loading: &Loading) -> Result<(), Fatal> {
        let Some(damage) = loading.damage() else {
            return Ok(());
        };
        if store.identity().is_alone() {
            return Err(Fatal::NoPeerToRepair(damage));
        }
        store.notes().checkpoint_is_damaged = true;
        if !std::mem::replace(&mut self.has_reported, true) {
            tracing::error!(
                damage,
                "the disk has lost data: asking peers for those values"
            );
        }
        Ok(())
    }

    /// Asks one peer after another for a damaged block's values. Returns whether any is settled.
    fn repair(
        &mut self,
        store: &Store,
        loading: &Loading,
        mut stubs: Vec<Record>,
        peers: &dyn Peers,
    ) -> bool {
        let others = store
            .other_voters()
            .into_iter()
            .map(|peer| peers.open(peer));
        let (count, mut compacted) = (stubs.len(), Vec::new());
        let is_among = |keys: &[Bytes], stub: &Record| keys.iter().any(|key| key == stub.key());
        for call in self.call.take().map(Ok).into_iter().chain(others) {
            let answered = call.and_then(|mut call| {
                fetch(store, loading.revision, &stubs, &mut *call).map(|offer| (offer, call))
            });
            let (offer, call) = match answered {
                Ok(answered) => answered,
                Err(error) => {
                    tracing::debug!(%error, "a peer did not repair values");
                    continue;
                }
            };
            Record::fill_all(&stubs, offer.records.iter().map(Vec::as_slice));
            compacted.extend(offer.compacted);
            let is_over = |stub: &mut Record| {
                !stub.is_cold() || (is_among(&compacted, stub) && !store.state().is_live(stub))
            };
            let done: Vec<_> = stubs.extract_if(.., is_over).collect();
            store.settle(&done);
            done.iter().for_each(|stub| loading.forget(stub));
            if stubs.is_empty() {
                self.call = Some(call);
                break;
            }
        }
        let awaited = store.notes().apply_awaits.clone();
        if awaited.is_some_and(|stub| stubs.contains(&stub) && is_among(&compacted, &stub)) {
            store.notes().needs_snapshot = true;
        }
        stubs.len() < count
    }
}

fn fetch(
    store: &Store,
    revision: Revision,
    stubs: &[Record],
    call: &mut dyn Call,
) -> io::Result<OfferedValues> {
    let version = |stub: &Record| Version {
        key: Bytes::copy_from_slice(stub.key()),
        modified: stub.mod_revision().0,
    };
    let wanted = WantedValues {
        lineage: store.membership().lineage,
        revision: revision.0,
        versions: stubs.iter().map(version).collect(),
    };
    let answer = ask(call, Question::Values(wanted))?;
    Ok(OfferedValues::decode(answer)?)
}

impl Store {
    /// Loads every value on this thread, for a caller that has no peers.
    pub fn load_all(&self) -> Result<(), StorageError> {
        if let Some(loading) = self.history.values().loading() {
            loading.load_all(|stubs| self.settle(stubs))?;
            self.history.values().end(&loading);
        }
        Ok(())
    }

    fn settle(&self, stubs: &[Record]) {
        for stubs in stubs.chunks(SETTLED_AT_ONCE) {
            let mut state = self.state.write();
            state.settle(stubs);
            parking_lot::RwLockWriteGuard::unlock_fair(state);
        }
    }

    /// Answers even while this node is loading, and has damage of its own.
    pub(super) fn offer_values(&self, wanted: WantedValues) -> Result<Bytes, String> {
        if self.membership().lineage != wanted.lineage {
            return Err(OTHER_LINEAGE.into());
        }
        let (state, history) = (self.state().clone(), &self.history);
        let then = Revision(wanted.revision).max(history.oldest().previous());
        let (mut offer, mut bytes) = (OfferedValues::default(), 0);
        for Version { key, modified } in wanted.versions {
            let is_it = |record: &Record| record.mod_revision().0 == modified;
            let mut found = state.get(&key).cloned();
            if !found.as_ref().is_some_and(is_it) && then < state.revision() {
                match history.undo(&KeyRange::Key(key.clone()), then, state.revision(), 1) {
                    Ok(mut undone) => found = undone.keys.pop().map_or(found, |(_, old)| old),
                    Err(_) => continue,
                }
            }
            match found.filter(is_it) {
                Some(record) if matches!(history.values().fill(&record), Ok(Fill::Done)) => {
                    bytes += record.wire_len();
                    offer.records.push(record.wire().to_vec());
                }
                None if then.0 > wanted.revision && then <= state.revision() => {
                    offer.compacted.push(key)
                }
                _ => {}
            }
            if bytes >= BYTES_PER_ANSWER {
                break;
            }
        }
        Ok(offer.encode_to_vec().into())
    }
}
