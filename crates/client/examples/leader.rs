//! Does a job on whichever copy of this program leads. Start several, and kill the leader, or stop
//! the cluster for a while.
//!
//! `cargo run -p tidewater-client --example leader -- NAME [ENDPOINTS]`

use std::{env, time::Duration};

use tidewater_client::{Client, Config, Error, Grant, GrantState};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let name = env::args().nth(1).ok_or("usage: leader NAME [ENDPOINTS]")?;
    let endpoints = env::args().nth(2).unwrap_or("127.0.0.1:2379".into());
    let client = Client::new(Config::new(endpoints.split(','))?)?;
    loop {
        let session = client.wait_for_session(Duration::from_secs(5)).await?;
        println!("standing for election");
        match session.campaign("/election/example", &name).await {
            Ok(leadership) => lead(&leadership, &name).await?,
            Err(Error::SessionLost) => {}
            Err(error) => return Err(error.into()),
        }
    }
}

/// Works while the leadership is held, rests while it is in doubt, and returns once it is gone.
async fn lead(leadership: &Grant, name: &str) -> Result<(), Error> {
    while leadership.changed_from(GrantState::InDoubt).await == GrantState::Held {
        println!("leading with token {}", leadership.token());
        tokio::select! {
            biased;
            () = leadership.ended() => println!("no longer sure of leading"),
            outcome = work(leadership, name) => outcome?,
        }
    }
    Ok(())
}

async fn work(leadership: &Grant, name: &str) -> Result<(), Error> {
    loop {
        // If this process was paused and replaced, the cluster refuses the write.
        match leadership.put("/example/worker", name).await {
            Ok(revision) => println!("wrote revision {revision}"),
            Err(Error::Fenced) => return Ok(()),
            // This write is harmless to repeat. Others need a read first, or a condition.
            Err(error @ (Error::Unavailable(_) | Error::OutcomeUnknown(_))) => println!("{error}"),
            Err(error) => return Err(error),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
