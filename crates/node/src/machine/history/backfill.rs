//! Fetches retained history that a snapshot skipped or a disk lost.
//!
//! A *round* visits each other member in turn, asks what it holds, and fetches whatever of that is
//! missing here. A revision that they all lack is pieced together from what damage has left of it.
//! If that fails too, waiting would be for ever: the revision is given up, and the leader compacts
//! past it. One that does not answer may hold the only copy, so nothing is given up until it is
//! back or removed.

use std::{io, time::Duration};

use tidewater_storage::{Backfill, Gap, History, StorageError};
use tidewater_wire::{NodeId, Revision};

use super::{arrival::HistoryWait, holdings::Holdings, piecing::gather_remains};
use crate::Fatal;
use crate::machine::{
    protocol::calls::{Call, HISTORY_IS_LENT, Peers, Question, Span, ask, ask_next},
    store::Store,
};

const RETRY_DELAY: Duration = Duration::from_millis(250);
const FULL_DISK_DELAY: Duration = Duration::from_secs(5);
/// How long history stays missing before the log says so, and says so again.
pub(crate) const WARNING_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Backfiller {
    wait: HistoryWait,
    round: Option<Round>,
    visit: Option<Visit>,
    rest_until: Duration,
    /// When a gap was first seen, or last fetched from or warned of.
    news_at: Option<Duration>,
    /// Why a fetch last failed, if one has since the last warning.
    last_error: Option<String>,
    /// Revisions that these members' remains did not make whole.
    beyond_repair: Option<(Gap, Vec<NodeId>)>,
}

struct Round {
    membership_version: u64,
    /// The next is last.
    unvisited: Vec<NodeId>,
    answered: Vec<NodeId>,
    silent: Vec<NodeId>,
    /// What this node and all who have answered lack, and none of them has compacted.
    lacking: Vec<Gap>,
}

struct Visit {
    peer: NodeId,
    call: Box<dyn Call>,
    /// What the peer holds and has not been asked for yet.
    offered: Vec<Gap>,
    part: Option<Backfill>,
}

impl Backfiller {
    /// Asks little of any one peer, and says whether to call again at once.
    ///
    /// Call it only while the node is serving. Until replay has caught up, history that was
    /// compacted after the checkpoint looks like a gap.
    pub fn step(&mut self, store: &Store, peers: &dyn Peers, now: Duration) -> Result<bool, Fatal> {
        if now < self.rest_until {
            return Ok(false);
        }
        if store.history.gaps().is_empty() {
            store.note_whole_history();
            *self = Self::default();
            return Ok(false);
        }
        self.news_at.get_or_insert(now);
        if let Some(visit) = self.visit.take() {
            return self.fetch(store, visit, now);
        }
        let skipped = store.state().skipped();
        let filled = fill_skipped(&store.history, skipped);
        if self.round.is_none() {
            self.wait.survey(store, peers, &wanted(store), now);
        }
        match filled {
            Err(StorageError::Full(_)) => {
                self.await_room(store, now);
                return Ok(false);
            }
            filled => filled?,
        }
        let mut round = self.round.take().unwrap_or_else(|| Round::new(store));
        let Some(peer) = round.unvisited.pop() else {
            self.rest_until = now + RETRY_DELAY;
            match self.conclude(store, peers, round, now) {
                Err(StorageError::Full(_)) => self.await_room(store, now),
                concluded => concluded?,
            }
            return Ok(false);
        };
        self.visit = round.visit(store, peers, peer);
        self.round = Some(round);
        Ok(true)
    }

