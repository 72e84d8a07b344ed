//! Calls that several tests make.

use serde_json::Value;
use tidewater_client::{
    Client, Config, Credentials, Revision, Watch, WatchOptions,
    wire::{Method, pb},
};

use crate::support::{TestCluster, json_lines, soon, succeed, tidewater};

pub fn from(revision: Revision) -> WatchOptions {
    WatchOptions {
        from: Some(revision),
        ..Default::default()
    }
}

pub async fn next_revisions(watch: &mut Watch, count: usize) -> Vec<Revision> {
    let mut seen = Vec::new();
    while seen.len() < count {
        let events = soon(watch.next()).await.unwrap().events.into_iter();
        seen.extend(events.map(|event| Revision(event.kv.unwrap().mod_revision)));
    }
    seen
}

pub async fn compact(client: &Client, Revision(revision): Revision) {
    let request = pb::CompactionRequest {
        revision,
        physical: true,
    };
    let _: pb::CompactionResponse = client.write(Method::Compact, &request).await.unwrap();
}

/// Creates root with the password "secret", and turns authentication on.
pub async fn enable_auth(client: &Client) {
    let user = pb::AuthUserAddRequest {
        name: "root".into(),
        password: "secret".into(),
        ..Default::default()
    };
    let role = pb::AuthRoleAddRequest {
        name: "root".into(),
    };
    let grant = pb::AuthUserGrantRoleRequest {
        user: "root".into(),
        role: "root".into(),
    };
    let () = client.write(Method::UserAdd, &user).await.unwrap();
    let () = client.write(Method::RoleAdd, &role).await.unwrap();
    let () = client.write(Method::UserGrantRole, &grant).await.unwrap();
    let () = client.write(Method::AuthEnable, &()).await.unwrap();
}

pub fn logged_in(cluster: &TestCluster, user: &str, password: &str) -> Client {
    with_login(cluster.config(), user, password)
}

pub fn with_login(mut config: Config, user: &str, password: &str) -> Client {
    config.credentials = Some(Credentials {
        user: user.into(),
        password: password.into(),
    });
    Client::new(config).unwrap()
}

/// Runs `import` or `restore` for each node, with the very flags that it will be served with.
pub fn found(cluster: &TestCluster, args: &[&str]) -> Value {
    let reports = cluster.nodes().map(|node| {
        let mut command = tidewater(args);
        command
            .arg("--json")
            .args(cluster.command(node).get_args().skip(1));
        json_lines(&succeed(&mut command)).remove(0)
    });
    let reports: Vec<_> = reports.collect();
    assert!(
        reports.iter().all(|report| *report == reports[0]),
        "{reports:?}"
    );
    reports[0].clone()
}

pub async fn granted_ttl(client: &Client, id: i64) -> i64 {
    let request = pb::LeaseTimeToLiveRequest { id, keys: false };
    let reply: pb::LeaseTimeToLiveResponse = client
        .read(Method::LeaseTimeToLive, &request)
        .await
        .unwrap();
    reply.granted_ttl
}
