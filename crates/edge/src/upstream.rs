//! An edge's own thread. It keeps a link to one source, applies the feed, and judges the edge's health.

use std::{
    cell::Cell,
    convert::Infallible,
    io,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use prost::Message;
use tidewater_feed::{
    Asked, Pace,
    proto::{self, answer::Outcome, question::Ask},
};
use tidewater_host::uptime;
use tidewater_node::{Health, LinkReader, LinkWriter, Priority};
use tidewater_server::backend::{EdgeConfig, StartedEdge};
use tidewater_wire::Status;
use tokio::{
    sync::{Notify, oneshot},
    time::{sleep, timeout},
};

use crate::{
    BEAT,
    backend::Edge,
    choice::{self, Source},
    control, invalid, micros,
    prospects::{INTOLERABLE_LAG, Rest},
    shared::{Shared, Waiter},
};

/// A source that says nothing for this long is left. So is the link of an edge that was paused for
/// this long, unread: a lock's grant in it may be out of date.
const SILENCE: Duration = Duration::from_millis(1500);
/// So is one that confirms nothing for this long. It outlasts an election. If the next source is no
/// better, it gets twice as long, up to the second figure.
const STALL: Duration = Duration::from_secs(2);
const LONGEST_STALL: Duration = Duration::from_secs(8);
/// A source that is stopping has this long to answer the writes that it has.
const PARTING: Duration = Duration::from_secs(1);
/// An edge looks for a better source about this often.
const LOOK_AROUND: Range<Duration> = Duration::from_millis(100)..Duration::from_millis(400);
/// To move, it holds its questions up for this long and four of its source's lags, within the second figure.
const MOVE_STALL: Duration = Duration::from_millis(100);
const LONGEST_MOVE_STALL: Duration = Duration::from_secs(2);
const PROBE_EVERY: Duration = Duration::from_millis(200);
const TICK: Duration = Duration::from_millis(25);
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// Of questions, in one message.
const MESSAGE_BYTES: usize = 1 << 20;

pub async fn start(config: EdgeConfig) -> anyhow::Result<StartedEdge> {
    let shared = Arc::new(Shared::new(config));
    let (fail, failed) = oneshot::channel();
    let for_thread = Arc::clone(&shared);
    crate::spawn("upstream", Priority::Commit, async move || {
        let upstream = Upstream::new(&for_thread);
        let error = tokio::select! {
            error = upstream.keep_linked() => error,
            never = upstream.keep_house() => match never {},
        };
        for_thread.health.send_replace(Health::default());
        drop(fail.send(error));
    })?;
    let for_thread = Arc::clone(&shared);
    crate::spawn("control", Priority::Commit, || {
        control::keep_links(for_thread)
    })?;
    let history = Arc::clone(&shared.mirror.history);
    crate::spawn("history", Priority::Upkeep, async move || {
        loop {
            sleep(TICK).await;
            history.index(uptime());
            history.free_retired();
        }
    })?;
    let mut failed = Box::pin(async { failed.await.unwrap_or_else(Into::into) });
    let mut health = shared.health.subscribe();
    tokio::select! {
        _ = health.wait_for(|health| health.serving) => {}
        error = &mut failed => return Err(error),
    }
    let backend = Arc::new(Edge(shared));
    Ok(StartedEdge { backend, failed })
}

struct Upstream<'a> {
    shared: &'a Shared,
    /// When the edge's own confirmation was asked for, while it is out.
    probing_since: Cell<Option<Duration>>,
    last_probe_took: Cell<Duration>,
    /// How long the present source may confirm nothing.
    patience: Cell<Duration>,
    has_state: Cell<bool>,
    rest: Cell<Rest>,
}

/// One link's times, by the edge's clock.
struct Link {
    opened_at: Duration,
    heard_at: Cell<Duration>,
    /// The source's clock in its last message, and when that was read. The source's was no earlier then.
    clocks: Cell<Option<(Duration, Duration)>>,
    has_clocks: Notify,
    is_stopping: Cell<bool>,
    /// The edge is about to leave, and so asks nothing new.
    is_parting: Cell<bool>,
}

impl<'a> Upstream<'a> {
    fn new(shared: &'a Shared) -> Self {
        Self {
            shared,
            probing_since: Cell::new(None),
            last_probe_took: Cell::new(Duration::ZERO),
            patience: Cell::new(STALL),
            has_state: Cell::new(false),
            rest: Cell::default(),
        }
    }