    /// Fetches from the callee what this node lacks, for as long as `goes_on` says so. It gives nothing
    /// up, so the node need not be serving. Returns whether to ask again, since the callee may have more.
    pub fn borrow(
        store: &Store,
        mut call: Box<dyn Call>,
        goes_on: impl Fn() -> bool,
    ) -> Result<bool, Fatal> {
        let Ok(theirs) = Holdings::ask(store, &mut *call) else {
            return Ok(true);
        };
        let skipped = store.state().skipped();
        fill_skipped(&store.history, skipped)?;
        let mut fetcher = Self::default();
        let mut next = Some(Visit {
            peer: NodeId::default(),
            call,
            offered: theirs.held.clone(),
            part: None,
        });
        while let Some(visit) = next.take_if(|_| goes_on()) {
            fetcher.fetch(store, visit, Duration::ZERO)?;
            next = fetcher.visit.take();
        }
        let part = next.and_then(|it| it.part);
        part.map_or(Ok(()), |mut it| it.keep(&store.history))?;
        let has_room = fetcher.rest_until.is_zero();
        Ok(has_room && !common(&wanted(store), &theirs.held).is_empty())
    }

    /// Room may never come, so the node does not stay unready for it.
    fn await_room(&mut self, store: &Store, now: Duration) {
        self.rest_until = now + FULL_DISK_DELAY;
        store.settle_arrival();
    }

    /// Takes one page, newest part first. A part that fails leaves the older ones to be tried.
    fn fetch(&mut self, store: &Store, mut visit: Visit, now: Duration) -> Result<bool, Fatal> {
        let is_streaming = visit.part.is_some();
        let part = visit.part.take().or_else(|| visit.next_part(store));
        let Some((Gap { after, through }, mut part)) =
            part.and_then(|part| Some((part.wanted()?, part)))
        else {
            return Ok(true);
        };
        let question = Question::History(Span {
            after: after.0,
            through: through.0,
            lineage: store.membership().lineage,
            taken: part.taken() as u64,
        });
        let page = match is_streaming {
            true => ask_next(&mut *visit.call, Question::NextPage(())),
            false => ask(&mut *visit.call, question),
        };
        let error = match page {
            Ok(page) => match part.receive(&store.history, &page) {
                Ok(()) => {
                    visit.part = part.wanted().map(|_| part);
                    (self.visit, self.news_at) = (Some(visit), Some(now));
                    return Ok(true);
                }
                Err(StorageError::Full(_)) => {
                    self.await_room(store, now);
                    return Ok(false);
                }
                Err(error @ (StorageError::Damaged { .. } | StorageError::NewerFormat { .. })) => {
                    io::Error::other(error)
                }
                Err(error) => return Err(error.into()),
            },
            Err(error) => error,
        };
        tracing::debug!(peer = %visit.peer, %error, "cannot fetch history");
        self.last_error = Some(format!("{}: {error}", visit.peer));
        if error.to_string() == HISTORY_IS_LENT {
            self.wait.note_queue();
        }
        // Keep what has arrived, since peers may each hold only a piece of this part.
        match part.keep(&store.history) {
            Ok(()) => {}
            Err(StorageError::Full(_)) => store.settle_arrival(),
            Err(error) => return Err(error.into()),
        }
        let is_declined = error.kind() == io::ErrorKind::Other;
        self.visit = is_declined.then_some(visit);
        Ok(true)
    }

    /// Pieces together what it can of `span`. Returns whether it is certain that nothing can be.
    fn is_beyond_repair(
        &mut self,
        store: &Store,
        peers: &dyn Peers,
        span: Gap,
        members: Vec<NodeId>,
    ) -> Result<bool, StorageError> {
        let attempt = Some((span, members.clone()));
        if self.beyond_repair == attempt {
            return Ok(true);
        }
        let remains = gather_remains(store, peers, &members, span);
        self.last_error = match remains.map(|all| store.history.piece_together(span, &all)) {
            Ok(Ok(false)) => {
                self.beyond_repair = attempt;
                return Ok(true);
            }
            Ok(Ok(true)) => {
                let (first, last) = (span.after.next(), span.through);
                tracing::info!(%first, %last, "history of these revisions was pieced together from the members' damaged files");
                None
            }
            Ok(Err(error @ StorageError::Damaged { .. })) => Some(error.to_string()),
            Ok(Err(error)) => return Err(error),
            Err(error) => Some(error.to_string()),
        };
        Ok(false)
    }

