//! Loads the checkpoint's values behind a node that is already serving, and repairs damaged ones.
//!
//! | A value that is damaged here | The node |
//! |---|---|
//! | Any peer has it, live or in history | Fetches it, checks its digest, and writes its runs anew |
//! | Peers have compacted it away, and it is not live here | Forgets it: that history is compacted here too |
//! | The same, and an entry needs it | Fetches a snapshot, and applies on from there |
//! | Peers are too old to be asked for it | Reads through a snapshot of theirs. What that lacks counts as compacted |
//! | No peer has it | Asks again, reads it again if the read had failed, and keeps its files. Only reads of that value fail |
//! | The node is the only voter, and it is live after replay | Stops |
//! | The same, but it is not live | Forgets it, and compacts any history that needs it |

use std::{collections::BTreeSet, io, time::Duration};

use bytes::Bytes;
use prost::Message;
use tidewater_state::{Past, Record};
use tidewater_storage::{Fill, Io, Loading, Pace, Patience, StorageError};
use tidewater_wire::{KeyRange, LogIndex, Revision};

use crate::{
    Fatal,
    machine::{
        history::backfill::WARNING_INTERVAL,
        protocol::{
            calls::{Call, OTHER_LINEAGE, Peers, Question, ask},
            values::{OfferedValues, Version, WantedValues},
        },
        store::Store,
    },
};

/// After a damaged block that no peer could repair.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A repair seems to have taken very long if the machine was suspended meanwhile.
const LONGEST_RETRY_DELAY: Duration = Duration::from_secs(5);
/// Whole records that take their stubs' place while readers wait, which is about 0.1 ms.
const SETTLED_AT_ONCE: usize = 256;
const BYTES_PER_ANSWER: usize = 4 << 20;
/// The most damaged blocks that one request covers. Their values fill about one answer.
const MAX_BLOCKS_PER_REQUEST: usize = 64;

#[derive(Default)]
pub struct Loader {
    retry_at: Duration,
    /// When a repair began that then failed. Loading gets as long as that took.
    failed_at: Option<Duration>,
    /// To the peer that last repaired something.
    call: Option<Box<dyn Call>>,
    /// How many damaged blocks the next request may cover beside the first. It grows while repairs succeed,
    /// so a distant peer costs few round trips, and a slow one is not asked for more than it can do in time.
    extra_blocks: usize,
    /// The last blocks that were read were damaged too, and a request has room for more.
    is_gathering_damage: bool,
    has_reported: bool,
    /// Why a peer last failed, and when the log may next say so.
    last_error: Option<io::Error>,
    next_warning: Duration,
    /// Where the log ended when damage was first found.
    replay_ends: LogIndex,
    patience: Patience,
    /// Whether the last step only read ahead of need.
    can_wait: bool,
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
        self.report_damage(store, &loading);
        if let Some(began) = self.failed_at.take() {
            self.retry_at = now
                + now
                    .saturating_sub(began)
                    .clamp(RETRY_DELAY, LONGEST_RETRY_DELAY);
        }
        if now >= self.retry_at
            && !std::mem::take(&mut self.is_gathering_damage)
            && let Some(stubs) = loading.next_damaged_batch(1 + self.extra_blocks)
        {
            let listed = stubs.len();
            self.extra_blocks = (self.extra_blocks * 2 + 1).min(MAX_BLOCKS_PER_REQUEST - 1);
            let mut left = self.repair(store, &loading, stubs, peers);
            self.try_own_disk(store, &loading, &mut left, now)?;
            if left.len() < listed {
                return Ok(true);
            }
            self.failed_at = Some(now);
            if let Some(error) = self.last_error.take().filter(|_| now >= self.next_warning) {
                self.next_warning = now + WARNING_INTERVAL;
                tracing::warn!(%error, "no peer has repaired the lost values yet");
            }
        }
        let _io = Io::Loading.enter();
        let damaged = loading.damaged_blocks();
        if let Some(stubs) = loading.load_next()? {
            self.is_gathering_damage =
                (damaged + 1..=self.extra_blocks).contains(&loading.damaged_blocks());
            store.settle(&stubs);
            self.can_wait = true;
            return Ok(true);
        }
        if loading.next_damaged().is_none() {
            self.report_damage(store, &loading);
            values.end(&loading);
            if loading.damage().is_some() && !values.is_loading() {
                drop_history_without_values(store)?;
            }
            tracing::info!("loaded every value");
        }
        Ok(false)
    }

    /// Whether nothing waited for the last step, so that the next may give way to other work.
    pub fn can_wait(&self) -> bool {
        self.can_wait
    }

    fn report_damage(&mut self, store: &Store, loading: &Loading) {
        let Some(damage) = loading.damage() else {
            return;
        };
        store.checkpoint.set_damaged(true);
        if !std::mem::replace(&mut self.has_reported, true) {
            self.replay_ends = store.log.last().index;
            tracing::error!(
                damage,
                "the disk has lost data: asking any peers for those values"
            );
        }
    }

    /// For what no peer has supplied. A node that has none must then do without it, or stop.
    fn try_own_disk(
        &mut self,
        store: &Store,
        loading: &Loading,
        stubs: &mut Vec<Record>,
        now: Duration,
    ) -> Result<(), Fatal> {
        let may_pass = loading.has_failed_to_read()
            && store.history.values().read_again(stubs)?
            && (self.patience).endures(now, store.tuning.history.read_patience());
        let is_lost = !may_pass && store.identity().is_alone();
        // Looked at first, since replay may yet delete a key.
        let has_replayed = store.applied() >= self.replay_ends;
        store.finish_with(loading, stubs, |_| is_lost);
        let awaited = store.apply.awaited_value();
        let is_needed = |stub: &Record| has_replayed || awaited.as_ref() == Some(stub);
        match is_lost && stubs.iter().any(is_needed) {
            true => Err(Fatal::NoPeerToRepair(loading.damage().unwrap_or_default())),
            false => Ok(()),
        }
    }

    /// Asks one peer after another for damaged blocks' values. Returns the stubs that are left.
    fn repair(
        &mut self,
        store: &Store,
        loading: &Loading,
        mut stubs: Vec<Record>,
        peers: &dyn Peers,
    ) -> Vec<Record> {
        store.finish_with(loading, &mut stubs, |_| false);
        if stubs.is_empty() {
            return stubs;
        }
        let others = store
            .other_voters()
            .into_iter()
            .map(|peer| peers.open(peer));
        let mut compacted = BTreeSet::new();
        let is_among = |keys: &BTreeSet<Bytes>, stub: &Record| keys.contains(stub.key());
        for call in self.call.take().map(Ok).into_iter().chain(others) {
            let asked =
                call.map(|mut call| (fetch(store, loading.revision, &stubs, &mut *call), call));
            let (offer, call) = match asked {
                Ok((Ok(offer), call)) => (offer, call),
                Ok((Err(error), _)) | Err(error) => {
                    tracing::debug!(%error, "a peer did not repair values");
                    (self.last_error, self.extra_blocks) = (Some(error), 0);
                    continue;
                }
            };
            let wanted = stubs.len();
            Record::fill_all(&stubs, offer.records.iter().map(Vec::as_slice));
            compacted.extend(offer.compacted);
            store.finish_with(loading, &mut stubs, |stub| is_among(&compacted, stub));
            let has_more = offer.records.iter().map(Vec::len).sum::<usize>() >= BYTES_PER_ANSWER;
            if stubs.is_empty() || (has_more && stubs.len() < wanted) {
                self.call = Some(call);
                break;
            }
        }
        let awaited = store.apply.awaited_value();
        if awaited.is_some_and(|stub| stubs.contains(&stub) && is_among(&compacted, &stub)) {
            store.apply.request_snapshot();
        }
        stubs
    }
}

