//! `history`, and times in place of revisions.

use std::{
    fs,
    time::{Duration, SystemTime},
};

use serde_json::Value;
use tidewater_client::{
    Client, LeaseId, Operation, Txn,
    wire::{Method, pb},
};

use crate::{formats, shortcuts::compact, support::*};

/// Puts `count` keys under `name`, with one lease.
async fn leased(client: &Client, name: &str, count: usize, id: i64) {
    let grant = pb::LeaseGrantRequest { id, ttl: 600 };
    let granted = client.write(Method::LeaseGrant, &grant).await;
    let _: pb::LeaseGrantResponse = granted.unwrap();
    for n in 0..count {
        let put = Operation::put_leased(format!("{name}{n}"), "value", LeaseId(id));
        client.txn(Txn::new().then(put)).await.unwrap();
    }
}

fn time_of(change: &Value) -> SystemTime {
    humantime::parse_rfc3339(change["time"].as_str().unwrap()).unwrap()
}

fn history_on(cluster: &TestCluster, node: usize) -> Vec<Value> {
    let endpoint = format!("--endpoints={}", cluster.client_url(node));
    let all = ["history", "", "--prefix", "--since=1h", "--json"];
    json_lines(&succeed(tidewater(all).args([&endpoint, "--timeout=1m"])))
}

#[tokio::test]
async fn every_node_gives_the_same_times_and_causes_through_failover_repair_and_restart() {
    let mut cluster = TestCluster::stopped(spec(3));
    cluster.extra_flags_mut().push("--snapshot-count=20".into());
    cluster.start_all().await;
    let (client, began) = (cluster.client(), SystemTime::now() - Duration::from_secs(1));
    leased(&client, "deleted/", 2, 1).await;
    leased(&client, "revoked/", 130, 2).await;
    let revoke = pb::LeaseRevokeRequest { id: 2 };
    let revoked = client.write(Method::LeaseRevoke, &revoke).await;
    let _: pb::LeaseRevokeResponse = revoked.unwrap();
    let holder = Background::start(cluster.tidewater(&["lock", "expired", "--ttl=3"]));
    holder.line();
    drop(holder);
    let locks = async || client.list(prefix("expired/")).await.unwrap().entries;
    eventually(async || locks().await.is_empty()).await;
    cluster.run(&["del", "deleted/", "--prefix"]);

    let changes = history_on(&cluster, 0);
    let deletions = changes.iter().filter(|change| change["type"] == "delete");
    assert_eq!((changes.len(), deletions.clone().count()), (266, 133));
    for change in deletions {
        let (cause, _) = change["key"].as_str().unwrap().split_once('/').unwrap();
        assert_eq!(change["cause"], cause);
    }
    let meanwhile = began..SystemTime::now();
    assert!(changes.iter().all(|it| meanwhile.contains(&time_of(it))));
    assert!(time_of(&changes[0]) < time_of(&changes[265]));

    // Each node in turn loses its disk, so the leader changes and no original file is left.
    for node in cluster.nodes() {
        cluster.kill(node).unwrap();
        cluster.wipe(node).unwrap();
        cluster.restart(node).unwrap();
        let status = || cluster.tidewater(&["status"]).output().unwrap().status;
        eventually(async || status().success()).await;
        assert_eq!(history_on(&cluster, node), changes);
    }
    cluster.kill_together(&[0, 1, 2]).unwrap();
    cluster.start_all().await;
    for node in cluster.nodes() {
        assert!(
            fs::read_dir(cluster.data_dir(node).join("checkpoints"))
                .unwrap()
                .count()
                > 0
        );
        assert_eq!(history_on(&cluster, node), changes);
    }
}