    fn conclude(
        &mut self,
        store: &Store,
        peers: &dyn Peers,
        round: Round,
        now: Duration,
    ) -> Result<(), StorageError> {
        let history = &store.history;
        let is_complete =
            round.silent.is_empty() && round.membership_version == store.membership().version;
        let lost = common(&common(&round.lacking, &history.lacking()), &history.gaps());
        if let Some(&lost) = lost.last()
            && history.given_up() < Some(lost.through)
            && self.is_beyond_repair(store, peers, lost, round.answered)?
            && is_complete
        {
            let (first, last) = (lost.after.next(), lost.through);
            tracing::error!(%first, %last, "no member has the history of these revisions, so it counts as compacted, with all before it");
            history.give_up(last);
        } else if self.news_at.is_some_and(|at| now >= at + WARNING_INTERVAL)
            && let Some(gap) = history.gaps().pop()
        {
            let (first, last) = (gap.after.next(), gap.through);
            let silent: Vec<_> = round.silent.iter().map(NodeId::to_string).collect();
            let error = self.last_error.take();
            tracing::warn!(%first, %last, ?silent, error, "the history of these revisions is still missing, and watches that need it wait");
            self.news_at = Some(now);
        }
        Ok(())
    }
}

impl Round {
    fn new(store: &Store) -> Self {
        let membership = store.membership();
        let learners = membership.members.keys().copied();
        let learners = learners.filter(|&id| id != store.id && !membership.is_voter(id));
        Self {
            membership_version: membership.version,
            unvisited: learners
                .chain(store.other_voters().into_iter().rev())
                .collect(),
            answered: Vec::new(),
            silent: Vec::new(),
            lacking: store.history.lacking(),
        }
    }

    fn visit(&mut self, store: &Store, peers: &dyn Peers, peer: NodeId) -> Option<Visit> {
        let answer = peers.open(peer);
        match answer.and_then(|mut call| Ok((Holdings::ask(store, &mut *call)?, call))) {
            Ok((theirs, call)) => {
                self.answered.push(peer);
                let lacking = common(&self.lacking, &theirs.lacking).into_iter();
                self.lacking = (lacking.flat_map(|gap| gap.without(&theirs.compacted))).collect();
                Some(Visit {
                    peer,
                    call,
                    offered: theirs.held,
                    part: None,
                })
            }
            Err(error) => {
                tracing::debug!(%peer, %error, "cannot ask which history a member has");
                self.silent
                    .push(store.membership().member_of(peer).unwrap_or(peer));
                None
            }
        }
    }
}

impl Visit {
    fn next_part(&mut self, store: &Store) -> Option<Backfill> {
        let newest = common(&wanted(store), &self.offered).pop()?;
        let part = store.history.backfill_of(newest);
        let taken = [part.wanted()?];
        self.offered = (self.offered.iter().flat_map(|span| span.without(&taken))).collect();
        Some(part)
    }
}

/// The gaps that this node has room to fill.
fn wanted(store: &Store) -> Vec<Gap> {
    let mut gaps = store.history.gaps();
    // On a tight disk, the oldest history would only be dropped again to make room.
    if store.history.is_tight() {
        gaps.retain(|gap| gap.after > store.history.retained().after);
    }
    let floor = store.history_floor().unwrap_or_default();
    gaps.iter_mut()
        .for_each(|gap| gap.after = gap.after.max(floor));
    gaps.retain(|gap| gap.after < gap.through);
    gaps
}

/// The revisions that an import or a restore passed over have no changes, and are too many to ask for.
pub(crate) fn fill_skipped(
    history: &History,
    skipped: Vec<(Revision, Revision)>,
) -> Result<(), StorageError> {
    let gap = |(after, through)| Gap { after, through };
    let skipped: Vec<_> = skipped.into_iter().map(gap).collect();
    let mut empty = common(&history.gaps(), &skipped).into_iter();
    empty.try_for_each(|gap| history.insert(gap, &[]))
}

fn common(ours: &[Gap], theirs: &[Gap]) -> Vec<Gap> {
    ours.iter().flat_map(|span| span.within(theirs)).collect()
}
