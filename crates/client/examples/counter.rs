//! Adds one to a counter without losing anyone's update, and sees the change arrive on a watch.
//!
//! `cargo run -p tidewater-client --example counter -- [ENDPOINTS]`

use std::{env, error::Error};

use tidewater_client::{
    Client, Condition, Config, KeyRange, Operation, Revision, Txn, WatchOptions,
};

const KEY: &str = "/example/counter";

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let endpoints = env::args().nth(1).unwrap_or("127.0.0.1:2379".into());
    let client = Client::new(Config::new(endpoints.split(','))?)?;
    let mut watch = client
        .watch(KeyRange::Key(KEY.into()), WatchOptions::default())
        .await?;

    loop {
        let (count, changed_at) = match client.get(KEY).await? {
            Some(entry) => (str::from_utf8(&entry.value)?.parse()?, entry.mod_revision),
            None => (0u64, 0),
        };
        let increment = Txn::new()
            .when(Condition::modified_at(KEY, Revision(changed_at)))
            .then(Operation::put(KEY, (count + 1).to_string()));
        // `Error::OutcomeUnknown` ends the program here. Trying again could count twice.
        if client.txn(increment).await?.succeeded {
            break;
        }
    }

    for entry in watch
        .next()
        .await?
        .events
        .into_iter()
        .filter_map(|event| event.kv)
    {
        println!(
            "revision {}: {}",
            entry.mod_revision,
            entry.value.escape_ascii()
        );
    }
    Ok(())
}
