//! Spans of revisions in which a watch had nothing to report, so that it can resume behind compaction.
//!
//! A stock client resumes after the last revision that it was told of, and a notice that moved that
//! place would reach its program as an empty response. So its node logs how far the watch has been
//! quiet instead, and any node can then go on from there.
//!
//! ```text
//!   the client's place     compacted    the span's end     now
//!   10 ───────────────────────│─────────────── 900 ──────── 1000
//!      nothing to report: (10, 900]               from history
//! ```
//!
//! Each span is a fact about this history, so losing one costs a "compacted" and never an event.

use imbl::OrdMap;
use prost::Message;
use tidewater_wire::Revision;

use crate::State;

/// At 35 bytes each in a checkpoint, that is 2.2 MiB. A watch that finds no room gets a notice.
const MAX_SPANS: usize = 65_536;

/// Stands for a range and the kinds of change in it that are watched. Nobody must be able to find two
/// of those with the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WatchedId(pub u128);

/// No change that is watched has a revision in `(after, through]`.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct QuietSpan {
    #[prost(fixed64, tag = "1")]
    watched_high: u64,
    #[prost(fixed64, tag = "2")]
    watched_low: u64,
    #[prost(int64, tag = "3")]
    after: i64,
    #[prost(int64, tag = "4")]
    through: i64,
}

impl QuietSpan {
    pub fn new(watched: WatchedId, after: Revision, through: Revision) -> Self {
        Self {
            watched_high: (watched.0 >> u64::BITS) as u64,
            watched_low: watched.0 as u64,
            after: after.0,
            through: through.0,
        }
    }

    fn watched(&self) -> WatchedId {
        WatchedId(u128::from(self.watched_high) << u64::BITS | u128::from(self.watched_low))
    }
}

/// What [`Op::NoteQuiet`](crate::Op::NoteQuiet) carries.
#[derive(Clone, PartialEq, Message)]
pub struct QuietSpanList {
    #[prost(message, repeated, tag = "1")]
    pub spans: Vec<QuietSpan>,
}

/// The end of each span, by its id and its start. Those of one id do not touch. A clone is cheap.
#[derive(Clone, Default)]
pub struct QuietSpans(OrdMap<(WatchedId, Revision), Revision>);

impl QuietSpans {
    /// How far `watched` is known to have been quiet after `place`. That is at least `place`.
    pub fn quiet_through(&self, watched: WatchedId, place: Revision) -> Revision {
        (self.last_from(watched, place)).map_or(place, |(_, through)| through.max(place))
    }

    /// The last span that starts no later than `revision`.
    fn last_from(&self, watched: WatchedId, revision: Revision) -> Option<(Revision, Revision)> {
        let (&(id, after), &through) = self.0.get_prev(&(watched, revision))?;
        (id == watched).then_some((after, through))
    }

    fn add(&mut self, span: &QuietSpan) {
        let watched = span.watched();
        let (mut after, mut through) = (Revision(span.after), Revision(span.through));
        while let Some((start, end)) = self.last_from(watched, through)
            && end >= after
        {
            self.0.remove(&(watched, start));
            (after, through) = (after.min(start), through.max(end));
        }
        if self.0.len() < MAX_SPANS {
            self.0.insert((watched, after), through);
        }
    }

    /// Drops the spans from whose end a watch could no longer go on.
    pub(crate) fn compact(&mut self, oldest: Revision) {
        let useless = (self.0.iter()).filter(|(_, through)| through.next() < oldest);
        for key in Vec::from_iter(useless.map(|(key, _)| *key)) {
            self.0.remove(&key);
        }
    }

    pub fn save(&self) -> Vec<QuietSpan> {
        let all = self.0.iter();
        Vec::from_iter(all.map(|(&(id, after), &through)| QuietSpan::new(id, after, through)))
    }

