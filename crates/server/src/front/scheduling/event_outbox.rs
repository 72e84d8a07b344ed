//! One connection's streams whose events are being held.
//!
//! The unit is the connection, not the stream, because a client may open a stream for each watch
//! and one write can serve them all.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Instant,
};

use tidewater_flow::{
    Ticket,
    deliveries::{Audience, Wait},
};
use tidewater_state::prefetch::prefetch;

use super::{Batch, Due, Scheduling};
use crate::front::scheduling;

/// A proxy's connection may have thousands of streams, which must not all run in one pass. Each so
/// many have a place in line of their own.
const STREAMS_PER_BATCH: usize = 32;

/// What a hub keeps for each stream.
pub(crate) struct Reader {
    pub due: Rc<Due>,
    pub outbox: Rc<Outbox>,
    pub purpose: Purpose,
}

/// What a stream of watches is for, which decides how long its events can wait.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// A call that waits for a lock, a turn or a leader.
    Waiting,
    Watching,
    /// Its client has asked that its events wait for a renewal's answer.
    WatchingPatiently,
}

#[derive(Default)]
pub(crate) struct Outbox {
    /// The latest batch, which is in line unless it is empty.
    batch: RefCell<Batch>,
    /// With what it waited for when it joined.
    place: Cell<Option<(Ticket, Wait)>>,
    pub watches: Cell<usize>,
    pub streams_of_renewals: Cell<usize>,
}

impl Reader {
    pub fn wake(&self) {
        self.due.notify.notify_one();
    }

    pub fn prefetch(&self) {
        prefetch(&*self.due);
        prefetch(&*self.outbox);
    }

    pub fn prefetch_batch(&self) {
        prefetch(&**self.outbox.batch.borrow());
    }

    /// Whether its events are being held for a renewal's answer, and so are not late.
    pub fn awaits_renewal(&self) -> bool {
        (self.due.held.get()).is_some_and(|(_, wait)| wait.is_for_renewal())
    }

    /// Wakes the stream when its connection's turn comes.
    pub fn hold(&self, scheduling: &Scheduling, is_urgent: bool, now: Instant) {
        let outbox = &self.outbox;
        let audience = Audience {
            watches: outbox.watches.get(),
            renews: outbox.streams_of_renewals.get() > 0,
            is_patient: self.purpose == Purpose::WatchingPatiently,
        };
        let is_urgent = is_urgent || self.purpose == Purpose::Waiting;
        let wait = scheduling.flow().deliveries.wait_for(audience, is_urgent);
        let (ticket, waits) = self.due.held.get().unwrap_or_else(|| {
            let mut batch = outbox.batch.borrow_mut();
            if batch.borrow().len() == STREAMS_PER_BATCH {
                *batch = Batch::default();
            }
            let place = outbox.place.get().filter(|_| !batch.borrow().is_empty());
            let place = place.unwrap_or_else(|| {
                let deliveries = &mut scheduling.to_join().deliveries;
                (deliveries.join(Rc::clone(&batch), wait, now), wait)
            });
            outbox.place.set(Some(place));
            batch.borrow_mut().push(Rc::clone(&self.due));
            place
        });
        if wait < waits {
            scheduling.to_join().deliveries.hurry(ticket, wait);
        }
        self.due.held.set(Some((ticket, wait.min(waits))));
    }
}

impl Outbox {
    /// Lets events go with a write that is about to be made anyway.
    pub fn release_early(&self, scheduling: &Scheduling) {
        let ride = |(ticket, _)| scheduling.flow().deliveries.ride(ticket);
        if let Some(batch) = self.place.get().and_then(ride) {
            scheduling::release(&batch);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;
    use tidewater_flow::{Tuning, Turn, starts::Waiting};

    use super::*;

    const HOLD: Duration = Tuning::DEFAULT.usual_hold;

    /// A shard with the usual hold, and the time.
    fn holding() -> (Scheduling, Instant) {
        let scheduling = Scheduling::new();
        let mut flow = scheduling.flow();
        let now = flow.tick_due();
        for _ in 0..Tuning::DEFAULT.usual_window {
            let place = flow.starts.place([127, 0, 0, 1].into(), now);
            flow.starts.join(place, Waiting::New, Rc::default());
            flow.pass(now, &mut Vec::new());
        }
        let none = Duration::ZERO;
        flow.tick(now, none, none, none, |_| true);
        assert_eq!(flow.gauges(now).brief_hold, HOLD);
        drop(flow);
        (scheduling, now)
    }

    fn readers(count: usize) -> Vec<Reader> {
        let outbox = Rc::new(Outbox::default());
        outbox.watches.set(20 * count);
        let reader = |_| Reader {
            due: Rc::default(),
            outbox: Rc::clone(&outbox),
            purpose: Purpose::Watching,
        };
        (0..count).map(reader).collect()
    }

    /// Gives all the turns that are due, and returns how many streams they woke.
    fn serve(scheduling: &Scheduling, now: Instant) -> usize {
        let (mut turns, mut streams) = (Vec::new(), 0);
        while scheduling.flow().pass(now, &mut turns).is_none() {}
        for turn in turns {
            if let Turn::Deliver(batch) = turn {
                assert!(batch.borrow().len() <= STREAMS_PER_BATCH);
                streams += batch.borrow().len();
                scheduling::release(&batch);
            }
        }
        streams
    }

    fn woken(readers: &[Reader]) -> usize {
        let was_woken = |reader: &&Reader| reader.due.notify.notified().now_or_never().is_some();
        readers.iter().filter(was_woken).count()
    }

    #[test]
    fn a_thousand_streams_wait_one_hold_though_younger_connections_are_in_line() {
        let ((scheduling, start), proxy) = (holding(), readers(1000));
        proxy
            .iter()
            .for_each(|one| one.hold(&scheduling, false, start));
        for _ in 0..1000 {
            readers(1)[0].hold(&scheduling, false, start + HOLD / 2);
        }
        serve(&scheduling, start + HOLD);
        assert_eq!(woken(&proxy), 1000);
    }

    #[test]
    fn a_stream_is_held_once_however_many_of_its_watches_fire() {
        let ((scheduling, start), client) = (holding(), readers(1));
        (0..1000).for_each(|_| client[0].hold(&scheduling, false, start));
        assert_eq!(serve(&scheduling, start + HOLD), 1);
    }

    #[test]
    fn an_urgent_event_takes_its_connections_other_events_along() {
        let ((scheduling, start), mut client) = (holding(), readers(2));
        client[0].purpose = Purpose::WatchingPatiently;
        client[0].hold(&scheduling, false, start);
        client[1].hold(&scheduling, true, start + HOLD / 2);
        assert_eq!(serve(&scheduling, start + HOLD), 2);
    }

    #[test]
    fn events_that_leave_early_give_up_their_place() {
        let ((scheduling, start), client) = (holding(), readers(2));
        client
            .iter()
            .for_each(|one| one.hold(&scheduling, false, start));
        client[0].outbox.release_early(&scheduling);
        assert_eq!((woken(&client), serve(&scheduling, start + HOLD)), (2, 0));
        client[0].hold(&scheduling, false, start + HOLD);
        assert_eq!(serve(&scheduling, start + 2 * HOLD), 1);
    }
}
