//! Judging a move, completing it, and giving it up.

use std::{cell::Cell, pin::pin, time::Duration};

use tidewater_client::{Error as ClientError, WatchOptions};
use tidewater_state::{MOVE_OVERTAKEN, digest_of_leases};
use tidewater_wire::{
    KeyRange, Method, Revision,
    operatorpb::{MoveStage, MovedContents, move_step_request::Step},
    pb,
};
use tokio::time::{Instant, sleep, timeout};

use super::{BEGIN_AGAIN, Comparison, Move, News, Position, count_of, presence::Presence, refusal};
use crate::Error;

const LOOK_EVERY: Duration = Duration::from_millis(5);
/// A follower's late request can spoil a seal by bringing back a lease that has ended.
const SEALS_TRIED: usize = 3;
const STILL_SEALED: &str = "Neither side takes writes now, and both renew sessions. Run `tidewater \
    move cut-over` again, or `tidewater move abandon`";
const UNSEALED: &str = "the cluster was unsealed during the switch, so it takes no writes and renews \
    no session. Start etcd, send clients back, and run `tidewater move abandon` or `cut-over`";

/// What only the operator knows.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// From when etcd begins to stop until clients have reached Tidewater.
    pub switch_time: Duration,
    /// Leases of this TTL or less do not count as sessions.
    pub expendable_ttl: Duration,
}

/// How long writes would pause, and how long sessions can wait.
#[derive(Clone, Copy, Debug)]
pub struct Forecast {
    /// A rehearsal of the steps that are taken while etcd is fenced, and the switch.
    pub pause: Duration,
    pub leases: usize,
    pub shortest_ttl: Option<Duration>,
}

/// How far a move has come. A side that is not there to ask leaves its parts out.
#[derive(Clone, Debug)]
pub struct Standing {
    pub stage: MoveStage,
    pub revision: Revision,
    pub etcd_revision: Option<Revision>,
    pub is_fenced: bool,
    pub are_rules_current: bool,
    pub comparison: Option<Comparison>,
    /// `None` also if the cluster does not catch up.
    pub forecast: Option<Forecast>,
}

#[derive(Clone, Copy, Debug)]
pub struct CutOver {
    pub revision: Revision,
    /// From the fence until the cluster took writes, if this call did both.
    pub pause: Option<Duration>,
}

impl Forecast {
    /// Stock clients renew after a third of the TTL, so the rest is all that they can wait.
    pub fn longest_pause(&self) -> Option<Duration> {
        self.shortest_ttl.map(|ttl| ttl * 2 / 3)
    }
}

impl Standing {
    /// Why a cut-over must not begin.
    pub fn obstacle(&self) -> Option<String> {
        if let Some(key) = self.comparison.as_ref()?.first_difference.as_ref() {
            let key = key.escape_ascii();
            return Some(format!(
                "the contents differ, first at \"{key}\". {BEGIN_AGAIN}"
            ));
        }
        let Some(forecast) = self.forecast else {
            return Some(
                "the cluster does not catch up: is `tidewater move follow` running?".into(),
            );
        };
        if !self.are_rules_current {
            return Some("etcd's users or roles have changed, and have yet to be copied".into());
        }
        let longest = forecast.longest_pause().filter(|it| forecast.pause > *it)?;
        Some(format!(
            "a pause of {:.1?} could cost a session: the shortest TTL is {:?}, which leaves \
             {longest:.1?}. See --switch-time and --expendable-ttl",
            forecast.pause, forecast.shortest_ttl?
        ))
    }
}

