//! A full node that applies the log late, and its end of the link.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use prost::Message;
use rand::RngExt;
use tidewater_feed::{
    Feeder, FeederTuning, Gathering, Need, Walks, changes,
    proto::{self, Answer, answer::Outcome, question::Ask},
};
use tidewater_state::{Proposal, State};
use tidewater_storage::{History, HistoryOptions, MemDisk};
use tidewater_wire::Revision;

use super::{
    Random,
    truth::{self, Truth},
};

/// Messages that the link holds before the source must wait.
const IN_FLIGHT: usize = 4;

pub struct Source {
    state: State,
    history: History,
    /// A link shares with those before it.
    walks: Arc<Walks>,
    applied: usize,
}

impl Source {
    pub fn new() -> Self {
        let options = HistoryOptions {
            segment_bytes: 16 << 10,
            recent_bytes: 8 << 10,
            chunk_changes: 4,
            vast_chunks: 4,
            compaction_grace: Duration::from_millis(100),
            ..HistoryOptions::default()
        };
        let history = History::open(MemDisk::new().disk(), options, Revision(1), Revision(-1));
        Self {
            state: State::default(),
            history: history.expect("an empty disk"),
            walks: Arc::default(),
            applied: 0,
        }
    }

    pub fn apply_some(&mut self, truth: &Truth, random: &mut Random, now: Duration) {
        for op in truth.log[self.applied..]
            .iter()
            .take(random.random_range(1..40))
        {
            self.history.append(truth::apply(&mut self.state, op));
            self.history.compact(self.state.oldest_start());
            self.applied += 1;
        }
        self.history.maintain(now).expect("the disk has no faults");
    }
}

pub struct Link {
    pub source: usize,
    pub up: VecDeque<proto::Question>,
    pub down: VecDeque<proto::Down>,
    feeder: Feeder,
    /// How much of the log the source must apply before it feeds.
    confirmed_at: usize,
    /// Likewise for each of these.
    waiting: VecDeque<(usize, u64, Option<Ask>)>,
}

impl Link {
    pub fn open(
        random: &mut Random,
        sources: &[Source],
        hello: &proto::Hello,
        truth: &Truth,
    ) -> Self {
        let tuning = FeederTuning {
            step_bytes: random.random_range(200..4000),
            most_behind: 100,
            longest_revision_bytes: 12 << 10,
        };
        let source = random.random_range(0..sources.len());
        Self {
            source,
            up: VecDeque::new(),
            down: VecDeque::new(),
            feeder: Feeder::new(tuning, Arc::clone(&sources[source].walks), hello),
            confirmed_at: truth.log.len(),
            waiting: VecDeque::new(),
        }
    }

    pub fn take_questions(&mut self, truth: &mut Truth) {
        let mut gatherings = Vec::new();
        for question in self.up.drain(..) {
            let proto::Question { id, ask, .. } =
                Message::decode(&question.encode_to_vec()[..]).expect("it was just encoded");
            match ask.expect("it asks something") {
                Ask::Raise(raise) => self.feeder.raise(id, raise),
                Ask::Lower(cover) => self.feeder.lower(id, cover),
                Ask::Propose(propose) => {
                    let bytes = propose.proposal.len();
                    let proposal = Proposal::decode(propose.proposal).expect("a proposal");
                    Gathering::of(id, proposal, bytes, Duration::ZERO).add_to(&mut gatherings);
                }
                ask => self.waiting.push_back((truth.log.len(), id, Some(ask))),
            }
        }
        for Gathering {
            proposal, parts, ..
        } in gatherings
        {
            (proposal.commands.into_iter()).for_each(|command| truth.commit(command.op));
            (self.waiting).extend(parts.iter().map(|part| (truth.log.len(), part.id, None)));
        }
    }

