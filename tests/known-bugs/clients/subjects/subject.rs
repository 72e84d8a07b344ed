//! As subject.py.
use std::time::{Duration, UNIX_EPOCH};

use tidewater_client::{Client, Config, Credentials, Error, Grant, KeyRange, Plan, leader_among};
use tokio::time::sleep;

fn ms() -> u128 {
    UNIX_EPOCH.elapsed().unwrap().as_millis()
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    tracing_subscriber::fmt()
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
    let args: Vec<String> = std::env::args().collect();
    let (name, election) = (&args[1], &args[4]);
    let mut settings = Config::new(args[2].split(','))?;
    settings.credentials = args.get(5).map(|user| Credentials {
        user: user.clone(),
        password: "pw".into(),
    });
    let client = Client::new(settings)?;
    let (config, queue) = (
        KeyRange::prefix("/config/".into()),
        KeyRange::prefix(format!("{election}/").into()),
    );
    let plan = Plan::new(Duration::from_secs(args[3].parse().unwrap()))
        .register("s", name, format!("10.0.0.1:{}", std::process::id()))
        .follow(config.clone())
        .follow(queue.clone())
        .elect(election, name);
    let instance = client.join(plan).await?;
    println!("J {}", ms());
    let report = async {
        loop {
            let (at, view, queue) = (
                ms(),
                instance.view(&config).unwrap(),
                instance.view(&queue).unwrap(),
            );
            let sum: i64 = view
                .entries()
                .values()
                .map(|it| it.mod_revision % 1000003)
                .sum();
            let leader = leader_among(queue.entries().values())
                .map_or("-".into(), |it| it.value.escape_ascii().to_string());
            println!(
                "S {at} {:?} {} {} {} {} {sum} {leader}",
                instance.state(),
                view.age().as_millis(),
                view.is_stale(),
                view.revision(),
                view.entries().len()
            );
            sleep(Duration::from_millis(100)).await;
        }
    };
    let write = async {
        for n in 0.. {
            let at = ms();
            match client.put(format!("/w/{name}/{n}"), "x").await {
                Ok(revision) => println!("W {at} {} {n} {revision}", ms()),
                Err(error @ Error::OutcomeUnknown(_)) => {
                    println!("W {at} {} {n} unknown {error}", ms())
                }
                Err(error) => println!("W {at} {} {n} no {error}", ms()),
            }
            sleep(Duration::from_millis(200)).await;
        }
    };
    let work = async |grant: &Grant| -> Result<(), Error> {
        println!("B {} {}", ms(), grant.token());
        loop {
            let at = ms();
            if grant.is_held() {
                println!("L {at} {}", grant.token());
            }
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        () = report => Ok(()),
        () = write, if std::env::var("NO_WRITES").is_err() => Ok(()),
        outcome = instance.lead(election, work) => outcome,
    }
}