    /// Whether neither has changed since one was cloned from the other.
    pub fn is_clone_of(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0) || (self.0.is_empty() && other.0.is_empty())
    }

    pub fn load(saved: &[QuietSpan]) -> Self {
        let mut spans = Self::default();
        saved.iter().for_each(|span| spans.add(span));
        spans
    }
}

impl State {
    pub fn quiet_spans(&self) -> &QuietSpans {
        &self.quiet_spans
    }

    /// A client whose place is among skipped revisions has seen another history, so no span crosses them.
    pub(crate) fn note_quiet(&mut self, list: &QuietSpanList) {
        for span in &list.spans {
            if (self.skipped.end.0..span.through).contains(&span.after)
                && span.through <= self.revision.0
            {
                self.quiet_spans.add(span);
            }
        }
        self.effort.keys += list.spans.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Builder, Chunk};

    fn note(state: &mut State, spans: impl IntoIterator<Item = (u128, i64, i64)>) {
        let span = |(id, from, to)| QuietSpan::new(WatchedId(id), Revision(from), Revision(to));
        let spans = spans.into_iter().map(span).collect();
        state.note_quiet(&QuietSpanList { spans });
    }

    fn through(state: &State, id: u128, place: i64) -> i64 {
        (state.quiet_spans)
            .quiet_through(WatchedId(id), Revision(place))
            .0
    }

    fn state_at(revision: i64) -> State {
        State {
            revision: Revision(revision),
            ..State::default()
        }
    }

    #[test]
    fn spans_join_only_if_no_revision_lies_between_them() {
        let mut state = state_at(100);
        note(
            &mut state,
            [(1, 10, 20), (1, 21, 30), (1, 30, 40), (3, 5, 90)],
        );
        let ends = [9, 10, 20, 21, 35, 41].map(|place| through(&state, 1, place));
        assert_eq!(ends, [9, 20, 20, 40, 40, 41]);
        assert_eq!(through(&state, 2, 25), 25);
        note(&mut state, [(1, 15, 22)]);
        assert_eq!(through(&state, 1, 10), 40);
    }

    #[test]
    fn a_span_outlives_a_checkpoint_and_each_compaction_up_to_its_end() {
        let mut state = state_at(100);
        note(&mut state, [(u128::MAX - 1, 10, 20), (2, 10, 19)]);
        state.quiet_spans.compact(Revision(21));
        let chunks = state.into_chunks().map(|it| Chunk::decode(&it).unwrap());
        let state = State::from_chunks(chunks).unwrap();
        assert_eq!(
            [u128::MAX - 1, 2].map(|id| through(&state, id, 10)),
            [20, 10]
        );
    }

    #[test]
    fn no_span_reaches_into_skipped_or_future_revisions() {
        let mut state = state_at(100);
        state.skipped = Revision(20)..Revision(50);
        note(&mut state, [(1, 10, 60), (2, 50, 101), (3, 50, 100)]);
        assert_eq!(through(&state, 1, 30), 30);
        assert_eq!([2, 3].map(|id| through(&state, id, 50)), [50, 100]);
    }

    #[test]
    fn a_takeover_keeps_the_spans_of_the_revisions_that_it_keeps() {
        let mut committed = state_at(50);
        note(&mut committed, [(1, 10, 40)]);
        let mut logged = State {
            revision: Revision(100),
            ..committed.clone()
        };
        note(&mut logged, [(1, 10, 90)]);
        let mut builder = Builder::from(logged);
        builder.rewind_keys(&committed);
        builder.skip_to(Revision(1000));
        assert_eq!(through(&builder.finish(), 1, 10), 40);
    }

    #[test]
    fn a_full_table_takes_no_new_span_but_lengthens_those_that_it_has() {
        let mut state = state_at(100);
        note(&mut state, (0..=MAX_SPANS as u128).map(|id| (id, 10, 20)));
        note(&mut state, [(0, 10, 30)]);
        assert_eq!(
            [0, MAX_SPANS as u128].map(|id| through(&state, id, 10)),
            [30, 10]
        );
    }
}
