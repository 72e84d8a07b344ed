//! Answers questions about its state. `tests/go/beliefs/member_test.go` has its settings and answers.

use std::{
    env, io,
    path::Path,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use tidewater_client::{
    Client, Config, Credentials, Error, GrantState, Joined, KeyRange, Plan, Result, Share,
    WatchOptions, transport::TlsFiles,
};
use tokio::{
    io::{AsyncBufReadExt, BufReader, Lines, Stdin, stdin},
    time::{sleep, timeout},
};

const TTL: Duration = Duration::from_secs(8);

#[derive(Default)]
struct Candidacy {
    grant: Weak<tidewater_client::Grant>,
    failures: usize,
}

pub async fn run(endpoints: &str) -> crate::Outcome {
    tracing_subscriber::fmt().with_writer(io::stderr).init();
    let mut questions = BufReader::new(stdin()).lines();
    let mut config = Config::new(endpoints.split(','))?;
    config.credentials = env::var("PASSWORD").ok().map(|password| Credentials {
        user: "root".into(),
        password,
    });
    if let Ok(folder) = env::var("TLS") {
        let file = |name| Path::new(&folder).join(name);
        let files = TlsFiles {
            ca: Some(file("ca.pem")),
            identity: Some((file("cert.pem"), file("key.pem"))),
        };
        config.transport.tls = Some(files.load()?);
        println!("loaded");
        // The files are read again at each connection, and have changed by the next line.
        questions.next_line().await?;
    }
    let mut client = Client::new(config)?;
    if env::var("PATIENT").is_ok() {
        client = client.with_patient_watches();
    }

    let names = env::var("VIEWS").unwrap_or_default();
    let ranges: Vec<_> = names
        .split_whitespace()
        .map(|name| KeyRange::prefix(name.to_owned().into()))
        .collect();
    let plan = match env::var("LEARNS") {
        Ok(_) => Plan::new(TTL),
        Err(_) => Plan::new(TTL).only_given_endpoints(),
    };
    let mut plan = ranges.iter().cloned().fold(plan, Plan::follow);
    plan = match env::var("KEY") {
        Ok(key) => plan.key(&key, "member").key(key + "2", "member"),
        Err(_) => plan.standby(),
    };
    let election = env::var("ELECTION").ok();
    if let Some(election) = &election {
        plan = plan.elect(election, "");
    }
    let instance = Arc::new(client.join(plan).await?);
    let candidacy = Arc::<Mutex<Candidacy>>::default();
    if let Some(election) = election.filter(|_| env::var("ONCE").is_err()) {
        tokio::spawn(keep_leading(instance.clone(), election, candidacy.clone()));
    }
    for name in env::var("READS").unwrap_or_default().split_whitespace() {
        let (session, name) = (
            instance.session().ok_or("it has no session")?,
            name.to_owned(),
        );
        tokio::spawn(async move { session.lock_shared(name, Share::Read).await.map(drop) });
    }
    while let Some(question) = questions.next_line().await? {
        match question.as_str() {
            "put" => println!("{}", outcome(client.put("written", "").await)),
            "get" => println!("{}", outcome(client.get("written").await)),
            "leave" => println!("{}", outcome(instance.leave(async {}).await)),
            "lead" => println!("{}", lead_and_try(&instance, &mut questions).await?),
            "watch" => println!("{}", watch_own_put(&client, &mut questions).await?),
            _ => {
                let candidacy = candidacy.lock().unwrap();
                let grant = candidacy.grant.upgrade().filter(|grant| grant.is_held());
                let token = grant.map_or(0, |grant| grant.token().0);
                println!(
                    "{token} {} {}",
                    candidacy.failures,
                    describe(&instance, &ranges)?
                );
            }
        }
    }
    Ok(())
}

async fn lead_and_try(instance: &Joined, questions: &mut Lines<BufReader<Stdin>>) -> Result<bool> {
    let election = env::var("ELECTION").unwrap_or_default();
    let work = async |_: &_| {
        println!("leading");
        match questions.next_line().await.ok().flatten().as_deref() {
            Some("fail") => Err(Error::Invalid("the work failed".into())),
            _ => Ok(()),
        }
    };
    let _ = instance.lead(&election, work).await;
    let session = instance.session().ok_or(Error::SessionLost)?;
    match session.try_lock(&election).await? {
        Some(grant) => grant.release().await.map(|()| true),
        None => Ok(false),
    }
}

async fn watch_own_put(
    client: &Client,
    questions: &mut Lines<BufReader<Stdin>>,
) -> Result<&'static str> {
    let key = KeyRange::Key("written".into());
    let mut watch = client.watch(key, WatchOptions::default()).await?;
    println!("watching");
    let _ = questions.next_line().await;
    client.put("written", "").await?;
    let change = async {
        while watch.next().await?.events.is_empty() {}
        Ok("changed")
    };
    match timeout(Duration::from_secs(60), change).await {
        Ok(Err(Error::Replaced)) => Ok("replaced"),
        outcome => outcome.unwrap_or(Ok("silent")),
    }
}

fn outcome<T>(result: Result<T>) -> &'static str {
    match result {
        Ok(_) => "done",
        Err(Error::OutcomeUnknown(_)) => "unknown",
        Err(_) => "failed",
    }
}

fn describe(instance: &Joined, ranges: &[KeyRange]) -> Result<String> {
    let (mut keys, mut x, mut age) = (0, None, Duration::ZERO);
    for range in ranges {
        let view = instance.view(range)?;
        keys += view.entries().len();
        age = age.max(view.age());
        let found = view.entries().values().rfind(|kv| kv.key.ends_with(b"/x"));
        x = x.or(found.map(|kv| kv.value.escape_ascii().to_string()));
    }
    Ok(format!(
        "{keys} {} {}",
        x.as_deref().unwrap_or("0"),
        age.as_millis()
    ))
}

async fn keep_leading(instance: Arc<Joined>, election: String, candidacy: Arc<Mutex<Candidacy>>) {
    loop {
        match instance.campaign(&election).await.map(Arc::new) {
            Ok(grant) => {
                candidacy.lock().unwrap().grant = Arc::downgrade(&grant);
                while grant.changed_from(GrantState::InDoubt).await == GrantState::Held {
                    grant.ended().await;
                }
            }
            Err(_) => {
                candidacy.lock().unwrap().failures += 1;
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}