    /// Returns only if the edge can never serve again.
    async fn keep_linked(&self) -> anyhow::Error {
        let (shared, mut left, mut next) = (self.shared, None, None);
        loop {
            let source = match next.take() {
                Some(source) => source,
                None => match choice::choose(shared, left.as_ref()).await {
                    Ok(source) => source,
                    Err(error) => return error,
                },
            };
            let (url, name) = (source.url.clone(), source.offer.name.clone());
            shared
                .cluster
                .get_or_init(|| source.offer.cluster.unwrap_or_default());
            tracing::info!(source = name, address = %url, "is fed by a source");
            shared.source.lock().clone_from(&name);
            shared.vitals.source.send_replace(Some(source.place));
            let opened_at = uptime();
            match self.run(source).await {
                Ok(better) => next = better,
                Err(error) => tracing::warn!(source = name, %error, "has lost its source"),
            }
            shared.vitals.source.send_replace(None);
            let lost = shared.outbox.lock().questions.note_broken_link();
            self.fail(lost);
            left = Some(url);
            sleep(BEAT.saturating_sub(uptime() - opened_at)).await;
        }
    }

    /// Succeeds if the edge has left by choice, perhaps for a source that it has found.
    async fn run(&self, mut source: Source) -> io::Result<Option<Source>> {
        let link = Link {
            opened_at: uptime(),
            heard_at: Cell::new(uptime()),
            clocks: Cell::new(None),
            has_clocks: Notify::new(),
            is_stopping: Cell::new(false),
            is_parting: Cell::new(false),
        };
        tokio::select! {
            Err(error) = self.read(&link, &mut source.reader) => Err(error),
            Err(error) = self.write(&link, &mut source.writer) => Err(error),
            better = self.find_better(&link, source.place) => Ok(Some(better)),
            () = self.outlast_stop(&link) => Ok(None),
        }
    }

    async fn outlast_stop(&self, link: &Link) {
        while !link.is_stopping.get() {
            sleep(TICK).await;
        }
        self.await_effects(PARTING).await;
    }

    /// The edge moves once its writes are answered, so that none fails. A move would cost the waiters for
    /// locks their places, so an edge that has any stays if it can.
    async fn find_better(&self, link: &Link, place: usize) -> Source {
        loop {
            sleep(rand::random_range(LOOK_AROUND)).await;
            let (lag, worst) = self.shared.vitals.prospects.lock().lags(place);
            let patience = (MOVE_STALL + 4 * worst).min(LONGEST_MOVE_STALL);
            let must_leave = lag >= INTOLERABLE_LAG;
            let oldest = self.shared.outbox.lock().questions.oldest_effect();
            if (must_leave || oldest.is_none_or(|since| uptime() < since + patience))
                && let Some(better) = choice::better_than(self.shared, place, self.rest.get()).await
            {
                link.is_parting.set(true);
                if self.await_effects(patience).await || must_leave {
                    self.rest.set(self.rest.get().after_move(uptime()));
                    return better;
                }
                link.is_parting.set(false);
                self.shared.has_output.notify_one();
            }
        }
    }

    /// Returns whether the link can now be dropped with no outcome left unknown.
    async fn await_effects(&self, patience: Duration) -> bool {
        let answered = async {
            while self
                .shared
                .outbox
                .lock()
                .questions
                .oldest_effect()
                .is_some()
            {
                sleep(Duration::from_millis(1)).await;
            }
        };
        timeout(patience, answered).await.is_ok()
    }

    async fn write(&self, link: &Link, writer: &mut LinkWriter) -> io::Result<Infallible> {
        let (shared, node) = (self.shared, &self.shared.config.node);
        let mut hello = proto::Hello {
            name: node.name.clone(),
            ..Default::default()
        };
        if self.has_state.get() {
            hello = shared.mirror.resume(hello);
        }
        let first = proto::Up {
            hello: Some(hello),
            ..Default::default()
        };
        writer.write(&first).await?;
        link.has_clocks.notified().await;
        let (mut written_at, mut pace) = (uptime(), Pace::default());
        loop {
            let (theirs, ours) = link.clocks.get().expect("the source has spoken");
            let up = {
                let mut outbox = shared.outbox.lock();
                let source_time = |time: Duration| (theirs + time).saturating_sub(ours);
                let most =
                    MESSAGE_BYTES * usize::from(!link.is_parting.get() && !link.is_stopping.get());
                proto::Up {
                    questions: outbox.questions.take_unsent(most, source_time),
                    ..std::mem::take(&mut outbox.next)
                }
            };
            if up != proto::Up::default() || uptime() >= written_at + BEAT {
                let is_full = writer.write(&up).await? >= MESSAGE_BYTES;
                written_at = uptime();
                let gap = Duration::from_micros(shared.standing.lock().gap);
                let rest = pace.rest_after(written_at, gap);
                if !(rest.is_zero() || is_full) {
                    sleep(rest).await;
                }
            } else {
                let _ = timeout(BEAT, shared.has_output.notified()).await;
            }
        }
    }

    async fn read(&self, link: &Link, reader: &mut LinkReader) -> io::Result<Infallible> {
        let mut checked_at = uptime();
        loop {
            let read = timeout(BEAT, reader.read()).await;
            let now = uptime();
            if now >= link.heard_at.get() + SILENCE {
                return Err(io::Error::other("it has been silent, or this edge paused"));
            }
            if let Ok(read) = read {
                if let Some(message) = read? {
                    self.take(link, proto::Down::decode(message).map_err(invalid)?, now)?;
                }
                link.heard_at.set(now);
            }
            if now >= checked_at + BEAT {
                checked_at = now;
                reader.check_trust()?;
                self.check_stall(link, now)?;
            }
            // The writer and the ticks share this thread.
            tokio::task::yield_now().await;
        }
    }

