//! Starting an instance in one call, and stopping it in order.
//!
//! It takes [one round trip](super::at_once) where it can. Over etcd's API it takes these:
//!
//! ```text
//! 1. the grant          beside  one read of all ranges
//! 2. one write of the keys and candidacies, which also reads who is ahead
//!                       beside  all watch creations
//! 3. watches on the instance's own keys and on its predecessors, which `join` does not wait for
//! ```
//!
//! The views and the registration each run as a task, so that they can go on behind a `join` that
//! has returned with the views of a file.

use std::{future::pending, sync::Arc, time::Duration};

use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    KeyRange,
    client::calls::Client,
    error::{Error, Result},
    join::{
        at_once::{self, Start},
        plan::Plan,
        presence::Presence,
    },
    recipes::grant::{Grant, GrantState},
    registry::{keys::prefix_of, registration::RegistrationState, service::Service},
    routing::{connection::ConnectionState, retry::Rejections},
    session::handle::{Session, Sessions},
    task::Task,
    watch::{
        board::{Board, Scribe, Stage},
        view::View,
        view_file::ViewFile,
    },
};

/// With a good view file, `join` waits no longer than this for the cluster.
const WAIT_WITH_FILE: Duration = Duration::from_secs(1);
/// An outage must not use up the time that the instance has for draining.
const DEREGISTER_LIMIT: Duration = Duration::from_secs(2);

/// An instance that has joined: its session, its views and its candidacies.
///
/// If the session is lost, it opens another and puts its keys again. Dropping it ends its grants, and
/// revokes the session in the background once they have been dropped.
#[must_use = "dropping it ends the session"]
pub struct Joined {
    client: Client,
    plan: Arc<Plan>,
    board: Board,
    view_file: Option<ViewFile>,
    sessions: Arc<Sessions>,
    phase: watch::Sender<Phase>,
    /// The outcome of the latest attempt to register for the first time.
    presence: watch::Receiver<Option<Result<Arc<Presence>>>>,
    registrar: Task<()>,
    _upkeep: Vec<Task<()>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Standby,
    Active,
    Leaving,
}

impl Client {
    /// Opens a session, puts the plan's keys, takes its views at one revision and enters its elections.
    ///
    /// It waits through any outage: give it a timeout if need be. If it fails or is cancelled, the
    /// session is revoked. With a good [view file](Plan::view_file) it returns within about a
    /// second whatever the cluster's state, and the start goes on in the background.
    pub async fn join(&self, plan: Plan) -> Result<Joined> {
        plan.check()?;
        let (client, plan) = (self.for_instance(), Arc::new(plan));
        let ranges: Arc<[_]> = plan.ranges.iter().cloned().collect();
        let view_file = plan.view_file.clone().map(|(path, max_age)| ViewFile {
            path,
            max_age,
            endpoints: self
                .router
                .dialler
                .given()
                .iter()
                .map(ToString::to_string)
                .collect(),
        });
        let saved = match &view_file {
            Some(file) => file.load(&ranges).await,
            None => None,
        };
        let (board, scribe) = Board::start(&client, ranges, saved.as_ref());
        let joined = Joined::start(client, plan, (board, scribe), view_file);
        tokio::select! {
            biased;
            started = joined.started() => started?,
            () = self.out_of_reach(), if saved.is_some() => {
                tracing::warn!("the cluster is out of reach: starting with the view file");
            }
        }
        Ok(joined)
    }

    async fn out_of_reach(&self) {
        let mut state = self.router.state.subscribe();
        let has_failed = |state: &_| {
            matches!(state, ConnectionState::Disconnected(cause)
            if cause.code == tidewater_wire::Code::Unavailable)
        };
        let _ = timeout(WAIT_WITH_FILE, state.wait_for(has_failed)).await;
    }
}

