//! What `status` says of history and of locks.

use std::{fs, io::BufRead};

use crate::{shortcuts::enable_auth, support::*};

#[tokio::test]
async fn a_lock_is_found_with_or_without_its_slash() {
    let cluster = TestCluster::start(1).await;
    let holder = Background::start(cluster.tidewater(&["lock", "jobs/nightly"]));
    holder.line();
    let [plain, slashed] =
        ["jobs/nightly", "jobs/nightly/"].map(|name| cluster.run(&["status", "--lock", name]));
    assert!(plain.starts_with("STATE"), "{plain}");
    assert_eq!(slashed, plain);
}

#[tokio::test]
async fn it_fails_while_history_is_missing_and_passes_once_watches_are_told() {
    let mut cluster = TestCluster::stopped(spec(3));
    cluster.extra_flags_mut().push("--snapshot-count=20".into());
    cluster.start_all().await;
    let files = |cluster: &TestCluster, node, folder| {
        let entries = fs::read_dir(cluster.data_dir(node).join(folder)).unwrap();
        let paths = entries.map(|entry| entry.unwrap().path());
        let is_whole = |path: &std::path::PathBuf| path.extension() != Some("tmp".as_ref());
        paths.filter(is_whole).collect::<Vec<_>>()
    };
    let client = cluster.client();
    eventually(async || {
        client.put("key", "value").await.unwrap();
        (cluster.nodes()).all(|node| files(&cluster, node, "history").len() > 1)
    })
    .await;
    cluster.kill_together(&[0, 1, 2]).unwrap();
    for node in cluster.nodes() {
        let oldest = files(&cluster, node, "history").into_iter().min();
        fs::remove_file(oldest.unwrap()).unwrap();
    }

    cluster.restart(0).unwrap();
    cluster.restart(1).unwrap();
    cluster.wait_for(0).await;
    let only = [
        "status",
        "--only-endpoints",
        "--endpoints",
        &cluster.client_url(0),
    ];
    let output = tidewater(only).output().unwrap();
    let table = String::from_utf8(output.stdout).unwrap();
    assert!(
        table.contains("lacks the history of revisions 2 to"),
        "{table}"
    );
    assert!(!output.status.success());

    cluster.restart(2).unwrap();
    eventually(async || {
        cluster
            .tidewater(&["status"])
            .output()
            .unwrap()
            .status
            .success()
    })
    .await;
    let watch = cluster
        .tidewater(&["watch", "quiet", "--rev", "2"])
        .output();
    let complaint = String::from_utf8(watch.unwrap().stderr).unwrap();
    assert!(complaint.contains("compacted"), "{complaint}");
}

#[tokio::test]
async fn members_that_share_a_first_url_are_each_asked() {
    let mut cluster = TestCluster::stopped(spec(3));
    for node in cluster.nodes() {
        let usual = cluster.command(node);
        let mut args: Vec<_> = usual.get_args().map(ToOwned::to_owned).collect();
        let flag = args.iter().position(|arg| arg == "--advertise-client-urls");
        let own = Some(cluster.client_url(node)).filter(|_| node > 0);
        let urls: Vec<_> = [cluster.client_url(0)].into_iter().chain(own).collect();
        args[flag.unwrap() + 1] = urls.join(",").into();
        cluster.restart_as(node, tidewater(args)).unwrap();
    }
    let first = cluster.client_url(0);
    let status = || tidewater(["status", "--json", "--endpoints", &first]);
    eventually(async || {
        let output = status().output().unwrap();
        output.status.success() && output.stdout.lines().count() == 3
    })
    .await;
    cluster.kill(2).unwrap();
    eventually(async || {
        let output = status().output().unwrap();
        assert!(!output.status.success());
        let rows = json_lines(str::from_utf8(&output.stdout).unwrap());
        rows.iter()
            .any(|row| row["name"] == cluster.name(2) && row["role"].is_null())
    })
    .await;
}

#[tokio::test]
async fn a_survivor_that_cannot_log_in_is_not_called_unreachable() {
    let mut cluster = TestCluster::stopped(spec(3));
    cluster.extra_flags_mut().push("--bcrypt-cost=4".into());
    cluster.start_all().await;
    enable_auth(&cluster.client()).await;
    cluster.kill_together(&[1, 2]).unwrap();
    eventually(async || {
        let output = cluster
            .tidewater(&["status", "--user=root:secret"])
            .output()
            .unwrap();
        let [table, advice] = [output.stdout, output.stderr].map(String::from_utf8);
        table.unwrap().contains("is up, but logs nobody in")
            && advice.unwrap().contains("Recover from a lost majority")
    })
    .await;
}

#[tokio::test]
async fn it_fails_for_the_endpoints_of_two_clusters() {
    let (one, other) = tokio::join!(TestCluster::start(1), TestCluster::start(1));
    let both = format!("--endpoints={},{}", one.client_url(0), other.client_url(0));
    for flag in [None, Some("--only-endpoints")] {
        let output = tidewater(["status", &both]).args(flag).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(said.contains("another cluster"), "{said}");
        assert_eq!(output.status.code(), Some(1));
    }
}