    pub fn feed(&mut self, source: &Source, random: &mut Random, now: Duration) {
        if source.applied < self.confirmed_at || self.down.len() >= IN_FLIGHT {
            return;
        }
        while let Some((_, id, ask)) = self.waiting.pop_front_if(|(at, ..)| *at <= source.applied) {
            let outcome = match ask {
                Some(Ask::Page(query)) => source.history.read(&query.into()).map(|page| {
                    Outcome::Page(proto::Page {
                        changes: changes::encode(&page.changes).into(),
                        through: page.through.0,
                    })
                }),
                _ => Ok(Outcome::Done(true)),
            };
            self.feeder
                .answer(Answer::new(id, outcome.map_err(Into::into)), Revision(0));
        }
        let bearings = Arc::new(source.state.bearings());
        let has_state = match self.feeder.need(&bearings, now) {
            Need::No => false,
            Need::IfFree => random.random(),
            Need::Yes => true,
        };
        let look = (self.feeder).look(bearings, has_state.then_some(&source.state), now);
        let step = self.feeder.step(look, &source.history);
        let down = proto::Down {
            update: Some(step.update),
            answers: step.answers,
            ..Default::default()
        };
        (self.down)
            .push_back(Message::decode(&down.encode_to_vec()[..]).expect("it was just encoded"));
    }
}

#[cfg(test)]
mod tests {
    use tidewater_state::{Op, coverage::Level};
    use tidewater_wire::{KeyRange, pb};

    use super::*;

    #[test]
    fn an_edge_that_is_behind_historys_memory_uses_anothers_walk() {
        // It may read no page of history.
        let tuning = FeederTuning {
            most_behind: 0,
            ..FeederTuning::DEFAULT
        };
        let covered = [KeyRange::prefix("a".into()), KeyRange::Key("b".into())];
        let hello = proto::Hello {
            revision: 1,
            covers: Vec::from(covered.map(|it| proto::Cover::new(&it, Level::Changes))),
            ..Default::default()
        };
        let mut source = Source::new();
        let [mut prompt, mut late] =
            [(); 2].map(|()| Feeder::new(tuning, Arc::clone(&source.walks), &hello));
        let feed = |feeder: &mut Feeder, source: &Source| {
            let look = feeder.look(Arc::default(), Some(&source.state), Duration::ZERO);
            let update = feeder.step(look, &source.history).update;
            [update.changes, update.key_changes].map(|it| changes::decode(&it).unwrap())
        };
        let mut owed = [Vec::new(), Vec::new()];
        for key in ["a", "b", "c"].into_iter().cycle().take(300) {
            let put = Op::Put(pb::PutRequest {
                key: key.into(),
                value: vec![b'v'; 100].into(),
                ..Default::default()
            });
            source.history.append(truth::apply(&mut source.state, &put));
            std::iter::zip(&mut owed, feed(&mut prompt, &source))
                .for_each(|(all, new)| all.extend(new));
            source.history.maintain(Duration::ZERO).unwrap();
        }
        assert_eq!(source.history.feed(Revision(1), 1, |_, _| ()), None);
        assert_eq!(owed.each_ref().map(Vec::len), [100, 100]);
        assert_eq!(feed(&mut late, &source), owed);
    }

    #[test]
    fn an_update_is_bounded_however_much_is_in_memory() {
        let tuning = FeederTuning {
            step_bytes: 1000,
            most_behind: 100,
            longest_revision_bytes: 12 << 10,
        };
        let hello = proto::Hello {
            revision: 1,
            covers: vec![proto::Cover::new(
                &KeyRange::From("a".into()),
                Level::Changes,
            )],
            ..Default::default()
        };
        let (mut source, mut feeder) = (Source::new(), Feeder::new(tuning, Arc::default(), &hello));
        let puts = ["a", "b", "c"].map(|key| {
            Op::Put(pb::PutRequest {
                key: key.into(),
                value: vec![b'v'; 10 << 10].into(),
                ..Default::default()
            })
        });
        let delete = Op::DeleteRange(pb::DeleteRangeRequest {
            key: "a".into(),
            range_end: "z".into(),
            ..Default::default()
        });
        for op in puts.iter().chain([&delete]) {
            source.history.append(truth::apply(&mut source.state, op));
        }
        for revision in 2..=5 {
            let look = feeder.look(Arc::default(), Some(&source.state), Duration::ZERO);
            let update = feeder.step(look, &source.history).update;
            assert!(update.changes.len() <= tuning.longest_revision_bytes);
            assert_eq!(
                (update.revision, update.is_reset),
                (revision, revision == 5)
            );
        }
    }
}
