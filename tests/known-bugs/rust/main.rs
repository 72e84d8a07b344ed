//! Runs one case: `rust-cases NAME [control]`. VERBOSE=1 shows the client's log.

mod rig;

use std::{
    fs,
    io::{Read, Write},
    os::unix::net::UnixStream,
    process::Command,
};

use rig::*;
use tidewater_client::{Plan, RegistrationState, SessionState, discovery::Record};

#[tokio::main(worker_threads = 3)]
async fn main() {
    std::panic::set_hook(Box::new(|info| {
        finish(2, &format!("not set up: {info}").replace('\n', " "))
    }));
    if std::env::var("VERBOSE").is_ok() {
        tracing_subscriber::fmt()
            .with_writer(std::io::stderr)
            .init();
    }
    std::thread::spawn(|| {
        std::thread::sleep(secs(170.0));
        finish(2, "not set up: it ran out of time");
    });
    match std::env::args().nth(1).unwrap_or_default().as_str() {
        "session-not-replaced" => session_not_replaced().await,
        "serializable-reads-old-cluster" => serializable_reads_old_cluster().await,
        "undrain-lists-older" => undrain_lists_older().await,
        "view-file-never-saved" => view_file_never_saved().await,
        "view-stays-on-former-cluster" => view_stays_on_former_cluster().await,
        "lead-ends-at-doubt" => lead_ends_at_doubt().await,
        other => panic!("there is no case {other:?}"),
    }
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

/// A worker joins for its config and its session, and is paused for longer than the TTL.
/// The control's plan also has a key.
async fn session_not_replaced() {
    cluster(3, &[]).await;
    let mut plan = Plan::new(secs(3.0)).follow(prefix("/config/"));
    if is_control() {
        plan = plan.key("/workers/a", "");
    }
    let instance = client(&[1, 2, 3]).join(plan).await.unwrap();
    let first = instance.session().unwrap();
    let me = std::process::id();
    Command::new("sh")
        .args(["-c", &format!("kill -STOP {me}; sleep 12; kill -CONT {me}")])
        .status()
        .unwrap();
    within(10.0, first.lost())
        .await
        .expect("the session outlived the pause");
    let is_back = until(30.0, async || {
        instance
            .session()
            .is_some_and(|it| it.state() == SessionState::Alive)
    })
    .await;
    let lock = instance
        .session()
        .unwrap()
        .lock("/accounts/7")
        .await
        .map(|grant| grant.token());
    verdict(
        !is_back,
        format!(
            "a new session within ten TTLs: {is_back}; state(): {:?}; lock(): {lock:?}",
            instance.state()
        ),
    );
}

/// The client knows both sites, and has used the restored cluster. The control leaves the old one down.
async fn serializable_reads_old_cluster() {
    cluster(1, &[]).await;
    tool(1, "put /limit old");
    let backup = DIR.join("backup");
    tool(1, &format!("backup {}", backup.display()));
    stop(1, "KILL");
    let epoch = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let restore = program()
        .args(["restore", "--no-rehearsal"])
        .arg(&backup)
        .args(identity(2, 1))
        .arg(format!("--epoch={epoch}"))
        .output()
        .unwrap();
    assert!(restore.status.success(), "{}", text(&restore.stderr));
    start(2, 1, &[]);
    ready(2).await;
    let both = client(&[1, 2]);
    both.put("/limit", "new").await.unwrap();
    if !is_control() {
        let report = text(&restore.stdout);
        let successor = report.lines().next().unwrap().rsplit(' ').next().unwrap();
        start(1, 1, &[&format!("--ignore-successor={successor}")]);
        ready(1).await;
    }
    let mut old = 0;
    for _ in 0..100 {
        assert_eq!(both.get("/limit").await.unwrap().unwrap().value, "new");
        let Ok(mut scan) = both.scan_serializable(key("/limit"), None).await else {
            continue;
        };
        let Ok(Some(page)) = scan.next_page().await else {
            continue;
        };
        old += u32::from(page.entries[0].value == "old" && scan.staleness().is_none());
    }
    verdict(
        old > 0,
        format!(
            "{old} of 100 serializable reads came from the superseded cluster, and were not marked as stale"
        ),
    );
}

/// A newer process replaces an older one that still runs. The id is drained and undrained.
/// The control does not drain.
async fn undrain_lists_older() {
    cluster(1, &[]).await;
    let (reader, mut wrong, mut rounds, mut states) = (client(&[1]), 0, 0, String::new());
    while rounds < 12 && wrong < 3 {
        rounds += 1;
        let id = format!("i{rounds}");
        let join = async |address| {
            let plan =
                Plan::new(secs(3.0)).register_record("api", &id, &Record::at(address).unwrap());
            client(&[1]).join(plan).await.unwrap()
        };
        let (older, newer) = (join("10.0.0.1:1111").await, join("10.0.0.1:2222").await);
        assert!(
            until(5.0, async || (older.state(), newer.state())
                == (RegistrationState::Replaced, RegistrationState::Listed))
            .await
        );
        if !is_control() {
            tool(1, &format!("drain api {id}"));
            nap(0.3).await;
            tool(1, &format!("drain api {id} --undo"));
        }
        let listed = async || {
            reader
                .get(format!("/services/api/{id}"))
                .await
                .unwrap()
                .is_some_and(|it| it.value == "10.0.0.1:2222")
        };
        if !until(7.0, listed).await {
            wrong += 1;
            states = format!(
                "; the older is {:?}, the newer {:?}",
                older.state(),
                newer.state()
            );
        }
    }
    verdict(
        wrong > 0,
        format!(
            "in {wrong} of {rounds} rounds the replaced process was listed for over two TTLs{states}"
        ),
    );
}

/// An instance starts from its view file in an outage. When the store is back, a tenant's limit refuses
/// its watches for a moment. The control has no limit.
async fn view_file_never_saved() {
    cluster(1, &[]).await;
    let (config, path) = (prefix("/config/"), DIR.join("views"));
    let plan = || {
        Plan::new(secs(8.0))
            .follow(config.clone())
            .view_file(&path, secs(3600.0))
    };
    tool(1, "put /config/payouts on");
    client(&[1])
        .join(plan())
        .await
        .unwrap()
        .leave(async {})
        .await
        .unwrap();
    if !is_control() {
        tool(1, "limit set --prefix /config/ --watches 0");
    }
    stop(1, "KILL");
    let instance = client(&[1]).join(plan()).await.unwrap();
    start(1, 1, &[]);
    ready(1).await;
    nap(2.0).await;
    tool(1, "limit set --prefix /config/ --watches 100");
    tool(1, "put /config/payouts off");
    let shown = |instance: &tidewater_client::Joined| {
        text(
            &instance
                .view(&config)
                .unwrap()
                .entries()
                .values()
                .next()
                .unwrap()
                .value,
        )
    };
    assert!(
        until(20.0, async || shown(&instance) == "off").await,
        "the view did not recover"
    );
    nap(15.0).await;
    // The power fails again.
    stop(1, "KILL");
    drop(instance);
    let value = shown(&client(&[1]).join(plan()).await.unwrap());
    verdict(
        value != "off",
        format!("15 s after the view showed payouts=off, its file has payouts={value}"),
    );
}

/// An HTTP proxy is told to send new calls to another cluster, while the former one still runs.
/// The control also ends the former cluster's streams.
async fn view_stays_on_former_cluster() {
    for n in [1, 2] {
        start(n, 1, &[]);
        ready(n).await;
    }
    let (socket, file, net) = (DIR.join("admin"), DIR.join("haproxy.cfg"), &*NET);
    let settings = format!(
        "global\n maxconn 100\n stats socket {} level admin\ndefaults\n mode http\n timeout connect 2s\n timeout client 1h\n timeout server 1h\n\
         listen store\n bind {net}.9:2379 proto h2\n server old {net}.1:2379 proto h2\n server new {net}.2:2379 proto h2 disabled\n",
        socket.display()
    );
    fs::write(&file, settings).unwrap();
    start_other(9, Command::new("haproxy").arg("-f").arg(&file));
    ready(9).await;
    let order = |line: &str| {
        let mut admin = UnixStream::connect(&socket).unwrap();
        writeln!(admin, "{line}").unwrap();
        admin.read_to_end(&mut Vec::new()).unwrap();
    };
    for _ in 0..50 {
        tool(1, "put /config/payouts on");
    }
    let (config, proxied) = (prefix("/config/"), client(&[9]));
    let plan = Plan::new(secs(8.0))
        .register("api", "a", "10.0.0.1:80")
        .follow(config.clone())
        .only_given_endpoints();
    let instance = proxied.join(plan).await.unwrap();
    order("enable server store/new; set server store/old state drain");
    if is_control() {
        stop(1, "KILL");
    }
    proxied.put("/config/payouts", "off").await.unwrap();
    nap(45.0).await;
    let view = instance.view(&config).unwrap();
    let value = view.entries().values().next().map(|it| text(&it.value));
    let read = text(&proxied.get("/config/payouts").await.unwrap().unwrap().value);
    verdict(
        value.as_deref() != Some("off"),
        format!(
            "45 s after the client's own put, get gives {read:?} and its view {value:?}, with age {:.1?} and stale: {}",
            view.age(),
            view.is_stale()
        ),
    );
}

/// The leader asks `is_held()` before each step, which blocks for up to 0.1 s as a write to SQLite may.
/// The store is then down for longer than the TTL. The control's work does not ask.
async fn lead_ends_at_doubt() {
    cluster(1, &[]).await;
    let instance = client(&[1])
        .join(Plan::new(secs(3.0)).elect("/election", "a"))
        .await
        .unwrap();
    let leading = instance.lead("/election", async |grant: &tidewater_client::Grant| {
        while is_control() || grant.is_held() {
            nap(0.005).await;
            std::thread::sleep(secs(rand::random_range(0.0..0.1)));
        }
        tidewater_client::Result::Ok(())
    });
    let outages = async {
        for _ in 0..3 {
            nap(2.0).await;
            stop(1, "KILL");
            nap(3.5).await;
            start(1, 1, &[]);
            ready(1).await;
        }
    };
    tokio::select! {
        outcome = leading => verdict(true, format!("at a doubt, lead() returned {outcome:?}, so the instance no longer stands")),
        () = outages => verdict(false, "lead() outlasted three outages".into()),
    }
}
