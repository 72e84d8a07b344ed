//! Leaves while it works under a grant. `tests/go/beliefs/leaving_test.go` has what it is told.

use std::time::Duration;

use tidewater_client::{AssignOptions, Client, Config, Grant, Joined, Plan, Result, Share};
use tokio::{
    io::{AsyncBufReadExt, BufReader, Lines, Stdin, stdin},
    task::JoinHandle,
};

type Orders = Lines<BufReader<Stdin>>;

pub async fn run(endpoint: &str, ttl: u64, way: &str) -> crate::Outcome {
    let mut orders = BufReader::new(stdin()).lines();
    while let Some(kind) = orders.next_line().await? {
        let mut plan = Plan::new(Duration::from_secs(ttl)).only_given_endpoints();
        if kind == "lead" {
            plan = plan.elect("job", "");
        }
        let instance = Client::new(Config::new([endpoint])?)?.join(plan).await?;
        let session = instance.session().ok_or("it has no session")?;
        let leaving = if kind == "partition" {
            let options = AssignOptions {
                gather: Duration::ZERO,
                ..AssignOptions::new(1)
            };
            let mut assignment = session.assign("job", options).await?;
            let partition = assignment.next().await?;
            work(instance, &partition, way, &mut orders).await?
        } else {
            let grant = match kind.as_str() {
                "lock" => session.lock("job").await?,
                "read" => session.lock_shared("job", Share::Read).await?,
                "permit" => session.lock_shared("job", Share::Limit(2)).await?,
                _ => instance.campaign("job").await?,
            };
            work(instance, &grant, way, &mut orders).await?
        };
        if let Some(leaving) = leaving {
            leaving.await??;
        }
        println!("left");
    }
    Ok(())
}

/// Returns the task that is still waiting to have left, if there is one.
async fn work(
    instance: Joined,
    grant: &Grant,
    way: &str,
    orders: &mut Orders,
) -> std::result::Result<Option<JoinHandle<Result<()>>>, Box<dyn std::error::Error>> {
    let spare = grant.session().lock("spare").await?;
    println!("working");
    orders.next_line().await?;
    let way_out = leave(instance, way.to_owned());
    let mut leaving = None;
    if way == "own" {
        tokio::select! {
            left = way_out => left?,
            () = grant.ended() => {}
        }
    } else {
        leaving = Some(tokio::spawn(way_out));
    }
    grant.ended().await;
    if let Some(abandoned) = leaving.take_if(|_| way == "abandoned") {
        abandoned.abort();
    }
    drop(spare);
    println!("told");
    orders.next_line().await?;
    Ok(leaving)
}

async fn leave(instance: Joined, way: String) -> Result<()> {
    let session = || instance.session().unwrap();
    let drain = async { drop(session().lock("drain").await.unwrap()) };
    match way.as_str() {
        "session" => session().close().await,
        "client" => Ok(()),
        _ => instance.leave(drain).await,
    }
}
