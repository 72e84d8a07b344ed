//! The Rust client's subject in `tests/go/beliefs`, which describes the roles.

mod belief;
mod leaver;
mod member;
mod service;
mod witness;

use std::env;

type Outcome = Result<(), Box<dyn std::error::Error>>;

#[tokio::main(worker_threads = 2)]
async fn main() -> Outcome {
    let args: Vec<_> = env::args().skip(1).collect();
    match args.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["believer", name] => service::joined_service(name).await,
        ["without-join", name] => service::service(name).await,
        ["job"] => service::job().await,
        ["witness", ..] => witness::run(&args[1..]).await?,
        ["member", endpoints] => member::run(endpoints).await?,
        ["leaver", endpoint, ttl, way] => leaver::run(endpoint, ttl.parse()?, way).await?,
        _ => {
            return Err(
                "usage: believer believer|without-join|job|witness|member|leaver ...".into(),
            );
        }
    }
    Ok(())
}
