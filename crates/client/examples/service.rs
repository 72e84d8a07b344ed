//! A whole service: it registers, follows its peers and, while it leads, writes to a database that
//! refuses any earlier leader. SIGTERM stops it in order. docs/rust.md has its settings and tables.

use std::{env::var, error::Error, time::Duration};

use rusqlite::Connection;
use tidewater_client::{Client, Config, Grant, Plan, transport::TlsFiles};
use tokio::{
    signal::unix::{SignalKind, signal},
    time::sleep,
};

#[tokio::main]
pub async fn main() -> Result<(), Box<dyn Error>> {
    let (name, db) = (var("NAME")?, Connection::open(var("DATABASE")?)?);
    let files = TlsFiles {
        ca: Some(var("TIDEWATER_CACERT")?.into()),
        identity: Some((var("TIDEWATER_CERT")?.into(), var("TIDEWATER_KEY")?.into())),
    };
    let mut config = Config::new(var("TIDEWATER_ENDPOINTS")?.split(','))?;
    config.transport.tls = Some(files.load()?);
    let plan = Plan::new(Duration::from_secs(8))
        .register("settlement", &name, format!("{name}:8080"))
        .discover("settlement")
        .elect("/election/settlement", &name);
    let instance = Client::new(config)?.join(plan).await?;
    let mut terminate = signal(SignalKind::terminate())?;

    // This is cancelled when the leadership is in doubt or lost, and called again when it is back.
    let settle = async |grant: &Grant| -> Result<(), Box<dyn Error>> {
        let (token, peers) = (grant.token().0, instance.service("settlement")?.instances());
        println!("leading with token {token} among {} peers", peers.len());
        // Claim the database before reading it, so that no earlier leader can change what was read.
        db.execute("UPDATE fence SET token = ?1 WHERE token < ?1", [token])?;
        let write =
            "INSERT INTO ledger (token, leader) SELECT token, ?1 FROM fence WHERE token = ?2";
        while db.execute(write, (&name, token))? == 1 {
            sleep(Duration::from_millis(100)).await;
        }
        // The database has seen a later leader, and the cluster will soon say so too.
        std::future::pending().await
    };
    let stop = async {
        terminate.recv().await;
        let drain = sleep(Duration::from_millis(500)); // Finish the requests in progress here.
        Ok(instance.leave(drain).await?)
    };
    tokio::try_join!(instance.lead("/election/settlement", settle), stop)?;
    Ok(())
}
