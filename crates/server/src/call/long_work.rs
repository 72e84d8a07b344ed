//! A call's wait for a worker, or for room on the link. [`tidewater_flow::long_work`] has the rules.

use std::{
    pin::pin,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use tidewater_flow::long_work::{Lane, Path, Tenure, is_quick, patience};
use tidewater_state::{Body, Caller, ListPage, Listing, Reply, State};
use tidewater_wire::{Revision, Status, errors};
use tokio::{
    sync::SemaphorePermit,
    task::spawn_local,
    time::{sleep, timeout},
};

use super::{Call, Outbound, unshared::REVIEW_INTERVAL};
use crate::{
    front::connection::Connection,
    resources::{gate::Place, read_workers::Length},
};

/// HTTP's clients do not say when they will give up, and lose their place with their connection.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(5);
/// How often the kernel is asked about a long reply.
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// Leave to give the workers one job.
pub(super) struct WorkerTurn<'a> {
    place: Place,
    _of_connection: Option<SemaphorePermit<'a>>,
}

/// Leave to send one long reply.
pub(crate) struct LinkTurn<'a> {
    connection: &'a Rc<Connection>,
    place: Option<Place>,
    _of_connection: Option<SemaphorePermit<'a>>,
    weight: usize,
    began: Instant,
    is_over: bool,
}

impl WorkerTurn<'_> {
    pub fn finish(self) {
        self.place.finish();
    }
}

impl Call {
    /// `None` if the call waits for as long as it takes. One that has written must not be refused.
    fn time_left(&self) -> Option<Duration> {
        let stated = self.deadline.map(|at| at - tokio::time::Instant::now());
        let time_left = stated.or(self.on_gateway.then_some(GATEWAY_TIMEOUT));
        time_left.filter(|_| !self.has_proposed())
    }

    /// Refuses the call unless its `turn` comes while there is time to use it.
    async fn in_time<T>(&self, turn: impl AsyncFnOnce(Duration) -> T) -> Result<T, Status> {
        match self.time_left() {
            Some(left) => (timeout(patience(left), turn(left)).await).map_err(|_| errors::REFUSED),
            None => Ok(turn(Duration::MAX).await),
        }
    }

    /// Take the job's snapshot only after this, or it would keep every value that is replaced meanwhile.
    async fn turn_at_workers(&self) -> Result<WorkerTurn<'_>, Status> {
        self.in_time(async |left| self.wait_for_workers(left).await)
            .await
    }

    async fn wait_for_workers(&self, time_left: Duration) -> WorkerTurn<'_> {
        let (connection, gate) = (&self.connection, &self.server().long_reads);
        WorkerTurn {
            _of_connection: connection.heavy_reads.acquire().await.ok(),
            place: gate.enter(&connection.to_workers, 1, time_left).await,
        }
    }

    /// Reads about `bytes` of a list on a worker. One that has begun is not refused.
    pub async fn read_page(
        &self,
        listing: &Listing,
        bytes: usize,
        is_first: bool,
    ) -> Result<ListPage, Status> {
        let turn = match is_first {
            true => self.turn_at_workers().await?,
            false => (self.wait_for_workers(self.time_left().unwrap_or(Duration::MAX))).await,
        };
        let unread = self.read_now(|state, caller| state.next_page(caller, listing));
        let (unread, history) = (unread.await?, Arc::clone(self.backend().history()));
        let job = move || unread.read(bytes, &*history);
        let page = self.server().workers.run(Length::Short, job).await??;
        turn.finish();
        Ok(page)
    }

    /// As [`Call::read`], for a reply that may be left to a worker. It is then read again at its turn.
    pub async fn read_reply(
        &self,
        serializable: bool,
        mut read: impl FnMut(&State, &Caller) -> Result<Reply, Status>,
    ) -> Result<(Revision, Body), Status> {
        let reply = self.read(serializable, &mut read).await?;
        if reply.is_cheap() {
            return Ok((reply.revision, self.body(reply).await?));
        }
        drop(reply);
        Box::pin(async {
            let turn = self.turn_at_workers().await?;
            self.finish_in_turn(self.read_now(read).await?, turn).await
        })
        .await
    }

    /// The same, for a `read` that is itself too slow for the shard.
    pub async fn read_reply_slowly(
        &self,
        serializable: bool,
        read: impl FnOnce(&State, &Caller) -> Result<Reply, Status> + Send + 'static,
    ) -> Result<(Revision, Body), Status> {
        let (reply, turn) = self.read_on_worker(serializable, read).await?;
        self.finish_in_turn(reply, turn).await
    }

    pub(super) async fn read_on_worker<T: Send + 'static>(
        &self,
        serializable: bool,
        read: impl FnOnce(&State, &Caller) -> Result<T, Status> + Send + 'static,
    ) -> Result<(T, WorkerTurn<'_>), Status> {
        self.catch_up(serializable).await?;
        // A stranger takes no place in line.
        self.caller()?;
        let turn = self.turn_at_workers().await?;
        let snapshot = self.read_now(|state, caller| Ok((state.clone(), caller.clone())));
        let (state, caller) = snapshot.await?;
        let job = move || read(&state, &caller);
        Ok((self.server().workers.run(Length::Short, job).await??, turn))
    }

    async fn finish_in_turn(
        &self,
        reply: Reply,
        turn: WorkerTurn<'_>,
    ) -> Result<(Revision, Body), Status> {
        let (revision, body) = (reply.revision, self.finish_on_worker(reply).await?);
        turn.finish();
        Ok((revision, self.loaded(body).await?))
    }

    /// Waits until a reply of this `weight` may be sent, and calls `review` now and then meanwhile.
    pub async fn turn_on_link(
        &self,
        weight: usize,
        mut review: impl FnMut() -> Result<(), Status>,
    ) -> Result<LinkTurn<'_>, Status> {
        let enter = async |left| {
            let of_connection = self.turn_on_connection().await;
            let place = tokio::select! {
                biased;
                place = self.enter_lane(Lane::Usual, weight, left) => place,
                place = self.enter_lane(Lane::Light, weight, left) => place,
                place = self.enter_lane(Lane::Quick, weight, left) => place,
                place = self.enter_lane(Lane::Near, weight, left) => place,
            };
            (place, of_connection)
        };
        let mut entering = pin!(self.in_time(enter));
        let (place, of_connection) = loop {
            review()?;
            if let Ok(place) = timeout(REVIEW_INTERVAL, &mut entering).await {
                break place?;
            }
        };
        Ok(LinkTurn {
            connection: &self.connection,
            place: Some(place),
            _of_connection: of_connection,
            weight,
            began: Instant::now(),
            is_over: false,
        })
    }

    /// Waits until few long replies share the connection, or they leave it idle, as paused streams do.
    async fn turn_on_connection(&self) -> Option<SemaphorePermit<'_>> {
        let connection = &self.connection;
        let _first_in_line = connection.to_long_replies.lock().await;
        let idle = async {
            while connection.backlogs.replies.awaits_connection() || connection.has_unsent() {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            permit = connection.long_replies.acquire() => permit.ok(),
            () = idle => None,
        }
    }

    async fn enter_lane(&self, lane: Lane, weight: usize, time_left: Duration) -> Place {
        let (server, connection) = (self.server(), &self.connection);
        let is_open = || {
            let (reply, link) = (
                (path_of(connection), weight),
                server.backend.network_queue(),
            );
            (server.congestion.lock()).opens(lane, reply, link, Instant::now())
        };
        let (gate, approach) = (
            server.long_replies(lane),
            &connection.to_link[lane as usize],
        );
        loop {
            while !is_open() {
                sleep(REVIEW_INTERVAL).await;
            }
            let place = gate.enter(approach, weight, time_left).await;
            if is_open() {
                return place;
            }
        }
    }
}

