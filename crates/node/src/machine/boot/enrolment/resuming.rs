//! Starting on folders that a cluster has used.
//!
//! Most starts ask nobody here, since the survey of consensus shows what an old disk lacks. That
//! survey goes by the voters that the disk names, though, and takes the incarnation on trust.
//!
//! | The node | First |
//! |---|---|
//! | Is the only voter, or one of two | Listens for members, since its disk may be from before the cluster grew |
//! | Is not at its member's peer URLs | Asks there and asks the voters, since it may be a clone |
//! | Is listed by name, and has a new address | Asks at the old address, for the same reason |
//! | Has a log that only format 1 has written | Asks a majority whether the cluster has left that format. The log is then a copy |
//! | Has a copy of a log | Asks whether a majority can do without that incarnation |
//! | Has an [`outrun`] log | Asks whether the other voters have whole logs |
//! | Is a replica | Asks its sources whether they are of its cluster. In format 1 it waits for one |

use tidewater_consensus::Membership;
use tidewater_wire::NodeId;

use super::{Enrolment, Goal, Heard, Step, Tenure, outrun};
use crate::{
    Fatal, StartError,
    machine::{
        disk::{identity::Identity, log_identity::LogOwner},
        protocol::description::{Description, Stage},
    },
};

/// What the nodes of this one's cluster have said in a round.
struct Answers<'a> {
    peers: Vec<&'a Description>,
    /// One of the URLs that were asked leads to this very process.
    has_reached_itself: bool,
    /// This node's, with the newest membership that anyone knows.
    identity: Identity,
    complete: bool,
}

impl Answers<'_> {
    fn membership(&self) -> &Membership {
        &self.identity.membership
    }

    fn of(&self, incarnation: NodeId) -> Option<&Description> {
        (self.peers.iter().copied()).find(|peer| peer.incarnation == incarnation)
    }

    /// How many other members with a vote there are, and how many of them have answered.
    fn other_voters(&self) -> (usize, usize) {
        let seats = self.membership().members.values();
        let others = seats.filter(|seat| !seat.learner && seat.id != self.identity.id);
        let has_answered = |id| self.peers.iter().any(|peer| peer.identity.id == id);
        let answered = others.clone().filter(|seat| has_answered(seat.id));
        (others.count(), answered.count())
    }
}

impl Enrolment {
    /// Format 1 has no stamp, and goes by member ids.
    pub(super) fn incarnation(&self) -> NodeId {
        match self.is_of_format_1() {
            true => self.identity.id,
            false => self.stamp.names.incarnation,
        }
    }

    fn is_of_format_1(&self) -> bool {
        self.goal == Goal::Resume
            && self.stamp.names == LogOwner::default()
            && !self.identity.membership.is_past_format_1()
    }

    /// The peer URLs that may tell this node that its folders are out of date.
    pub(super) fn witnesses(&self) -> Vec<String> {
        let (identity, config) = (&self.identity, &self.config);
        if identity.replica {
            return config.contact_urls();
        }
        let mut urls = identity.urls_of_others();
        urls.extend(config.former_peer_urls.clone());
        if !identity.is_at_home(config) {
            let seats = identity.membership.incarnations(identity.id);
            urls.extend(seats.flat_map(|(_, seat)| seat.peer_urls.clone()));
        }
        if has_few_voters(identity) || !identity.is_at_home(config) {
            urls.extend(config.contact_urls());
        }
        urls.sort();
        urls.dedup();
        urls
    }

