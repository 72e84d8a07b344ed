//! The connections whose events are being held back, oldest first.
//!
//! The unit is the connection, not the stream, because a client may open a stream for each watch
//! and one write can serve them all.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    rc::Rc,
    time::{Duration, Instant},
};

use tokio::sync::Notify;

/// A proxy's connection may have thousands of streams, which must not all run in one pass.
const STREAMS_PER_RELEASE: usize = 32;
/// A connection with no more than this is likely a monitor or a controller, not one of a fleet.
const FEW_WATCHES: usize = 4;

/// What a hub keeps for each stream.
pub(super) struct Reader {
    pub due: Rc<Notify>,
    pub outbox: Rc<Outbox>,
}

/// One connection's streams that are owed events.
#[derive(Default)]
pub(super) struct Outbox {
    streams: RefCell<VecDeque<Rc<Notify>>>,
    /// When it joined its [`Line`], unless it is empty.
    since: Cell<Option<Instant>>,
    has_few_watches: Cell<bool>,
}

impl Outbox {
    pub fn note_watches(&self, count: usize) {
        self.has_few_watches.set(count <= FEW_WATCHES);
    }

    /// Lets events go with a write that is about to be made anyway. Those held for `overdue` stay:
    /// the shard is then short of time, and the write should not wait for them.
    pub fn release_early(&self, overdue: Duration) {
        if self
            .since
            .get()
            .is_some_and(|since| since.elapsed() < overdue)
        {
            self.release();
        }
    }

    fn release(&self) {
        let mut streams = self.streams.borrow_mut();
        let count = streams.len().min(STREAMS_PER_RELEASE);
        streams.drain(..count).for_each(|due| due.notify_one());
        if streams.is_empty() {
            self.since.set(None);
        }
    }
}

/// A shard's connections that are owed events.
#[derive(Default)]
pub(super) struct Lines {
    pub all: Line,
    /// Those with few watches stand here too, and leave by whichever line is quicker.
    pub express: Line,
}

impl Lines {
    pub fn hold(&self, reader: &Reader, now: Instant) {
        let outbox = &reader.outbox;
        outbox
            .streams
            .borrow_mut()
            .push_back(Rc::clone(&reader.due));
        if outbox.since.get().is_none() {
            outbox.since.set(Some(now));
            self.all.push(now, outbox);
            if outbox.has_few_watches.get() {
                self.express.push(now, outbox);
            }
        }
    }
}

/// A connection that was released some other way keeps its old place until that reaches the front.
#[derive(Default)]
pub(super) struct Line {
    places: RefCell<VecDeque<(Instant, Rc<Outbox>)>>,
    filled: Notify,
}

impl Line {
    fn push(&self, since: Instant, outbox: &Rc<Outbox>) {
        let mut places = self.places.borrow_mut();
        if places.is_empty() {
            self.filled.notify_one();
        }
        places.push_back((since, Rc::clone(outbox)));
    }

    /// Waits until [`Line::oldest`] has an answer.
    pub async fn occupied(&self) -> Instant {
        loop {
            match self.oldest() {
                Some(since) => return since,
                None => self.filled.notified().await,
            }
        }
    }

    /// Since when the first connection has waited.
    pub fn oldest(&self) -> Option<Instant> {
        let mut line = self.places.borrow_mut();
        while line
            .pop_front_if(|(since, outbox)| outbox.since.get() != Some(*since))
            .is_some()
        {}
        line.front().map(|&(since, _)| since)
    }

    /// Wakes the streams of the connection that [`Line::oldest`] spoke of. If it has too many for
    /// one turn, the rest go to the back, so that it cannot keep the others waiting.
    pub fn release_oldest(&self) {
        let mut line = self.places.borrow_mut();
        let Some((since, outbox)) = line.pop_front() else {
            return;
        };
        outbox.release();
        if outbox.since.get().is_some() {
            line.push_back((since, outbox));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn readers(count: usize) -> Vec<Reader> {
        let outbox = Rc::new(Outbox::default());
        let reader = |_| Reader {
            due: Rc::default(),
            outbox: Rc::clone(&outbox),
        };
        (0..count).map(reader).collect()
    }

    fn woken(readers: &[Reader]) -> usize {
        let was_woken = |reader: &&Reader| reader.due.notified().now_or_never().is_some();
        readers.iter().filter(was_woken).count()
    }

    #[test]
    fn a_connections_streams_go_together_but_a_great_many_take_turns_with_others() {
        let (lines, now) = (Lines::default(), Instant::now());
        let (proxy, client) = (readers(STREAMS_PER_RELEASE + 5), readers(20));
        proxy
            .iter()
            .chain(&client)
            .for_each(|reader| lines.hold(reader, now));
        for expected in [(STREAMS_PER_RELEASE, 0), (0, 20), (5, 0)] {
            assert_eq!(lines.all.oldest(), Some(now));
            lines.all.release_oldest();
            assert_eq!((woken(&proxy), woken(&client)), expected);
        }
        assert_eq!(lines.all.oldest(), None);
    }

    #[test]
    fn a_connection_with_few_watches_need_not_wait_for_the_fleet() {
        let (lines, now) = (Lines::default(), Instant::now());
        let (instance, monitor) = (readers(1), readers(1));
        for (client, watches) in [(&instance, 20), (&monitor, 1)] {
            client[0].outbox.note_watches(watches);
            lines.hold(&client[0], now);
        }
        lines.express.release_oldest();
        assert_eq!((woken(&instance), woken(&monitor)), (0, 1));
        lines.all.release_oldest();
        assert_eq!((lines.all.oldest(), lines.express.oldest()), (None, None));
    }

    #[test]
    fn an_early_release_starts_the_wait_again() {
        let (lines, now, client) = (Lines::default(), Instant::now(), readers(1));
        lines.hold(&client[0], now);
        client[0].outbox.release_early(Duration::ZERO);
        assert_eq!(woken(&client), 0);
        client[0].outbox.release_early(Duration::MAX);
        assert_eq!(woken(&client), 1);
        let later = now + Duration::from_secs(1);
        lines.hold(&client[0], later);
        assert_eq!(lines.all.oldest(), Some(later));
    }
}
