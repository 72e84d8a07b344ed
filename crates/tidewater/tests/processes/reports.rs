//! The commands that keep running say when what they last printed has stopped being true.

use std::fs;

use crate::{shortcuts::enable_auth, support::*};

/// The next line that says something other than how fresh the view is.
fn next_change(view: &Background) -> String {
    let is_change = |line: &String| line != "current" && !line.starts_with("stale");
    std::iter::repeat_with(|| view.line())
        .find(is_change)
        .unwrap()
}

#[tokio::test]
async fn views_say_when_they_are_stale_and_notice_a_new_cluster() {
    let mut cluster = TestCluster::start(1).await;
    for key in ["/services/api/old", "padding", "padding"] {
        cluster.run(&["put", key, "a:1"]);
    }
    let start = |args: &[&str]| {
        Background::start(cluster.tidewater(&[args, &["--stale-after=2s"]].concat()))
    };
    let (service, leader) = (
        start(&["discover", "api", "--watch"]),
        start(&["elect", "e", "--observe"]),
    );
    let watch = Background::start(cluster.tidewater(&["watch", "padding", "--rev=4"]));
    assert_eq!(service.line(), "up\told\ta:1");
    assert_eq!(leader.line(), "no leader");
    watch.line();

    cluster.wipe(0).unwrap();
    for view in [&service, &leader] {
        let line = view.line();
        let age: f64 = line.strip_prefix("stale\t").unwrap().parse().unwrap();
        assert!(age >= 2.0, "{line}");
    }
    cluster.start_all().await;
    cluster.run(&["put", "/services/api/new", "b:2"]);
    assert_eq!(next_change(&service), "down\told\ta:1");
    assert_eq!(next_change(&service), "up\tnew\tb:2");
    assert_eq!(leader.line(), "current");
    assert_eq!(watch.finish(), Some(5));
}

#[tokio::test]
async fn register_says_when_it_is_not_listed_and_comes_back() {
    let cluster = TestCluster::start(1).await;
    let register = |value| {
        Background::start(cluster.tidewater(&["register", "api", value, "--id=one", "--ttl=60"]))
    };
    let first = register("a:1");
    assert_eq!(first.line(), "registered\t/services/api/one");
    let second = register("b:2");
    // It may see that its key is gone a moment before it learns why.
    let mut news = std::iter::repeat_with(|| first.line());
    let cause = news.find(|line| !line.starts_with("lost"));
    assert_eq!(cause.unwrap(), "replaced\t/services/api/one");
    second.line();
    second.signal(nix::sys::signal::Signal::SIGTERM);
    while !first.line().starts_with("registered") {}
    assert_eq!(cluster.run(&["discover", "api"]), "one\ta:1\n");
}

#[tokio::test]
async fn a_running_command_reads_a_new_password_from_its_file() {
    let cluster = TestCluster::start(1).await;
    enable_auth(&cluster.client()).await;
    let file = cluster.dir().join("password");
    fs::write(&file, "secret\r\n").unwrap();
    let login = ["--user=root", "--password-file", file.to_str().unwrap()];
    let put = |id: &str| {
        cluster.run(&[&["put", &format!("/services/api/{id}"), "v"], &login[..]].concat())
    };
    put("before");
    let view = Background::start(
        cluster.tidewater(&[&["discover", "api", "--watch"], &login[..]].concat()),
    );
    assert_eq!(view.line(), "up\tbefore\tv");

    let change = tidewater_client::wire::pb::AuthUserChangePasswordRequest {
        name: "root".into(),
        password: "renewed".into(),
        ..Default::default()
    };
    let root = crate::shortcuts::logged_in(&cluster, "root", "secret");
    let method = tidewater_client::wire::Method::UserChangePassword;
    let () = root.write(method, &change).await.unwrap();
    fs::write(&file, "renewed\n").unwrap();
    put("after");
    assert_eq!(next_change(&view), "up\tafter\tv");
}

#[tokio::test]
async fn a_plain_key_never_holds_a_lock_in_silence() {
    let cluster = TestCluster::start(1).await;
    cluster.run(&["put", "nightly/last-run", "ok"]);
    let complaint = fail(
        &mut cluster.tidewater(&["lock", "nightly", "--", "true"]),
        1,
    );
    assert!(complaint.contains("nightly/last-run"), "{complaint}");
}
