//! Services and a job that stand for election. Each prints its beliefs, one a line.

use std::{env, time::Duration};

use tidewater_client::{
    Client, Config, Error, Fence, Grant, GrantState, KeyRange, Operation, Plan, RegistrationState,
    Result, Revision, Service, Session, Txn,
};
use tokio::{
    signal::unix::{SignalKind, signal},
    time::{sleep, timeout},
};

use crate::belief::{Belief, Facts, LEADER, Scope, TTL, now};

pub const ELECTION: &str = "settlement";
pub const SERVICE: &str = "workers";
pub const STEP: Duration = Duration::from_millis(50);
/// Longer than a job is given once its lock is in doubt, so that it has to be killed.
const JOB_WINDS_DOWN_FOR: Duration = Duration::from_millis(1500);

fn report(belief: Belief) {
    println!("{}", serde_json::to_string(&belief).unwrap());
}

fn client() -> Client {
    let endpoints = env::var("TIDEWATER_ENDPOINTS").unwrap();
    let client = Client::new(Config::new(endpoints.split(',')).unwrap()).unwrap();
    client.with_timeout(Duration::MAX).with_stale_after(TTL)
}

async fn write(client: &Client, fence: &Fence) {
    let (sent, txn) = (now(), Txn::new().then(Operation::put("ledger", "entry")));
    let revision = match client.guarded(fence, txn).await {
        Ok(reply) => Some(reply.header.unwrap().revision),
        Err(Error::Fenced) => None,
        Err(Error::OutcomeUnknown(_)) => return,
        Err(error) => panic!("{error}"),
    };
    report(Belief::Wrote {
        token: fence.token.0,
        sent,
        revision,
    });
}

async fn keep_writing(client: &Client, fence: &Fence) {
    loop {
        write(client, fence).await;
        sleep(STEP).await;
    }
}

/// Asks before each step, as a careful holder does. The step itself cannot be called back.
async fn keep_acting(Revision(token): Revision, may_act: impl Fn() -> bool) {
    loop {
        let began = now();
        if !may_act() {
            return;
        }
        sleep(STEP).await;
        let ended = now();
        report(Belief::Acted {
            token,
            began,
            ended,
        });
    }
}

/// Runs under `tidewater elect`, and never asks whether it still may.
pub async fn job() {
    let mut terminated = signal(SignalKind::terminate()).unwrap();
    let fence = env::var("TIDEWATER_FENCE").unwrap();
    let (token, key) = fence.split_once(':').unwrap();
    let fence = Fence {
        key: key.to_owned().into(),
        token: Revision(token.parse().unwrap()),
    };
    let client = client();
    tokio::select! {
        () = keep_acting(fence.token, || true) => {}
        () = keep_writing(&client, &fence) => {}
        () = async { terminated.recv().await; sleep(JOB_WINDS_DOWN_FOR).await } => {}
    }
}

/// Stands for election, registers and follows both, through the library, until SIGTERM.
pub async fn service(name: &str) {
    let mut terminated = signal(SignalKind::terminate()).unwrap();
    let (client, mut session) = (client(), None);
    let failure = tokio::select! {
        failure = stand(&client, name, &mut session) => failure,
        failure = register(&client, name) => failure,
        failure = observe(&client) => failure,
        failure = discover(&client) => failure,
        _ = terminated.recv() => Ok(()),
    };
    failure.unwrap();
    if let Some(session) = session {
        session.close().await.unwrap();
    }
}

/// Does what [`service`] does, with one call.
pub async fn joined_service(name: &str) {
    let mut terminated = signal(SignalKind::terminate()).unwrap();
    let (client, queue) = (client(), KeyRange::prefix(format!("{ELECTION}/").into()));
    let plan = Plan::new(TTL)
        .register(SERVICE, name, name)
        .discover(SERVICE)
        .follow(queue.clone())
        .elect(ELECTION, name)
        // Other nodes would be a way round the relay.
        .only_given_endpoints();
    let instance = tokio::select! {
        instance = client.join(plan) => instance.unwrap(),
        _ = terminated.recv() => return,
    };
    let stand = async {
        loop {
            lead(&client, &instance.campaign(ELECTION).await?).await;
        }
    };
    let observe = async {
        let mut queue = instance.view(&queue)?;
        loop {
            let tokens = queue.entries().values().map(|kv| kv.create_revision);
            show_leader(tokens.min(), || queue.is_stale());
            timeout(STEP, queue.updated()).await.unwrap_or(Ok(()))?;
        }
    };
    let failure = tokio::select! {
        failure = stand => failure,
        failure = show_state(name, || instance.state()) => failure,
        failure = observe => failure,
        failure = show_instances(instance.service(SERVICE).unwrap()) => failure,
        _ = terminated.recv() => Ok(()),
    };
    failure.unwrap();
    instance.leave(async {}).await.unwrap();
}

async fn stand(client: &Client, name: &str, session: &mut Option<Session>) -> Result<()> {
    loop {
        let session = session.insert(client.wait_for_session(TTL).await?);
        match session.campaign(ELECTION, name).await {
            Err(Error::SessionLost) => {}
            grant => lead(client, &grant?).await,
        }
    }
}

async fn lead(client: &Client, grant: &Grant) {
    while grant.changed_from(GrantState::InDoubt).await == GrantState::Held {
        tokio::select! {
            () = keep_acting(grant.token(), || grant.is_held()) => {}
            () = keep_writing(client, grant.fence()) => {}
        }
    }
    // As a step that was paused between asking and writing would.
    write(client, grant.fence()).await;
}

/// The time is taken first, so that a pause in between cannot make the view look worse.
fn show(scope: Scope, facts: impl FnOnce() -> Option<Facts>) {
    let at = now();
    let facts = facts();
    report(Belief::Showed { scope, at, facts });
}

async fn register(client: &Client, name: &str) -> Result<()> {
    let registration = loop {
        match client.register(SERVICE, name, name, TTL).await {
            Err(Error::SessionLost) => {}
            outcome => break outcome?,
        }
    };
    show_state(name, || registration.state()).await
}

async fn show_state(name: &str, state: impl Fn() -> RegistrationState) -> Result<()> {
    loop {
        show(Scope::Instance(name.into()), || {
            let is_listed = state() == RegistrationState::Listed;
            is_listed.then(|| [(name.into(), name.into())].into())
        });
        sleep(STEP).await;
    }
}

async fn observe(client: &Client) -> Result<()> {
    let mut leaders = client.observe(ELECTION).await?;
    loop {
        let token = leaders.current().map(|kv| kv.create_revision);
        show_leader(token, || leaders.is_stale());
        timeout(STEP, leaders.updated()).await.unwrap_or(Ok(()))?;
    }
}

fn show_leader(token: Option<i64>, is_stale: impl Fn() -> bool) {
    let facts = token
        .into_iter()
        .map(|token| (LEADER.into(), token.to_string()));
    show(Scope::Leader, || (!is_stale()).then(|| facts.collect()));
}

async fn discover(client: &Client) -> Result<()> {
    show_instances(client.discover(SERVICE).await?).await
}

async fn show_instances(mut service: Service) -> Result<()> {
    loop {
        show(Scope::Instances, || {
            let instances = service.instances().into_iter();
            let facts = instances.map(|one| (one.id, one.value.escape_ascii().to_string()));
            (!service.is_stale()).then(|| facts.collect())
        });
        timeout(STEP, service.updated()).await.unwrap_or(Ok(()))?;
    }
}
