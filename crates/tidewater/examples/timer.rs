//! The Rust client's timer. `scripts/bench-calls.py` has the protocol.

use std::{collections::BTreeMap, env, error::Error, io, time::Duration};

use tidewater_client::{Client, Config, KeyRange, Plan, Share};

const TTL: Duration = Duration::from_secs(30);

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let client = Client::new(Config::new(env::args().skip(1))?)?;
    let session = client.session(TTL).await?;
    let (mut view, mut instances) = (None, Vec::new());
    for line in io::stdin().lines() {
        let line = line?;
        let [verb, key, number] = line.split(' ').collect::<Vec<_>>()[..] else {
            return Err("expected VERB KEY NUMBER".into());
        };
        let number: usize = number.parse()?;
        let answer = match verb {
            "put" => client.put(key, "v".repeat(number)).await.map(|_| 0)?,
            "get" => client.get(key).await?.ok_or("no such key")?.value.len(),
            "lock" | "permit" => {
                let grant = if verb == "lock" {
                    session.lock(key).await?
                } else {
                    let share = Share::Limit(number.try_into()?);
                    session.lock_shared(key, share).await?
                };
                let token = grant.token();
                grant.release().await?;
                token.0.try_into()?
            }
            "hold" => {
                let mut grants = BTreeMap::new();
                for n in 0..number {
                    let grant = session.lock(format!("{key}{n}")).await?;
                    grants.insert(grant.token(), grant);
                }
                let tokens = grants.len();
                for grant in grants.into_values() {
                    grant.release().await?;
                }
                tokens
            }
            "join" => {
                let plan = (0..number).fold(Plan::new(TTL), |plan, n| {
                    plan.register(key, &n.to_string(), "127.0.0.1:80")
                });
                instances.push(client.join(plan).await?);
                0
            }
            "view" => {
                let opened = client.view(KeyRange::prefix(key.to_owned().into())).await?;
                view.insert(opened).entries().len()
            }
            "follow" => {
                let mut view = view.take().ok_or("no view is open")?;
                while view.entries().len() != number {
                    view.changed().await?;
                }
                number
            }
            _ => return Err(format!("unknown verb {verb}").into()),
        };
        println!("{answer}");
    }
    Ok(())
}
