//! The time on which the nodes' clocks agree. Beside a sole voter, the uploader's clock counts too.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    ops::RangeInclusive,
    rc::Rc,
    time::Duration,
};

use futures_util::{StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};
use tidewater_wire::operatorpb::ReadLogRequest;
use tokio::time::{Instant, timeout, timeout_at};
use tracing::{info, warn};

use crate::{Source, Uploader, timeline::runs_backwards};

/// Readings agree if they come this close. They are in whole seconds, so clocks within a second of
/// each other agree, and those that are three apart do not.
const SLACK_MS: i64 = 250;
/// A reading that is less exact would agree with a wrong clock too.
const WIDEST_MS: i64 = 2500;
/// How long the nodes have to tell their time, once they have been called before.
const POLL_TIME: Duration = Duration::from_secs(2);
/// How long a poll's outcome stands, so that a burst of segments does not wait for one each.
const POLL_PAUSE: Duration = Duration::from_secs(1);
const SEARCH_INTERVAL: Duration = Duration::from_secs(300);

/// Finds the cluster's nodes that are not among the uploader's endpoints.
pub type Search<S> = Box<dyn Fn() -> LocalBoxFuture<'static, anyhow::Result<Vec<S>>>>;

/// The clocks that an uploader can read, and what they last said.
pub struct Clocks<S> {
    /// This machine's time, since 1970.
    pub(crate) own: Box<dyn Fn() -> Duration>,
    search: Search<S>,
    found: RefCell<Option<Rc<Vec<S>>>>,
    searched: Cell<Option<Instant>>,
    /// When the last poll ended, and the time that has been agreed on since.
    polled: Cell<Option<(Instant, Option<Reading>)>>,
    /// The last time that was agreed on. It outlasts a doubt, but not a long pause between polls.
    anchor: Cell<Option<Reading>>,
    /// The time, since 1970, that the archive had reached when this uploader's turn began.
    pub(crate) archived_seconds: Cell<u64>,
}

/// What a clock showed `at` some moment, at least and at most, since 1970.
#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    least_ms: i64,
    most_ms: i64,
}

enum Poll {
    Agreed(Reading),
    /// The leader's clock, which dates the entries, is wrong, or no time has a majority.
    Disputed,
    TooFewAnswers,
}

impl Reading {
    /// Of a call that was made at `asked` and has just been answered, and that lasted for `seconds`.
    fn new(asked: Instant, seconds: &RangeInclusive<u64>) -> Self {
        let ms = |seconds: u64| seconds.min(1 << 40) as i64 * 1000;
        let at = Instant::now();
        Self {
            at,
            least_ms: ms(*seconds.end()),
            most_ms: ms(*seconds.start()) + 999 + (at - asked).as_millis() as i64,
        }
    }

    fn moved_to(self, at: Instant) -> Self {
        let ms = (at - self.at).as_millis() as i64 - (self.at - at).as_millis() as i64;
        Self {
            at,
            least_ms: self.least_ms + ms,
            most_ms: self.most_ms + ms,
        }
    }

    fn is_exact(self) -> bool {
        (-SLACK_MS..=WIDEST_MS).contains(&(self.most_ms - self.least_ms))
    }

    fn agrees_with(self, other: Self) -> bool {
        let other = other.moved_to(self.at);
        self.least_ms.max(other.least_ms) <= self.most_ms.min(other.most_ms) + SLACK_MS
    }

    /// It is right if either of the two is.
    fn widened_by(self, other: Self) -> Self {
        let other = other.moved_to(self.at);
        Self {
            at: self.at,
            least_ms: self.least_ms.min(other.least_ms),
            most_ms: self.most_ms.max(other.most_ms),
        }
    }
}

/// The time of more than half of the `readings`, if those are at least `least`.
fn majority(readings: &BTreeMap<Option<u64>, Reading>, least: usize) -> Option<Reading> {
    readings.values().find_map(|&one| {
        let group = (readings.values().copied()).filter(|other| one.agrees_with(*other));
        (group.clone().count() >= least.max(readings.len() / 2 + 1))
            .then(|| group.fold(one, Reading::widened_by))
    })
}

impl<S> Clocks<S> {
    pub fn new(own: Box<dyn Fn() -> Duration>, search: Search<S>) -> Self {
        Self {
            own,
            search,
            found: RefCell::default(),
            searched: Cell::default(),
            polled: Cell::default(),
            anchor: Cell::default(),
            archived_seconds: Cell::default(),
        }
    }

    fn read_own(&self) -> Reading {
        let seconds = (self.own)().as_secs();
        Reading::new(Instant::now(), &(seconds..=seconds))
    }

    /// A sole `voter`'s clock is the cluster's time, unless the past sides with this machine's.
    fn judge_sole_voter(&self, voter: Reading) -> Poll {
        let fits_the_past = |clock: Reading| {
            !runs_backwards(self.archived_seconds.get(), clock.most_ms as u64 / 1000)
                && self.anchor.get().is_none_or(|it| it.agrees_with(clock))
        };
        if fits_the_past(self.read_own()) && !fits_the_past(voter) {
            return Poll::Disputed;
        }
        if self.anchor.get().is_none() {
            warn!("this machine's clock differs from the sole voter's, which dates the backup");
        }
        Poll::Agreed(voter)
    }
}