#[tokio::test]
async fn a_time_stands_for_a_revision_while_history_reaches_it() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let mut revisions = Vec::new();
    for value in ["red", "green", "blue"] {
        revisions.push(client.put("colour", value).await.unwrap());
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let lines = cluster.run(&["history", "colour"]);
    let times = Vec::from_iter(lines.lines().map(|line| line.split_once('\t').unwrap().0));
    let &[red, green, _] = &times[..] else {
        panic!("{lines}");
    };
    assert_eq!(cluster.run(&["get", "colour", "--at", green]), "green");
    assert_eq!(cluster.run(&["get", "colour", "--at=0s"]), "blue");
    assert_eq!(
        cluster.run(&["history", "colour", "--since", green, "--until", green]),
        format!("{green}\t3\tput\tcolour\tgreen\n")
    );
    assert_eq!(cluster.run(&["history", "other", "--since=1h"]), "");
    let watch = Background::start(cluster.tidewater(&["watch", "colour", "--since", green]));
    assert_eq!(watch.line(), "3\tput\tcolour\tgreen");

    compact(&client, revisions[1]).await;
    assert_eq!(cluster.run(&["get", "colour", "--at", green]), "green");
    let kept = cluster.run(&["history", "colour", "--since", green]);
    assert_eq!(kept.lines().count(), 2);
    assert_eq!(cluster.run(&["history", "colour"]), kept);
    let with_previous = cluster.run(&["history", "colour", "--prev"]);
    let previous = with_previous.lines().map(|line| line.split('\t').nth(5));
    assert_eq!(Vec::from_iter(previous), [Some("\\?"), Some("green")]);
    for (command, flag) in [
        ("get", "--at"),
        ("watch", "--since"),
        ("history", "--since"),
    ] {
        let refusal = |time, code| {
            fail(
                &mut cluster.tidewater(&[command, "colour", flag, time]),
                code,
            )
        };
        let expected = format!("{red} is before the retained history, which starts at {green}");
        assert!(refusal(red, 5).contains(&expected), "{command}");
        assert!(refusal("2999-01-01T00:00:00Z", 1).contains("in the future"));
        assert!(refusal("12", 2).contains("expected an age"));
    }
}

#[tokio::test]
async fn changes_from_format_1_have_no_time_and_none_is_guessed() {
    let mut cluster = formats::with_recorded_folder(formats::FOLDER);
    cluster.start_all().await;
    let root = |args: &[&str]| {
        let mut command = cluster.tidewater(args);
        command.arg("--user=root:secret");
        command
    };
    succeed(&mut root(&["del", "colour"]));
    let all = ["history", "", "--prefix", "--since=1h", "--json"];
    let changes = json_lines(&succeed(&mut root(&all)));
    let (new, old) = changes.split_last().unwrap();
    assert!(
        new["time"].is_string() && new["cause"] == "deleted",
        "{new}"
    );
    assert!(old.len() == 5 && old.iter().all(|change| change["time"].is_null()));
    let complaint = fail(&mut root(&["get", "colour", "--at=1h"]), 1);
    assert!(
        complaint.contains("some changes have no time"),
        "{complaint}"
    );
    let complaint = fail(&mut root(&["watch", "colour", "--since=1h"]), 5);
    assert!(
        complaint.contains("may be before the retained history"),
        "{complaint}"
    );
}

#[tokio::test]
async fn every_disk_can_be_replaced_as_soon_as_the_last_passes_its_history_check() {
    let mut cluster = TestCluster::start(3).await;
    cluster.client().put("key", "value").await.unwrap();
    for node in cluster.nodes() {
        cluster.kill(node).unwrap();
        cluster.wipe(node).unwrap();
        cluster.restart(node).unwrap();
        cluster.wait_until_listening(PATIENCE).unwrap();
        let address = cluster.client_address(node);
        let passes = async |path| crate::web_client::get(address, path).await.0 == 200;
        eventually(async || passes("/readyz/history").await).await;
        assert!(passes("/readyz/serializable_read").await);
    }
    assert!(cluster.client().get("key").await.unwrap().is_some());
}
