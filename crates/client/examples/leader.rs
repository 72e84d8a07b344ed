//! Does a job on whichever copy of this program leads. Start several, and kill the leader.
//!
//! `cargo run -p tidewater-client --example leader -- NAME [ENDPOINTS]`

use std::{env, error::Error, time::Duration};

use tidewater_client::{Client, Config, Grant};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let name = env::args().nth(1).ok_or("usage: leader NAME [ENDPOINTS]")?;
    let endpoints = env::args().nth(2).unwrap_or("127.0.0.1:2379".into());
    let client = Client::new(Config::new(endpoints.split(','))?)?;
    loop {
        let session = client.session(Duration::from_secs(5)).await?;
        println!("standing for election");
        let leadership = match session.campaign("/election/example", name.clone()).await {
            Err(tidewater_client::Error::SessionLost) => continue,
            outcome => outcome?,
        };
        println!("leading with token {}", leadership.token());
        tokio::select! {
            () = leadership.ended() => println!("no longer sure of leading"),
            error = work(&leadership, &name) => println!("stopped: {error}"),
        }
    }
}

async fn work(leadership: &Grant, name: &str) -> tidewater_client::Error {
    loop {
        // If this process was paused and replaced, the cluster refuses the write.
        match leadership.put("/example/worker", name.to_owned()).await {
            Ok(revision) => println!("wrote revision {revision}"),
            Err(error) => return error,
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