    fn check_stall(&self, link: &Link, now: Duration) -> io::Result<()> {
        let (patience, since) = (self.patience.get(), now - self.shared.staleness().min(now));
        if now >= since.max(link.opened_at) + patience && self.shared.config.sources.len() > 1 {
            self.patience.set((2 * patience).min(LONGEST_STALL));
            return Err(io::Error::other("it confirms no reads"));
        }
        if now >= link.opened_at + 2 * LONGEST_STALL {
            self.patience.set(STALL);
        }
        Ok(())
    }

    fn take(&self, link: &Link, down: proto::Down, now: Duration) -> io::Result<()> {
        let (shared, standing) = (self.shared, down.standing.unwrap_or_default());
        if (link.clocks)
            .replace(Some((Duration::from_micros(standing.clock), now)))
            .is_none()
        {
            link.has_clocks.notify_one();
        }
        if let Some(update) = down.update {
            let (history, is_reset) = (&shared.mirror.history, update.is_reset);
            let (before, wakes_all) = (history.head(), is_reset || update.rules.is_some());
            shared.mirror.apply(update).map_err(invalid)?;
            if is_reset && self.has_state.replace(true) {
                tracing::warn!("has missed changes, and so fetches its keys again");
                shared.want(|wants, _| wants.note_reset());
            }
            if wakes_all {
                shared.listeners.wake_all();
            } else if history.head() > before {
                shared.listeners.announce(history, before);
            }
        }
        shared.term.fetch_max(standing.term, Relaxed);
        *shared.standing.lock() = standing;
        for answer in down.answers {
            let (id, outcome) = (answer.id, answer.into_result());
            let mut outbox = shared.outbox.lock();
            if let (Ok(Outcome::Part(_) | Outcome::Joined(_)), Some(Waiter::Call(call))) =
                (&outcome, outbox.questions.waiter(id))
            {
                drop(call.send(outcome));
            } else if let Some(asked) = outbox.questions.remove(id) {
                drop(outbox);
                self.finish(asked, outcome);
            }
        }
        self.judge_health();
        link.is_stopping.set(standing.is_stopping);
        match standing.is_serving {
            true => Ok(()),
            false => Err(io::Error::other("it has stopped serving")),
        }
    }

    fn fail(&self, failed: Vec<(Asked<Waiter>, Status)>) {
        (failed.into_iter()).for_each(|(asked, status)| self.finish(asked, Err(status)));
    }

    fn finish(&self, asked: Asked<Waiter>, outcome: Result<Outcome, Status>) {
        let shared = self.shared;
        if matches!(asked.ask, Ask::Confirm(_)) && outcome.is_ok() {
            shared.complete_at.fetch_max(micros(asked.since), Relaxed);
        }
        // A send fails only if its caller has gone.
        match asked.waiter {
            Waiter::One(waiter) => drop(waiter.send(outcome)),
            Waiter::Call(call) => drop(call.send(outcome)),
            Waiter::Wants => {
                let waiters =
                    shared.want(|wants, now| wants.settle(&asked.ask, outcome.is_ok(), now));
                waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
            }
            Waiter::Probe => {
                self.probing_since.set(None);
                // One that waited out an election says nothing about the next.
                let took = uptime() - asked.since;
                let usual = took.min(self.last_probe_took.replace(took));
                shared.note_round_trip(usual);
            }
        }
    }

    async fn keep_house(&self) -> Infallible {
        let shared = self.shared;
        let (mut probed_at, mut swept_at, mut expired_at) = Default::default();
        loop {
            let now = uptime();
            let is_due = |last: &mut Duration, every| {
                let is_due = now >= *last + every;
                *last = if is_due { now } else { *last };
                is_due
            };
            if self.probing_since.get().is_none() && is_due(&mut probed_at, PROBE_EVERY) {
                self.probing_since.set(Some(now));
                shared.send(|outbox| outbox.questions.ask(Ask::Confirm(1), now, Waiter::Probe));
            }
            if is_due(&mut expired_at, 2 * BEAT) {
                let expired = shared.outbox.lock().questions.expire(now);
                self.fail(expired);
            }
            let (_, bytes) = shared.mirror.size();
            shared.want(|wants, now| {
                if wants.note_held(bytes) || is_due(&mut swept_at, SWEEP_EVERY) {
                    wants.sweep(&shared.mirror.coverage(), now);
                }
            });
            self.judge_health();
            sleep(TICK).await;
        }
    }

    fn judge_health(&self) {
        let (shared, health) = (self.shared, self.shared.examine());
        (shared.health).send_if_modified(|old| std::mem::replace(old, health) != health);
    }
}
