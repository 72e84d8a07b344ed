//! Counts the records that a reply keeps alive and the store does not: those of an old revision as
//! they are read, and those that writes replace while its client is still reading.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
    time::{Duration, Instant},
};

use tidewater_flow::memory::{Claim, Owed, Use};
use tidewater_state::{Body, Past, Record, Reply, Undone};
use tidewater_storage::History;
use tidewater_wire::{Code, KeyRange, Revision, Status, errors};

use super::Call;
use crate::resources::read_workers::Length;

/// A reply that has left by then is never looked at.
pub(super) const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// For how long one that found no room counts as waiting, so that stopped readers make way.
const WANTING_ROOM: Duration = Duration::from_secs(2);

const OUTGROWN: Status = Status::constant(
    Code::Unavailable,
    "tidewater: the keys changed while the reply was being read, and this node has no memory to keep the old values; read again, or in pages",
);

pub(super) struct Unshared {
    claim: Claim,
    _owed: Owed,
}

/// History, for one reply.
struct Claiming {
    history: Arc<History>,
    claim: RefCell<Claim>,
    /// What its client has claimed for other replies.
    beside: usize,
    was_refused: Cell<bool>,
}

impl Past for Claiming {
    fn undo(
        &self,
        range: &KeyRange,
        after: Revision,
        through: Revision,
        max_keys: usize,
    ) -> Result<Undone, Status> {
        self.history.undo(range, after, through, max_keys)
    }

    fn growth(&self, range: &KeyRange, after: Revision, through: Revision) -> Result<i64, Status> {
        self.history.growth(range, after, through)
    }

    fn keep(&self, more: isize) -> Result<(), Status> {
        let claim = &mut *self.claim.borrow_mut();
        let bytes = claim.bytes().saturating_add_signed(more);
        let has_room = more == 0 || claim.try_resize(bytes, self.beside);
        self.was_refused.set(!has_room);
        has_room.then_some(()).ok_or(errors::REFUSED)
    }

    fn load(&self, stubs: &[Record]) -> Result<(), Status> {
        self.history.load(stubs)
    }
}

impl Call {
    pub(super) async fn finish_on_worker(&self, reply: Reply) -> Result<Body, Status> {
        let past = Claiming {
            history: Arc::clone(self.backend().history()),
            claim: RefCell::new(self.take_claim()),
            beside: self.connection.memory.owed(Use::Replies),
            was_refused: Cell::new(false),
        };
        let job = move || {
            // Freed here, so that the next job finds the room.
            let body = reply
                .into_body(&past)
                .map_err(|it| (it, past.was_refused.get()))?;
            Ok((body, past.claim.into_inner()))
        };
        match self.server().workers.run(Length::Short, job).await? {
            Ok((body, claim)) => {
                self.keep_claim(claim);
                Ok(body)
            }
            Err((status, was_refused)) => {
                if was_refused {
                    self.want_room();
                }
                Err(status)
            }
        }
    }

    /// Call the result often, with all that is left to send.
    pub fn reviewer(&self) -> impl FnMut(&[&Body]) -> Result<(), Status> {
        let mut reviewed = None;
        move |bodies| {
            if reviewed.get_or_insert_with(Instant::now).elapsed() < REVIEW_INTERVAL {
                return Ok(());
            }
            let Some(state) = self.backend().try_state() else {
                return Ok(());
            };
            let bytes = bodies.iter().map(|body| body.unshared_bytes(&state)).sum();
            drop(state);
            reviewed = Some(Instant::now());
            let mut claim = self.take_claim();
            if !claim.try_resize(bytes, self.connection.memory.owed(Use::Replies)) {
                self.want_room();
                return Err(OUTGROWN);
            }
            self.keep_claim(claim);
            Ok(())
        }
    }

    /// The reply has been sent, or never will be.
    pub fn end_claim(&self) {
        self.unshared.take();
    }

    fn take_claim(&self) -> Claim {
        let new = || Claim::new(&self.server().memory, Use::Replies);
        self.unshared.take().map_or_else(new, |it| it.claim)
    }

    fn keep_claim(&self, claim: Claim) {
        if claim.bytes() > 0 {
            let _owed = self.connection.memory.owe(Use::Replies, claim.bytes());
            self.unshared.set(Some(Box::new(Unshared { claim, _owed })));
        }
    }

    fn want_room(&self) {
        let waiting = self.connection.memory.wait(Use::Replies);
        tokio::task::spawn_local(async move {
            tokio::time::sleep(WANTING_ROOM).await;
            drop(waiting);
        });
    }
}