    pub(super) fn resume(&mut self, heard: &Heard, entropy: u64) -> Result<Step, StartError> {
        if self.identity.replica {
            return self.resume_replica(heard, entropy);
        }
        self.yield_to_successor(heard)?;
        let mut everyone = heard.contacts.iter().chain(&heard.diallers);
        if everyone.any(|peer| self.identity.is_stray_beside(peer, &self.config)) {
            return Err(Fatal::Foreign.into());
        }
        let answers = self.sort_out(heard);
        // No cluster leaves format 1 before every member has stamped its log.
        self.copied |= self.is_of_format_1() && answers.membership().is_past_format_1();
        let is_disputed = self.identity.may_have_taken_over_urls(&self.config);
        if is_disputed && !heard.complete && !answers.identity.is_at_home(&self.config) {
            return Ok(Step::Waiting("asking whose peer URLs these are now".into()));
        }
        if is_disputed || (self.copied && self.identity.is_alone()) {
            answers.identity.check_owner(&self.config)?;
        }
        let verdict = match self.copied {
            true => self.judge_copy(&answers),
            false => self.judge_original(&answers),
        };
        let verdict = verdict.and_then(|tenure| self.judge_outrun(tenure, &answers));
        let tenure = match verdict {
            Ok(tenure) => tenure,
            Err(reason) => return Ok(Step::Waiting(reason)),
        };
        let mut identity = answers.identity;
        // After a move, only the name shows whose the folder is.
        if identity.is_at_home(&self.config) {
            identity.name.clone_from(&self.config.name);
        }
        // A copy goes on showing its age until it has taken part.
        if tenure != Tenure::KeptByCopy && identity != self.identity {
            identity.save(&self.disks.data)?;
            self.identity = identity;
        }
        Ok(self.ready(self.identity.clone(), tenure, entropy))
    }

    fn resume_replica(&mut self, heard: &Heard, entropy: u64) -> Result<Step, StartError> {
        let has_source = self.identity.check_sources(&heard.contacts, &self.config)?;
        if !has_source && self.is_of_format_1() {
            // Its sources may be too old to answer, and its former build could not read what it wrote.
            let reason = "this folder is of format 1: waiting for a source";
            return Ok(Step::Waiting(reason.into()));
        }
        if !has_source && !heard.complete {
            return Ok(Step::Waiting("asking the sources whose they are".into()));
        }
        let tenure = if self.copied {
            // Its original may be running, and each would take the other's waiters for orphans.
            self.identity.id = NodeId(entropy.max(1));
            self.identity.save(&self.disks.data)?;
            Tenure::Ended
        } else {
            Tenure::Kept
        };
        Ok(self.ready(self.identity.clone(), tenure, entropy))
    }

