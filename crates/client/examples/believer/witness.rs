//! Writes, views, watches and takes a lock through the client library, and reports all that it is
//! told, until it is killed. `tests/go/internal/witness` describes the reports, and checks them.

use std::{convert::Infallible, time::Duration};

use serde_json::{Value, json};
use tidewater_client::{
    Client, Config, Error, KeyRange, Plan, Result, Revision, View, WatchOptions,
    transport::TlsFiles,
};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout_at},
};

use crate::belief::{self, TTL};

const RANGES: usize = 16;
const WRITERS: usize = 4;
const STEP: Duration = Duration::from_millis(40);
const STEPS_IN_A_HOLD: usize = 25;
const VIEW_INTERVAL: Duration = Duration::from_millis(250);

pub async fn run(args: &[String]) -> crate::Outcome {
    let [name, endpoints, ca, cert, key] = args else {
        return Err("usage: believer witness NAME ENDPOINTS CA CERT KEY".into());
    };
    let files = TlsFiles {
        ca: Some(ca.into()),
        identity: Some((cert.into(), key.into())),
    };
    let mut config = Config::new(endpoints.split(','))?;
    (config.transport.tls, config.timeout) = (Some(files.load()?), Duration::MAX);
    let client = Client::new(config)?.with_stale_after(TTL);
    let plan = (0..RANGES).map(range).fold(Plan::new(TTL), Plan::follow);
    let instance = client.join(plan.only_given_endpoints()).await?;

    let mut tasks = JoinSet::new();
    for writer in 0..WRITERS {
        tasks.spawn(write(client.with_timeout(TTL), format!("{name}-{writer}")));
    }
    for index in 0..RANGES {
        tasks.spawn(watch(client.clone(), index));
        tasks.spawn(view(instance.view(&range(index))?, index));
    }
    loop {
        let Err(error) = hold(&client).await;
        eprintln!("{error}");
        while let Some(ended) = tasks.try_join_next() {
            eprintln!("a watch or a view has ended: {:?}", ended?);
        }
        sleep(STEP).await;
    }
}

fn prefix(index: usize) -> String {
    format!("data/{index}/")
}

fn range(index: usize) -> KeyRange {
    KeyRange::prefix(prefix(index).into())
}

async fn write(client: Client, writer: String) -> Result<()> {
    for n in 0.. {
        let (index, value) = (n % RANGES, format!("{writer}-{n}"));
        let revision = match client.put(prefix(index) + &writer, &value).await {
            Ok(Revision(revision)) => revision,
            Err(Error::OutcomeUnknown(_)) => -1,
            Err(_) => 0,
        };
        report(json!({"Kind": "wrote", "Range": index, "Value": value, "Revision": revision}));
        sleep(STEP).await;
    }
    Ok(())
}

async fn watch(client: Client, index: usize) -> Result<()> {
    let options = WatchOptions {
        from: Some(Revision(1)),
        previous_values: false,
    };
    let mut watch = client.watch(range(index), options).await?;
    loop {
        for event in watch.next().await?.events {
            let revision = event.kv.unwrap_or_default().mod_revision;
            report(json!({"Kind": "saw", "Range": index, "Revision": revision}));
        }
    }
}

async fn view(mut view: View, index: usize) -> Result<()> {
    loop {
        let before = now();
        let revisions: Vec<_> = view.entries().values().map(|kv| kv.mod_revision).collect();
        report(json!({
            "Kind": "showed", "Range": index, "Before": before, "Revision": view.revision().0,
            "ModRevisions": revisions, "Age": view.age().as_nanos(), "IsFresh": !view.is_stale(),
        }));
        let due = Instant::now() + VIEW_INTERVAL;
        while let Ok(updated) = timeout_at(due, view.updated()).await {
            updated?;
        }
    }
}

/// Takes the lock again and again, until its session is lost.
async fn hold(client: &Client) -> Result<Infallible> {
    let session = client.session(TTL).await?;
    loop {
        let grant = session.lock("lock").await?;
        for _ in 0..STEPS_IN_A_HOLD {
            let before = now();
            if grant.is_held() {
                report(json!({"Kind": "held", "Revision": grant.token().0, "Before": before}));
            }
            sleep(STEP).await;
        }
    }
}

fn now() -> u64 {
    belief::now().as_nanos() as u64
}

fn report(mut report: Value) {
    report["After"] = now().into();
    println!("{report}");
}