impl Joined {
    fn start(
        client: Client,
        plan: Arc<Plan>,
        (board, scribe): (Board, Scribe),
        view_file: Option<ViewFile>,
    ) -> Self {
        let sessions = Sessions::new(&client, plan.ttl, None);
        let phase = watch::Sender::new(if plan.is_standby {
            Phase::Standby
        } else {
            Phase::Active
        });
        let (registered, presence) = watch::channel(None);
        let registrar = {
            let (client, sessions, plan) = (client.clone(), sessions.clone(), plan.clone());
            let (board, mut phase) = (board.clone(), phase.subscribe());
            let scribe = Some(scribe).filter(|_| !plan.is_standby);
            async move {
                let _ = phase.wait_for(|&phase| phase == Phase::Active).await;
                let (mut made, orphans) = match scribe {
                    Some(scribe) => match at_once::start(&client, &plan, scribe).await {
                        Start::Made(made) => (Some(made), None),
                        Start::Unanswered(orphans) => (None, Some(orphans)),
                        Start::NotMade => (None, None),
                    },
                    None => (None, None),
                };
                let mut rejections = Rejections::default();
                loop {
                    // Nobody is sent to an instance that cannot read its config.
                    let listed = board.reached(Stage::Listed);
                    let outcome = match made.take() {
                        Some(made) => {
                            match Presence::adopt(&client, &sessions, &plan, made).await {
                                Err(Error::SessionLost) => {
                                    sessions.latest().inspect(|lost| lost.lease().close());
                                    continue;
                                }
                                outcome => outcome,
                            }
                        }
                        None => {
                            Presence::establish(
                                &client,
                                &sessions,
                                &plan,
                                orphans.as_deref(),
                                listed,
                            )
                            .await
                        }
                    };
                    let outcome = outcome.map(Arc::new);
                    registered.send_replace(Some(outcome.clone()));
                    match outcome {
                        Ok(_) => break,
                        Err(Error::SessionLost) => return,
                        Err(error) => tracing::error!(%error, "cannot register"),
                    }
                    // It may hold some of the keys.
                    if let Some(session) = sessions.latest() {
                        session.lease().close();
                    }
                    rejections.pause().await;
                }
                // The start's own write has deleted those that were there before this.
                let seen = sessions.latest().map(|it| it.lease().granted_at);
                let sweep = |orphan| Some(at_once::sweep(&client, orphan, seen?));
                let _sweeps = Vec::from_iter(orphans.into_iter().flatten().map(sweep));
                sessions.keep_replacing().await;
            }
        };
        let saving = view_file
            .clone()
            .map(|file| Task::spawn(file.keep(board.clone())));
        let learning = plan
            .learns_nodes
            .then(|| Task::spawn(client.patient().keep_learning_nodes()));
        Self {
            registrar: Task::spawn(registrar),
            _upkeep: saving.into_iter().chain(learning).collect(),
            client,
            plan,
            board,
            view_file,
            sessions,
            phase,
            presence,
        }
    }

    async fn started(&self) -> Result<()> {
        self.board.reached(Stage::Watching).await?;
        if self.plan.is_standby {
            return Ok(());
        }
        let presence = self.presence_unless(|_| true).await?;
        presence.obstacle.clone().map_or(Ok(()), Err)
    }

    /// A view of a range that the plan follows. Each call makes one that starts from the present.
    ///
    /// A view that is not read holds up nothing. It skips to the present when it is next awaited.
    pub fn view(&self, range: &KeyRange) -> Result<View> {
        let unplanned = || Error::Invalid(format!("the plan does not follow {range:?}"));
        let (entries, reader) = self.board.read(range).ok_or_else(unplanned)?;
        Ok(View::shared(&self.client, range.clone(), entries, reader))
    }

    /// A view of a service that the plan discovers.
    pub fn service(&self, service: &str) -> Result<Service> {
        let prefix = prefix_of(service)?;
        let view = self.view(&KeyRange::prefix(prefix.clone().into()))?;
        Ok(Service::new(view, &prefix))
    }

    /// Ends a [standby](Plan::standby), and waits through any outage until the instance has put its
    /// keys and entered its elections. Cancelling the wait does not stop that.
    ///
    /// It fails while the cluster rejects the instance, unless that is for a limit or for space.
    /// The instance keeps trying either way, until it leaves.
    pub async fn register(&self) -> Result<()> {
        self.enter(Phase::Active);
        self.unless_leaving(self.presence()).await.map(drop)
    }

    /// The latest session. There is none in standby, or until the cluster has first been reached.
    pub fn session(&self) -> Option<Session> {
        self.sessions.latest()
    }

    /// `Listed` if all the plan's keys are, and otherwise the state of one that is not.
    pub fn state(&self) -> RegistrationState {
        match &*self.presence.borrow() {
            Some(Ok(presence)) if *self.phase.borrow() == Phase::Active => presence.state(),
            _ => RegistrationState::Unlisted,
        }
    }

    /// Waits until the state is no longer `known`, and returns it.
    /// It fails as [`Self::register`] does.
    pub async fn changed_from(&self, known: RegistrationState) -> Result<RegistrationState> {
        if self.state() == known {
            let change = async { self.presence().await?.changed_from(known).await };
            match self.unless_leaving(change).await {
                Err(Error::SessionLost) if known == RegistrationState::Unlisted => pending().await,
                Err(Error::SessionLost) => {}
                outcome => return outcome,
            }
        }
        Ok(self.state())
    }