    fn sort_out<'a>(&self, heard: &'a Heard) -> Answers<'a> {
        let (itself, peers): (Vec<_>, Vec<_>) = (heard.contacts.iter().chain(&heard.diallers))
            .filter(|peer| peer.is_founded() && !self.identity.is_foreign_to(&peer.identity))
            .partition(|peer| peer.run == self.run);
        let memberships = peers.iter().map(|peer| &peer.identity.membership);
        let newest = (memberships.chain([&self.identity.membership]))
            .max_by_key(|membership| membership.version)
            .expect("it has its own");
        Answers {
            identity: Identity {
                membership: newest.clone(),
                ..self.identity.clone()
            },
            has_reached_itself: !itself.is_empty(),
            complete: heard.complete,
            peers,
        }
    }

    /// The error says what it waits for.
    fn judge_original(&self, answers: &Answers) -> Result<Tenure, String> {
        let (identity, majority) = (&answers.identity, answers.membership().majority());
        let has_new_address = !self.config.former_peer_urls.is_empty();
        let was_away = has_new_address || !self.identity.is_at_home(&self.config);
        let twin = answers.of(self.incarnation()).filter(|_| was_away);
        if twin.is_some_and(|twin| twin.stage == Stage::Led || !twin.copied) {
            return Err(TWIN.into());
        }
        if has_new_address && !answers.complete {
            return Err("asking whether this member still runs at its former address".into());
        }
        if has_few_voters(identity) && !answers.complete {
            return Err("listening for members, in case the cluster has grown since".into());
        }
        let (others, answered) = answers.other_voters();
        let is_voter = identity.membership.voter_of(identity.id).is_some();
        if self.is_of_format_1() && answered + usize::from(is_voter) < majority {
            return Err("this folder is of format 1: waiting for a majority of the voters".into());
        }
        let is_at_home = identity.is_at_home(&self.config) || answers.has_reached_itself;
        if !is_at_home && !self.config.has_moved && answered < majority.min(others) {
            return Err(
                "this node is not at its member's peer URLs, so it may be a clone: waiting for a \
                 majority without it. If its original runs nowhere, start it with --member-moved, \
                 and then run `member update`"
                    .into(),
            );
        }
        Ok(Tenure::Kept)
    }

    fn judge_outrun(&self, tenure: Tenure, answers: &Answers) -> Result<Tenure, String> {
        if !self.is_outrun {
            return Ok(tenure);
        }
        let (own, answer_of) = (self.incarnation(), |voter| answers.of(voter));
        let verdict = outrun::judge(
            tenure,
            own,
            answers.membership(),
            answer_of,
            answers.complete,
        );
        let advice = match tenure {
            _ if self.is_rolled_back => outrun::ROLLED_BACK,
            Tenure::Kept => outrun::BEFORE_CHECKPOINT,
            _ => outrun::OLD_COPY,
        };
        match verdict {
            // No original of this log can be running elsewhere, so the survey lets it keep its vote.
            Ok(_) if self.is_rolled_back => Ok(tenure),
            Ok(tenure) => Ok(tenure),
            Err(wait) => Err(format!("{advice}. Otherwise it {wait}")),
        }
    }

    /// A copy may be old, and its original may be running, so it is a stranger to Raft. But if the
    /// originals are no majority, nobody is left to admit a stranger.
    fn judge_copy(&self, answers: &Answers) -> Result<Tenure, String> {
        let (newest, own) = (answers.membership(), self.incarnation());
        let others = newest.voters().filter(|voter| *voter != own);
        let originals = (others.filter_map(|voter| answers.of(voter))).filter(|peer| !peer.copied);
        // It may be a voter without knowing, since a change can commit without it.
        if originals.count() >= newest.majority() {
            return Ok(Tenure::Ended);
        }
        match answers.of(own) {
            Some(twin) if twin.stage == Stage::Led || !twin.copied => return Ok(Tenure::Ended),
            Some(_) => return Err(TWIN.into()),
            None => {}
        }
        // A learner may have been promoted in a change that only it and the original knew of,
        // unless it is the placeholder of a member that has never started.
        let needed: Vec<_> = (newest.members.iter())
            .filter(|(id, seat)| !seat.learner || (seat.awaits_vote && **id != seat.id))
            .filter(|(id, _)| **id != own)
            .collect();
        let awaited: Vec<_> = (needed.iter())
            .filter(|(id, _)| answers.of(**id).is_none())
            .flat_map(|(_, seat)| seat.peer_urls.clone())
            .collect();
        if !awaited.is_empty() || !answers.complete {
            return Err(format!(
                "this folder is a copy: waiting for a majority of original voters, or for every \
                 voter; awaited: {}",
                awaited.join(",")
            ));
        }
        // Too few copies to be a majority lose nothing that today's voters have committed. But the
        // original may have shared a write only with a voter that has left since the copy was made.
        let is_copy = |id: NodeId| answers.of(id).is_some_and(|peer| peer.copied);
        let copies = 1 + needed.iter().filter(|(id, _)| is_copy(**id)).count();
        if may_have_changed_voters(&self.identity.membership, newest)
            && 2 * copies <= 1 + needed.len()
        {
            return Err(
                "this folder is a copy from before a change of members, and too few originals are \
                 left to do without it: put its original back, or make a new cluster from a survivor"
                    .into(),
            );
        }
        Ok(Tenure::KeptByCopy)
    }
}

const TWIN: &str = "another process runs on a copy or a clone of this log: stop one of the two";

/// A voter can come and go in two changes, and leave no trace. A current copy is behind by one at
/// most, if the cluster could not commit without it.
fn may_have_changed_voters(known: &Membership, newest: &Membership) -> bool {
    newest.version > known.version + 1 || !newest.voters().eq(known.voters())
}

/// Whether this voter needs the word of one other at most, so that two old disks would do.
fn has_few_voters(identity: &Identity) -> bool {
    let membership = &identity.membership;
    membership.voter_of(identity.id).is_some() && membership.voters().count() < 3
}
