//! Records in the folders what the next start, or a backup from them, must know about the log.
//!
//! | Fact | Is recorded |
//! |---|---|
//! | A new, copied or rolled-back log has caught up | Before the node answers a client, since whoever sees it ready may stop it |
//! | The node's [`Whereabouts`] | Once it could serve there. A node at new URLs, or a replica on a new or copied log, answers no client before |
//! | How far the log reaches | Now and then, and exactly at a clean stop |
//! | The [`Archives`] | When one comes or goes, or has gained a sixteenth of the log that is always kept |
//! | The log has grown, by a new file for the same note, so that a copy of the old one shows | At each step |
//! | How far it has grown, by a file's name, if there is no room for that | At each step |
//! | A data folder that was found empty is the real one | Once enough has been written beside it |

use tidewater_storage::StorageError;
use tidewater_wire::LogIndex;

use crate::{
    Fatal, NodeConfig,
    machine::{
        disk::{archives::Archives, log_reach::LogReach, whereabouts::Whereabouts},
        store::Store,
    },
};

/// A data folder that so many bytes of log have been written beside is taken for the real one.
const MOST_HELD_BYTES: u64 = 2 << 30;

/// The job that records those facts. It must never wait for a peer: the note of the log's reach
/// matters most while one is silent.
#[derive(Default)]
pub struct Notary {
    /// Whether each step notes the log's reach. Without `--wal-dir` the log is seldom on a disk of its
    /// own, and a note at each checkpoint is enough.
    is_eager: bool,
    noted: LogReach,
    checkpointed: LogIndex,
    /// How far the log reached when the note last got a new file.
    renewed_at: LogReach,
    /// The same, for the mark that stands in for the note on a full disk.
    marked_at: LogReach,
    /// As they are on disk, once that has been read.
    archives: Option<Archives>,
}

impl Notary {
    pub fn new(has_wal_dir: bool) -> Self {
        Self {
            is_eager: has_wal_dir,
            ..Self::default()
        }
    }

    /// Call at each [`Effect::Status`](crate::machine::Effect::Status), and about twice a second.
    /// Returns whether the [`Driver`](crate::machine::Driver) was waiting for this, and needs a round.
    pub fn step(&mut self, store: &Store) -> Result<bool, Fatal> {
        let status = store.view.status();
        let has_caught_up = store.log_facts.is_marked_as_behind()
            && status.is_some_and(|status| status.serving && !status.recovering);
        let recorded = match self.record(store) {
            Err(StorageError::Full(_)) => self.mark_reach(store),
            recorded => recorded,
        };
        match recorded {
            // The next step tries again. The node must serve meanwhile, since deletions make room.
            Err(StorageError::Full(_)) => {}
            recorded => recorded?,
        }
        if has_caught_up {
            store.log_facts.set_marked_as_behind(false);
        }
        Ok(has_caught_up)
    }

    /// Call at a clean stop, after the log's last sync.
    pub fn close(&mut self, store: &Store) -> Result<(), Fatal> {
        self.is_eager = true;
        self.step(store)?;
        if self.noted == store.log_facts.reach() {
            store.disks.mark_log_closed()?;
        }
        Ok(())
    }

    fn record(&mut self, store: &Store) -> Result<(), StorageError> {
        let status = store.view.status();
        if status.is_some_and(|status| !status.recovering) {
            // The reach comes first, since a copy's note of its log may be from later than the log.
            self.note_reach(store)?;
            adopt_copy(store)?;
            if store.log_facts.may_be_old() {
                store.history.remove_what_was_cut()?;
                store.log_facts.set_may_be_old(false);
            }
        }
        let is_current = status.is_some_and(|status| status.serving);
        store.save_identity(|identity| {
            identity.incomplete &= !is_current;
            identity.may_be_incomplete &= !is_current;
        })?;
        save_whereabouts(store)?;
        end_hold_on_log(store)?;
        self.note_archives(store)?;
        self.renew_note(store)
    }