    /// Waits to win one of the plan's elections, through any outage and any loss of the session.
    ///
    /// Cancelling the wait keeps the place. Once the grant has been dropped or lost, the instance
    /// stands again only when this is called again. It fails with [`Error::SessionLost`] only when
    /// the instance is leaving.
    pub async fn campaign(&self, name: impl AsRef<[u8]>) -> Result<Grant> {
        let name = name.as_ref();
        if !self.plan.elections.contains_key(name) {
            let name = name.escape_ascii();
            return Err(Error::Invalid(format!(
                "the plan has no election \"{name}\""
            )));
        }
        let won = async {
            let (presence, mut rejections) = (self.presence().await?, Rejections::default());
            loop {
                match presence.campaign(&self.client, name).await {
                    Err(error) if error.is_passing() => tracing::error!(%error, "cannot stand"),
                    outcome => return outcome,
                }
                rejections.pause().await;
            }
        };
        let outcome = self.unless_leaving(won).await;
        self.withdraw_if_leaving();
        outcome
    }

    /// Runs `work` whenever the instance leads, and cancels it as soon as that is in doubt or over.
    /// Each time that the instance leads again, `work` is called afresh.
    ///
    /// It returns once the instance has left. If `work` returns, it resigns, waits up to a TTL for that,
    /// and returns the same. The result of `work` is passed over if the leadership had ended by then.
    pub async fn lead<E: From<Error>>(
        &self,
        name: impl AsRef<[u8]>,
        mut work: impl AsyncFnMut(&Grant) -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        loop {
            let grant = match self.campaign(name.as_ref()).await {
                Err(Error::SessionLost) => return Ok(()),
                won => won?,
            };
            while grant.changed_from(GrantState::InDoubt).await == GrantState::Held {
                tokio::select! {
                    biased;
                    () = grant.ended() => {}
                    outcome = work(&grant) => if grant.is_held() {
                        // So that the caller's next try does not find this key ahead.
                        let _ = timeout(self.plan.ttl, grant.release()).await;
                        return outcome;
                    },
                }
            }
        }
    }

    /// Undoes the start, in this order:
    ///
    /// 1. Deletes the keys, waiting at most 2 s, and gives up the elections that are not won.
    /// 2. Runs `drain`, while the session is still renewed and its grants are still held.
    /// 3. Ends the grants, and waits until they have been dropped.
    /// 4. Revokes the session, which hands over its leaderships.
    ///
    /// It fails if the last two take longer than the client's timeout. They then go on in the
    /// background, and the session expires at the latest.
    pub async fn leave(&self, drain: impl Future<Output = ()>) -> Result<()> {
        self.enter(Phase::Leaving);
        self.registrar.abort();
        let presence = self.presence().await;
        self.withdraw_if_leaving();
        match presence {
            Ok(presence) => tokio::select! {
                // The session goes on trying, and its end takes the keys with it.
                _ = presence.deregister(&self.client) => {}
                () = sleep(DEREGISTER_LIMIT) => {}
            },
            // It may have put some of its keys, and cannot have won anything.
            Err(_) => _ = self.sessions.close(),
        }
        drain.await;
        let session = self.sessions.close();
        if let Some(file) = &self.view_file {
            file.save(&self.board).await;
        }
        match session {
            Some(session) => session.lease().closed_in_time().await,
            None => Ok(()),
        }
    }

    fn enter(&self, next: Phase) {
        self.phase.send_modify(|phase| *phase = next.max(*phase));
    }

    fn withdraw_if_leaving(&self) {
        if let (Some(Ok(presence)), Phase::Leaving) =
            (&*self.presence.borrow(), *self.phase.borrow())
        {
            presence.withdraw();
        }
    }

    async fn presence(&self) -> Result<Arc<Presence>> {
        self.presence_unless(|error| !error.is_passing()).await
    }

    /// Waits until the instance has registered, or its latest attempt has an error that `counts`.
    async fn presence_unless(&self, counts: impl Fn(&Error) -> bool) -> Result<Arc<Presence>> {
        let mut presence = self.presence.clone();
        let is_settled = |latest: &Option<Result<_>>| {
            latest
                .as_ref()
                .is_some_and(|outcome| outcome.as_ref().err().is_none_or(&counts))
        };
        let settled = presence.wait_for(is_settled).await;
        settled
            .ok()
            .and_then(|outcome| outcome.clone())
            .unwrap_or(Err(Error::SessionLost))
    }

    async fn unless_leaving<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut phase = self.phase.subscribe();
        let leaving = async { _ = phase.wait_for(|&phase| phase == Phase::Leaving).await };
        tokio::select! {
            biased;
            () = leaving => Err(Error::SessionLost),
            outcome = work => outcome,
        }
    }
}

impl Drop for Joined {
    fn drop(&mut self) {
        self.sessions.close();
    }
}

impl std::fmt::Debug for Joined {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Joined")
            .field("state", &self.state())
            .finish_non_exhaustive()
    }
}
