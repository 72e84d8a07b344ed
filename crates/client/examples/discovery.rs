//! Joins a service and prints its instances as they come and go. Start several.
//!
//! `cargo run -p tidewater-client --example discovery -- NAME [ENDPOINTS]`

use std::{env, error::Error, time::Duration};

use tidewater_client::{Client, Config};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let name = env::args()
        .nth(1)
        .ok_or("usage: discovery NAME [ENDPOINTS]")?;
    let endpoints = env::args().nth(2).unwrap_or("127.0.0.1:2379".into());
    let client = Client::new(Config::new(endpoints.split(','))?)?;

    let (address, ttl) = (format!("{name}:8080"), Duration::from_secs(5));
    let registration = client.register("example", &name, address, ttl).await?;
    let mut service = client.discover("example").await?;
    let mut interrupted = std::pin::pin!(tokio::signal::ctrl_c());
    loop {
        if service.is_stale() {
            println!("stale: last confirmed {:.0?} ago", service.age());
        } else {
            println!("revision {}: {:?}", service.revision(), service.instances());
        }
        tokio::select! {
            updated = service.updated() => updated?,
            _ = &mut interrupted => return Ok(registration.deregister().await?),
        }
    }
}