    /// It does not move the note on: a copy of a running node could then have a note from after its log.
    fn renew_note(&mut self, store: &Store) -> Result<(), StorageError> {
        let reach = store.log_facts.reach();
        if is_sound(store) && !self.is_eager && reach != self.renewed_at {
            self.noted.save(&store.disks.data, store.id)?;
            self.renewed_at = reach;
        }
        Ok(())
    }

    /// The log goes on in room that it already has, so a copy from a full disk grows old too.
    fn mark_reach(&mut self, store: &Store) -> Result<(), StorageError> {
        let reach = store.log_facts.reach();
        let is_news = reach != self.renewed_at && reach != self.marked_at;
        // What shows a copy stays until the copy has been adopted.
        if is_news && is_sound(store) && !store.log_facts.may_be_old() {
            reach.mark(&store.disks.data, store.id)?;
            self.marked_at = reach;
        }
        Ok(())
    }

    fn note_archives(&mut self, store: &Store) -> Result<(), StorageError> {
        let saved = (self.archives).get_or_insert_with(|| Archives::load(&store.disks.data));
        let current = store.log_holds.archives();
        let lacks = |index: &u64| store.log.bytes_after(LogIndex(*index));
        let has_gained = |(then, now)| {
            then != now && lacks(then).saturating_sub(lacks(now)) >= store.tuning.log_bytes / 16
        };
        if saved.places != current.places
            || saved.reached.keys().ne(current.reached.keys())
            || (saved.reached.values().zip(current.reached.values())).any(has_gained)
        {
            current.save(&store.disks.data)?;
            *saved = current;
        }
        Ok(())
    }

    fn note_reach(&mut self, store: &Store) -> Result<(), StorageError> {
        let (reach, checkpointed) = (store.log_facts.reach(), store.checkpoint.index());
        let is_due =
            self.is_eager || self.noted == LogReach::default() || checkpointed != self.checkpointed;
        if is_due && reach != self.noted {
            reach.save(&store.disks.data, store.id)?;
            (self.noted, self.renewed_at, self.checkpointed) = (reach, reach, checkpointed);
        }
        Ok(())
    }
}

fn is_sound(store: &Store) -> bool {
    store.view.status().is_some_and(|status| !status.recovering)
}

/// A copied log that has caught up is as good as its original.
fn adopt_copy(store: &Store) -> Result<(), StorageError> {
    if let Some(stamp) = store.log_facts.stamp_once_sound() {
        stamp.save(&store.disks.log)?;
        store.log_facts.set_stamp_once_sound(None);
    }
    Ok(())
}

/// Call before consensus starts. Leaves the node's whereabouts for the notary to save, if they are new.
pub(super) fn compare_whereabouts(store: &Store, config: &NodeConfig) {
    let saved = Whereabouts::load(&store.disks.data);
    let current = Whereabouts::of(store.id, config);
    let has_moved = match saved.incarnation == current.incarnation {
        true => saved.peer_urls != current.peer_urls,
        false => store.identity().replica,
    };
    if has_moved {
        store.log_facts.set_marked_as_behind(true);
    }
    (store.log_facts).set_new_whereabouts((saved != current).then_some(current));
}

fn save_whereabouts(store: &Store) -> Result<(), StorageError> {
    if store.view.has_been_current()
        && let Some(whereabouts) = store.log_facts.new_whereabouts()
    {
        whereabouts.save(&store.disks.data)?;
        store.log_facts.set_new_whereabouts(None);
    }
    Ok(())
}

fn end_hold_on_log(store: &Store) -> Result<(), StorageError> {
    let held = store.log.bytes_after(store.log.base().index);
    if store.log_holds.is_whole_log_held()
        && held > MOST_HELD_BYTES.min(store.disks.log.available_bytes()?)
    {
        store.save_identity(|identity| identity.provisional = false)?;
        store.log_holds.hold_whole_log(false);
    }
    Ok(())
}