impl LinkTurn<'_> {
    /// Runs `sending`. The place is kept until the reply has crossed the link, or waits for its client
    /// to read, so neither the kernel's buffers nor slow readers mislead the gate.
    pub async fn send<T>(mut self, outbound: &Outbound, sending: impl Future<Output = T>) -> T {
        let (connection, began) = (self.connection, self.began);
        let waits_for_client = || !outbound.has_room() && connection.in_flight().is_none();
        let mut sending = pin!(sending);
        let outcome = tokio::select! {
            biased;
            outcome = &mut sending => outcome,
            () = keep(&mut self.place, connection, began, waits_for_client) => sending.await,
        };
        self.is_over = true;
        if self.place.is_some() {
            let (mut place, connection) = (self.place.take(), Rc::clone(connection));
            spawn_local(async move {
                let mut end = None;
                let has_left = || {
                    (connection.in_flight()).is_none_or(|it| it.start >= *end.get_or_insert(it.end))
                };
                keep(&mut place, &connection, began, has_left).await;
            });
        }
        outcome
    }
}

impl Drop for LinkTurn<'_> {
    fn drop(&mut self) {
        if !self.is_over {
            let congestion = &self.connection.shard.server.congestion;
            (congestion.lock()).note_abandoned(self.began.elapsed(), self.weight, Instant::now());
        }
    }
}

fn path_of(connection: &Connection) -> Path {
    Path {
        address: connection.credentials.address.ip(),
        round_trip: connection.round_trip().unwrap_or_default(),
        was_quick: connection.was_sent_quickly.get(),
    }
}

/// Gives up the `place` of a reply once that `needs_no_link`, or has had its time.
async fn keep(
    place: &mut Option<Place>,
    connection: &Connection,
    began: Instant,
    mut needs_no_link: impl FnMut() -> bool,
) {
    let (server, mut tenure) = (&connection.shard.server, Tenure::Kept);
    while tenure == Tenure::Kept {
        sleep(LOOK_EVERY).await;
        let (link, waiting) = (
            server.backend.network_queue(),
            server.long_replies(Lane::Usual).waiting(),
        );
        let (is_over, age, now) = (needs_no_link(), began.elapsed(), Instant::now());
        let path = path_of(connection);
        if is_over || !is_quick(age) {
            connection.was_sent_quickly.set(is_quick(age));
        }
        let mut congestion = server.congestion.lock();
        tenure = congestion.judge(age, link, waiting, now);
        match is_over {
            true => tenure = Tenure::Excused,
            false => congestion.note_under_way(path, age, now),
        }
    }
    if let Some(place) = place.take().filter(|_| tenure == Tenure::Excused) {
        place.finish();
    }
}