impl<S: Source> Uploader<S> {
    /// The seconds since 1970 in which a call ran, or `None` if the time is in doubt. The call was
    /// made at `asked`, has just been answered, and by its node's clock ran in the `claimed` seconds.
    pub(crate) async fn date(
        &self,
        asked: Instant,
        claimed: RangeInclusive<u64>,
    ) -> Option<RangeInclusive<u64>> {
        let claim = Reading::new(asked, &claimed);
        let agreed = self.agreed_time(claim).await?;
        if claim.is_exact() && claim.agrees_with(agreed) {
            return Some(claimed);
        }
        let seconds = |ms: i64| u64::try_from(ms / 1000).ok();
        let (began, ended) = (agreed.moved_to(asked), agreed.moved_to(claim.at));
        Some(seconds(began.least_ms - SLACK_MS)?..=seconds(ended.most_ms + SLACK_MS)?)
    }

    async fn agreed_time(&self, claim: Reading) -> Option<Reading> {
        let last = self.clocks.polled.get();
        if let Some((ended, agreed)) = last
            && ended.elapsed() < POLL_PAUSE
            && agreed.is_none_or(|time| time.agrees_with(claim))
        {
            return agreed;
        }
        let former = last.and_then(|(_, agreed)| agreed);
        let was_in_doubt = last.is_some() && former.is_none();
        if last.is_some_and(|(ended, _)| ended.elapsed() > SEARCH_INTERVAL + self.schedule.interval)
        {
            self.clocks.anchor.take();
        }
        let searched = self.clocks.searched.get();
        let is_thorough = was_in_doubt || searched.is_none_or(|at| at.elapsed() > SEARCH_INTERVAL);
        if is_thorough {
            self.search_for_nodes().await;
        }
        let expected = former.filter(|_| !is_thorough);
        let limit = last.map_or(self.timeout.max(POLL_TIME), |_| POLL_TIME);
        let agreed = match self.poll(Instant::now() + limit, expected).await {
            Poll::Agreed(time) => Some(time),
            Poll::Disputed => None,
            // A clock that has kept pace with the agreed time has not been stepped.
            Poll::TooFewAnswers => former.filter(|time| time.agrees_with(claim)),
        };
        match (was_in_doubt, agreed) {
            (false, None) => warn!(
                "the nodes' clocks disagree, or too few nodes answer: writes are saved without their times, and nothing is deleted"
            ),
            (true, Some(_)) => info!("the nodes' clocks agree"),
            _ => {}
        }
        self.clocks.anchor.set(agreed.or(self.clocks.anchor.get()));
        self.clocks.polled.set(Some((Instant::now(), agreed)));
        agreed
    }

    async fn search_for_nodes(&self) {
        self.clocks.searched.set(Some(Instant::now()));
        if let Ok(Ok(found)) = timeout(self.timeout, (self.clocks.search)()).await {
            self.clocks.found.replace(Some(Rc::new(found)));
        }
    }

    /// Waits for any node that could change the outcome, unless the quick ones show the `expected` time.
    async fn poll(&self, deadline: Instant, expected: Option<Reading>) -> Poll {
        let Ok(Ok(voters)) = timeout_at(deadline, self.client.count_voters()).await else {
            return Poll::TooFewAnswers;
        };
        let clocks = &self.clocks;
        let found = clocks.found.borrow().clone();
        // So every node learns of the place, and not only the one whose log is read.
        let request = ReadLogRequest {
            place: self.archive.place,
            ..ReadLogRequest::default()
        };
        let read = async |node: &S| {
            let (identity, asked) = (node.identify().await.ok()?, Instant::now());
            let log = node.read_log(request).await.ok()?;
            let reading = Reading::new(asked, &(log.began_seconds..=log.ended_seconds));
            let others = log.other_voters.iter().map(|it| {
                (
                    Some(it.member),
                    Reading::new(asked, &(it.seconds..=it.seconds)),
                )
            });
            let others = Vec::from_iter(others.filter(|(_, reading)| reading.is_exact()));
            reading.is_exact().then_some((identity, reading, others))
        };
        let nodes = self
            .nodes
            .iter()
            .chain(found.iter().flat_map(|it| it.iter()));
        let mut answers = FuturesUnordered::from_iter(nodes.map(read));
        // By node, since two endpoints may lead to one.
        let mut readings = BTreeMap::new();
        let (mut leaders, mut hearsay) = (None, BTreeMap::new());
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            if let Some((identity, reading, others)) = answer {
                readings.insert(Some(identity.id), reading);
                leaders = leaders.or(identity.is_leader.then_some(reading));
                hearsay.extend(others);
            }
            let Some(leaders) = leaders else { continue };
            let electorate = match expected.is_some_and(|time| time.agrees_with(leaders)) {
                true => voters,
                false => voters.max(readings.len() + answers.len()),
            };
            if majority(&readings, electorate / 2 + 1).is_some_and(|it| it.agrees_with(leaders)) {
                break;
            }
        }
        // The voters that are out of reach, as behind a load balancer, count by what the others know.
        hearsay.append(&mut readings);
        let mut readings = hearsay;
        let is_lone = readings.len() == 1;
        // This machine's clock may be a node's too, so it counts only where there is no second voter.
        if voters == 1 {
            readings.insert(None, clocks.read_own());
        }
        match (majority(&readings, 2), leaders) {
            (Some(time), _) if leaders.is_none_or(|it| it.agrees_with(time)) => Poll::Agreed(time),
            (None, Some(voter)) if voters == 1 && is_lone => clocks.judge_sole_voter(voter),
            (None, _) if is_lone || readings.len() < 2 => Poll::TooFewAnswers,
            _ => Poll::Disputed,
        }
    }
}
