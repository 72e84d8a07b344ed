//! Keeping the [`SurveyState`](crate::SurveyState) up to date: the peers' runs, this node's own, and
//! whether the membership has settled.
//!
//! Answers and votes carry all the runs that their sender knows. Every majority includes a node that
//! answered a clone's survey, so a candidate hears of the clone before it can win with the
//! original's vote.

use rand::RngExt;
use tidewater_wire::{LogIndex, NodeId, Term};

use super::Core;
use super::recovery::Recovery;
use crate::gate::notes_are_proof;
use crate::proto::{Body, Runs};
use crate::raft::State;
use crate::{Event, LogDoubt, RestartNote, RunId};

/// A leader's wait for the membership to settle.
#[derive(Clone, Copy)]
pub struct Settling {
    term: Term,
    version: u64,
    /// The end of the leader's log when it knew that this version had committed.
    last: LogIndex,
}

impl Core {
    /// What a later process on this machine needs to continue this run. After each
    /// [`poll`](Self::poll), store it before acting on any output: those may acknowledge the writes
    /// that it counts. It is `None` until the log has caught up, or has met an earlier note.
    pub fn restart_note(&self) -> Option<RestartNote> {
        let run = self.survey_state.own_run;
        // A process that meets the note keeps its vote, so the one that the survey took must be on disk.
        let is_met = self.role.recovery().is_none_or(Recovery::meets_note)
            && self.durability.is_ballot_synced()
            && self.durability.synced_survey_state.own_run == run;
        (is_met && !self.cx.config.replica).then_some(RestartNote {
            run,
            writes: self.durability.synced_writes,
            was_detached: false,
        })
    }

    /// Records that `peer` is in `run`. If that run has been displaced, tells the peer so instead,
    /// and returns false.
    pub(super) fn accept_run(&mut self, peer: NodeId, run: RunId) -> bool {
        let latest = self.survey_state.run_of(peer);
        if latest.displaces(run) {
            self.cx.count(Event::EarlierRunIgnored);
            self.cx.send(peer, Body::Runs(self.known_runs()));
            return false;
        }
        if latest != run {
            self.record_run(peer, run);
        }
        true
    }

    /// Returns whether the run is news.
    fn record_run(&mut self, peer: NodeId, run: RunId) -> bool {
        let is_news = run.count() > self.survey_state.run_of(peer).count()
            && self.members.current.members.contains_key(&peer);
        if is_news {
            self.survey_state.peer_runs.insert(peer, run);
            self.durability.write_survey_state();
        }
        is_news
    }

    pub(super) fn known_runs(&self) -> Runs {
        let runs = self.survey_state.peer_runs.iter();
        Runs {
            latest: runs.map(|(peer, run)| (peer.0, run.0)).collect(),
        }
    }

    pub(super) fn handle_runs(&mut self, runs: &Runs) {
        if self.cx.config.replica {
            return;
        }
        for (&id, &run) in &runs.latest {
            let (id, run) = (NodeId(id), RunId(run));
            if id == self.cx.config.id {
                if run.displaces(self.survey_state.own_run) {
                    self.begin_run_after(run);
                }
            } else if self.record_run(id, run) && self.raft.state() == State::Candidate {
                // The votes so far may include one from that member's earlier run.
                self.become_follower(self.term());
            }
        }
    }

    /// Another run of this log may have acknowledged what this one lacks, so it surveys afresh.
    pub(super) fn begin_run_after(&mut self, latest: RunId) {
        let is_harmless = self.has_beaten(latest);
        let doubt = match is_harmless {
            true => LogDoubt::None,
            false => self.survey_state.unless_count_erased(LogDoubt::Displaced),
        };
        if doubt == LogDoubt::Displaced {
            tracing::warn!(
                "a peer knows a later run of this log: the disk was rolled back, or has a clone"
            );
            self.cx.count(Event::RunDisplaced);
        }
        let random = self.cx.rng.random();
        self.survey_state.begin_run_after(latest, doubt, random);
        self.durability.write_survey_state();
        self.survey_again(is_harmless);
    }

    /// Whether `rival` has this run's count, and so can never have taken part: every majority has one of
    /// this run's witnesses, which would have refused whichever of the two came second.
    fn has_beaten(&self, rival: RunId) -> bool {
        let own = self.survey_state.own_run;
        self.witnessed_run == Some(own)
            && !self.role.is_recovering()
            && notes_are_proof(&self.members.current)
            && rival.count() == own.count()
            && rival != own.ended()
    }

    /// The former voters may commit entries together with the change that replaces them. Once an
    /// entry that was logged after that has committed, a majority of the new voters holds them all.
    pub(super) fn poll_settling(&mut self) {
        let (term, version) = (self.term(), self.members.current.version);
        if self.is_settled() || !self.role.is_leader() || !self.may_change_members() {
            return;
        }
        let is_current = |wait: &Settling| (wait.term, wait.version) == (term, version);
        let last = (self.settling.filter(is_current)).map_or(self.last_index(), |wait| wait.last);
        self.settling = Some(Settling {
            term,
            version,
            last,
        });
        if self.committed() > last {
            self.note_settled(version);
        }
    }

    /// Whether a leader with nothing to log should log an empty entry, so that the membership settles.
    /// Only an even number of voters gains by that.
    pub(super) fn needs_entry_to_settle(&self) -> bool {
        !self.is_settled()
            && (self.settling).is_some_and(|wait| wait.last == self.last_index())
            && self.members.current.voters().count().is_multiple_of(2)
    }

    pub(super) fn is_settled(&self) -> bool {
        self.survey_state.settled_version >= self.members.current.version
    }

    pub(super) fn note_settled(&mut self, version: u64) {
        if version > self.survey_state.settled_version {
            self.survey_state.settled_version = version;
            self.durability.write_survey_state();
        }
    }
}