/// Watches would wait for ever at a change whose previous value was forgotten.
fn drop_history_without_values(store: &Store) -> Result<(), StorageError> {
    let history = &store.history;
    let Some(last) = history.newest_without_previous() else {
        return Ok(());
    };
    if store.identity().is_alone() {
        tracing::error!(%last, "a value that this revision replaced is lost, so it counts as compacted, with all before it");
        history.give_up(last);
        return Ok(());
    }
    // As a gap, it is fetched from peers or found to be compacted.
    match history.seal_at(Pace::Steady, history.head()) {
        Ok(()) | Err(StorageError::Full(_)) => history.forget_recent(),
        Err(error) => return Err(error),
    }
    Ok(())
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

    /// Takes out the stubs that are filled, and those that are not live and that `is_gone`.
    fn finish_with(
        &self,
        loading: &Loading,
        stubs: &mut Vec<Record>,
        is_gone: impl Fn(&Record) -> bool,
    ) {
        let is_over =
            |stub: &mut Record| !stub.is_cold() || (is_gone(stub) && !self.state().is_live(stub));
        let done: Vec<_> = stubs.extract_if(.., is_over).collect();
        self.settle(&done);
        done.iter().for_each(|stub| loading.forget(stub));
    }

    /// Whether some values cannot be read until they have been repaired.
    pub fn has_damaged_values(&self) -> bool {
        let loading = self.history.values().loading();
        loading.is_some_and(|loading| loading.awaits_repair())
    }

    fn settle(&self, stubs: &[Record]) {
        for stubs in stubs.chunks(SETTLED_AT_ONCE) {
            let mut state = self.apply.state.write();
            state.settle(stubs);
            parking_lot::RwLockWriteGuard::unlock_fair(state);
        }
    }

    /// Answers even while this node is loading, and has damage of its own.
    pub(crate) fn offer_values(&self, wanted: WantedValues) -> Result<Bytes, String> {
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