impl Move<'_> {
    /// Changes nothing on either side.
    pub async fn status(&self, allowance: Allowance) -> Result<Standing, Error> {
        let at = self.position().await?;
        let mut standing = Standing {
            stage: at.stage(),
            revision: at.revision(),
            etcd_revision: None,
            is_fenced: false,
            are_rules_current: true,
            comparison: None,
            forecast: None,
        };
        if at.stage() == MoveStage::Following {
            standing.etcd_revision = Some(self.check_pair(&at).await?);
            standing.is_fenced = self.etcd.is_fenced().await?;
            standing.comparison = Some(self.compare().await?);
            standing.forecast = self.forecast(allowance).await?;
            let at = self.position().await?;
            standing.are_rules_current =
                self.rules_revision_of_etcd(&at).await? == at.rules_revision();
        }
        Ok(standing)
    }

    async fn forecast(&self, allowance: Allowance) -> Result<Option<Forecast>, Error> {
        let began = Instant::now();
        let copying = async {
            match timeout(self.patience, self.catch_up()).await {
                Ok(Ok(_)) => self.read_leases().await.map(Some),
                Ok(Err(error)) => Err(error),
                Err(_) => Ok(None),
            }
        };
        let (Some((at, _, leases)), _) = tokio::try_join!(copying, self.count_keys())? else {
            return Ok(None);
        };
        let reading = began.elapsed();
        // The fence, the leases, the seal and the opening are writes. Each takes about as long as this call,
        // which goes through etcd's log too.
        self.rules_revision_of_etcd(&at).await?;
        let ttls = leases
            .values()
            .map(|ttl| Duration::from_secs(ttl.unsigned_abs()));
        Ok(Some(Forecast {
            pause: (reading + (began.elapsed() - reading) * 5)
                .saturating_add(allowance.switch_time),
            leases: leases.len(),
            shortest_ttl: ttls.filter(|ttl| *ttl > allowance.expendable_ttl).min(),
        }))
    }

    /// Waits until the cluster has reached etcd's present revision, and returns that.
    async fn catch_up(&self) -> Result<i64, Error> {
        let revision = self.etcd.header().await?.revision;
        while self.position().await?.revision().0 < revision {
            sleep(LOOK_EVERY).await;
        }
        Ok(revision)
    }

    /// etcd looks at every key for this, so it is done beside other steps.
    async fn count_keys(&self) -> Result<u64, Error> {
        let everything = count_of(&[0], &[0], 0);
        let all: pb::RangeResponse = self.etcd.read(Method::Range, &everything).await?;
        Ok(all.count.unsigned_abs())
    }

    /// Takes the move to its end, from any stage. `switch` must stop etcd and send clients to the cluster.
    ///
    /// If it fails or `cancel` comes before the cluster is sealed, etcd goes on as before.
    pub async fn cut_over(
        &self,
        allowance: Allowance,
        switch: impl AsyncFnOnce() -> Result<(), Error>,
        cancel: impl Future<Output = ()>,
    ) -> Result<CutOver, Error> {
        let mut at = self.position().await?;
        let fenced_at = Cell::new(None);
        if at.stage() == MoveStage::Sealed && self.has_etcd_gone_on(&at).await? {
            (self.tell)(News::Step(
                "etcd's alarm was lifted: following it again".into(),
            ));
            self.unseal().await?;
            at = self.position().await?;
        }
        if at.stage() == MoveStage::Following {
            at = self
                .seal_or_give_up(&at, allowance, &fenced_at, cancel)
                .await?;
        }
        if at.stage() == MoveStage::Sealed {
            (self.tell)(News::Step(format!(
                "both sides are at revision {}: switching",
                at.revision()
            )));
            let switching = async {
                switch().await?;
                self.await_stop().await
            };
            let mut switching = pin!(switching);
            let switched = tokio::select! {
                biased;
                Ok(()) = self.await_change_of_etcd(&at) => {
                    let news = "etcd's alarm was lifted, and it has taken a write";
                    (self.tell)(News::Step(news.into()));
                    let unsealed = self.step(&at, Step::Enter(MoveStage::Following.into())).await;
                    // It is not cut short, and its outcome no longer matters.
                    _ = switching.await;
                    unsealed.and(Err(refusal(news)))
                }
                outcome = &mut switching => outcome,
            };
            let opening = async {
                switched?;
                self.enter(&at, Step::Enter(MoveStage::Open.into()), MoveStage::Open)
                    .await
            };
            if let Err(error) = opening.await {
                return Err(match self.position().await.map(|now| now.stage()) {
                    Ok(MoveStage::Following) => refusal(UNSEALED),
                    Ok(MoveStage::Sealed) => refusal(format!("{error}. {STILL_SEALED}")),
                    _ => refusal(format!("{error}. Run `tidewater move cut-over` again")),
                });
            }
        }
        Ok(CutOver {
            revision: at.revision(),
            pause: fenced_at.get().map(|it| it.elapsed()),
        })
    }

    /// Someone may lift the alarm while a switch is slow. The cluster must then not open without etcd's writes.
    async fn await_change_of_etcd(&self, at: &Position) -> Result<(), ClientError> {
        let options = WatchOptions {
            from: Some(at.revision().next()),
            previous_values: false,
        };
        let watching = self.etcd.client.watch(KeyRange::prefix("".into()), options);
        let mut watch = watching.await?;
        while watch.next().await?.events.is_empty() {}
        Ok(())
    }

    async fn has_etcd_gone_on(&self, at: &Position) -> Result<bool, Error> {
        let members = self.etcd.presences().await.into_iter();
        let running = members.filter(|it| *it == Presence::Etcd).count();
        // A minority can answer no question, and can take no write.
        if 2 * running <= self.etcd.endpoints.len() {
            return Ok(false);
        }
        let revision = self.check_pair(at).await?;
        (self.etcd.check_every_member_is_named(at.etcd_cluster())).await?;
        Ok(revision != at.revision() || !self.etcd.is_fenced().await?)
    }

    async fn seal_or_give_up(
        &self,
        at: &Position,
        allowance: Allowance,
        fenced_at: &Cell<Option<Instant>>,
        cancel: impl Future<Output = ()>,
    ) -> Result<Position, Error> {
        self.check_pair(at).await?;
        self.etcd
            .check_every_member_is_named(at.etcd_cluster())
            .await?;
        let sealing = async {
            let time_left = self.check_readiness(allowance).await?;
            (self.tell)(News::Step("stopping etcd's writes".into()));
            fenced_at.set(Some(Instant::now()));
            let late = || {
                refusal(format!(
                    "the last changes took over {time_left:.1?} to copy"
                ))
            };
            timeout(time_left, self.fence_and_seal(at))
                .await
                .map_err(|_| late())?
        };
        let outcome = tokio::select! {
            outcome = sealing => outcome,
            copied = self.while_following(async |at| self.copy_changes(at).await) => {
                copied.and(Err(ClientError::Rejected(MOVE_OVERTAKEN).into()))
            }
            () = cancel => Err(Error::Cancelled),
        };
        match outcome {
            Err(error) if fenced_at.get().is_some() => match self.give_up().await {
                Ok(None) => Err(refusal(format!("{error}. etcd takes writes again"))),
                Ok(Some(now))
                    if now.stage() == MoveStage::Sealed && matches!(error, Error::Cancelled) =>
                {
                    Err(refusal(format!("{error}. {STILL_SEALED}")))
                }
                Ok(Some(now)) => Ok(now),
                Err(also) => Err(refusal(format!(
                    "{error}. etcd may still refuse writes ({also}): run `tidewater move abandon`"
                ))),
            },
            outcome => outcome,
        }
    }

    /// Lets etcd go on, or returns the position if the cluster has been sealed after all. That seal
    /// may be another cut-over's, whose switch is stopping etcd.
    async fn give_up(&self) -> Result<Option<Position>, Error> {
        loop {
            let at = self.position().await?;
            if at.stage() != MoveStage::Following {
                return Ok(Some(at));
            }
            if let Some(switches) = self.follow_anew(&at).await? {
                self.etcd.lift_fences_before(switches).await?;
                return Ok(None);
            }
        }
    }

    /// Returns how long etcd may stay fenced before the switch begins.
    async fn check_readiness(&self, allowance: Allowance) -> Result<Duration, Error> {
        (self.tell)(News::Step("catching up with etcd".into()));
        self.catch_up().await?;
        self.copy_the_rest(&self.position().await?).await?;
        let standing = self.status(allowance).await?;
        if let Some(obstacle) = standing.obstacle() {
            return Err(refusal(obstacle));
        }
        // So that the pause has only the newest leases to read.
        self.copy_leases().await?;
        let longest = standing.forecast.and_then(|it| it.longest_pause());
        let left = longest.map(|it| it.saturating_sub(allowance.switch_time));
        Ok(left.map_or(self.patience, |it| it.min(self.patience)))
    }

    async fn fence_and_seal(&self, at: &Position) -> Result<Position, Error> {
        self.etcd.fence(at.0.switches).await?;
        let copying = async { Ok((self.catch_up().await?, self.copy_leases().await?)) };
        let ((revision, mut leases), keys) = tokio::try_join!(copying, self.count_keys())?;
        let mut tries = 1..SEALS_TRIED;
        loop {
            let rules_revision = self.rules_revision_of_etcd(at).await?;
            let (is_fenced, now) = tokio::try_join!(self.etcd.is_fenced(), self.etcd.header())?;
            if !is_fenced || now.revision != revision {
                return Err(refusal("etcd can still take writes: its alarm was lifted"));
            }
            let contents = MovedContents {
                revision,
                keys,
                leases: digest_of_leases(leases),
                rules_revision,
            };
            match self
                .enter(at, Step::Seal(contents), MoveStage::Sealed)
                .await
            {
                Err(_) if tries.next().is_some() => leases = self.copy_leases().await?,
                outcome => return outcome,
            }
        }
    }

    /// Takes a step into `stage`. One that was sent twice is refused the second time, which is no failure.
    async fn enter(&self, at: &Position, step: Step, stage: MoveStage) -> Result<Position, Error> {
        let outcome = self.step(at, step).await;
        if outcome.is_err() {
            let now = self.position().await?;
            if now.stage() == stage && now.0.switches <= at.0.switches + 2 {
                return Ok(now);
            }
        }
        outcome
    }

    /// An etcd that runs would renew leases that the cluster ends, and serve old values.
    async fn await_stop(&self) -> Result<(), Error> {
        let deadline = Instant::now() + self.patience;
        loop {
            let members = self.etcd.endpoints.iter().zip(self.etcd.presences().await);
            let running = members.filter_map(|(url, presence)| match presence {
                Presence::Etcd => Some(format!("etcd still runs at {url}")),
                Presence::Unknown => Some(format!(
                    "etcd may still run at {url}, which is open but gives no answer: kill it, or \
                     check the TLS flags"
                )),
                Presence::Gone => None,
            });
            match Vec::from_iter(running) {
                running if running.is_empty() => return Ok(()),
                running if Instant::now() > deadline => return Err(refusal(running.join("; "))),
                _ => sleep(4 * LOOK_EVERY).await,
            }
        }
    }

    /// Lets etcd go on. The cluster follows it again.
    pub async fn abandon(&self) -> Result<(), Error> {
        let at = self.position().await?;
        if at.stage() != MoveStage::Open {
            self.check_pair(&at).await?;
        }
        let switches = self.unseal().await?;
        self.etcd.lift_fences_before(switches).await
    }

    /// Returns the count of stages.
    async fn unseal(&self) -> Result<u64, Error> {
        loop {
            let at = self.position().await?;
            if at.stage() == MoveStage::Open {
                return Err(Error::WrongKind(
                    "the cluster has taken etcd's place: go back with `tidewater export`",
                ));
            }
            if let Some(switches) = self.follow_anew(&at).await? {
                return Ok(switches);
            }
        }
    }

    /// After this no cut-over that has begun can go on, and no holder counts on a renewal of the cluster's.
    /// Returns the count of stages, or `None` if the cluster no longer stands `at`.
    async fn follow_anew(&self, at: &Position) -> Result<Option<u64>, Error> {
        let at = match self
            .step(at, Step::Enter(MoveStage::Following.into()))
            .await
        {
            Err(error) if error.is_overtaken() => return Ok(None),
            outcome => outcome?,
        };
        let renewed = self.ask_position(true).await?.0.longest_renewed_ttl;
        if renewed > 0 {
            (self.tell)(News::Step(format!(
                "clients have renewed leases on Tidewater, which etcd does not know: waiting {renewed} s"
            )));
            sleep(Duration::from_secs(renewed.unsigned_abs())).await;
        }
        Ok(Some(at.0.switches))
    }
}

impl Error {
    fn is_overtaken(&self) -> bool {
        matches!(self, Self::Cluster(error) if error.is(&MOVE_OVERTAKEN))
    }
}
