//! What a grant, a registration, a view and a connection say of themselves.

use std::{fs, time::Duration};

use tidewater_client::{
    Client, ConnectionState, Credentials, GrantState, KeyRange, RegistrationState,
    wire::{Method, errors, pb},
};
use tokio::time::{Instant, timeout};

use super::{queue_reaches, relay::Relay};
use crate::{shortcuts::*, support::*};

const STALE_AFTER: Duration = Duration::from_secs(2);

async fn disconnected(client: &Client) -> ConnectionState {
    let mut state = client.connection_state();
    while !matches!(state, ConnectionState::Disconnected(_)) {
        state = soon(client.connection_changed_from(&state)).await;
    }
    state
}

#[tokio::test]
async fn keys_and_values_can_be_borrowed() {
    let cluster = TestCluster::start(1).await;
    let (client, text) = (cluster.client(), String::from("key value"));
    let (key, value) = text.split_once(' ').unwrap();
    client.put(key, value).await.unwrap();
    assert_eq!(client.get(key).await.unwrap().unwrap().value, value);
}

#[tokio::test]
async fn a_grant_comes_back_from_doubt_only_if_its_key_is_still_there() {
    let mut cluster = TestCluster::start(1).await;
    let relay = Relay::to(&cluster).await;
    let client = client_at(relay.endpoints.clone());
    let session = client.session(Duration::from_secs(8)).await.unwrap();
    let kept = session.lock("kept").await.unwrap();
    let taken = session.lock("taken").await.unwrap();
    assert!(kept.is_held() && kept.valid_until() > Some(Instant::now()));

    relay.cut();
    let key = KeyRange::Key(taken.fence().key.clone());
    cluster.client().delete(key).await.unwrap();
    cluster.kill(0).unwrap();
    for grant in [&kept, &taken] {
        let state = soon(grant.changed_from(GrantState::Held)).await;
        assert_eq!(state, GrantState::InDoubt);
    }
    relay.heal();
    cluster.restart(0).unwrap();
    let after_doubt = tokio::join!(
        soon(kept.changed_from(GrantState::InDoubt)),
        soon(taken.changed_from(GrantState::InDoubt))
    );
    assert_eq!(after_doubt, (GrantState::Held, GrantState::Gone));
    assert_eq!(taken.valid_until(), None);
    drop(taken);
    let stop = async move { kept.changed_from(GrantState::Held).await };
    let closed = tokio::join!(session.close_and_wait(), stop);
    assert_eq!(closed, (Ok(()), GrantState::Gone));
}

#[tokio::test]
async fn a_refused_try_puts_no_key_that_another_could_take_for_a_holders() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let session = client.session(LONG_TTL).await.unwrap();
    let held = session.try_lock("l").await.unwrap().unwrap();
    assert!(session.try_lock("l").await.unwrap().is_none());
    assert_eq!(client.put("next", "").await.unwrap().0, held.token().0 + 1);
}

#[tokio::test]
async fn a_waiter_does_not_win_with_a_key_that_has_passed_to_another_lease() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let session = client.session(LONG_TTL).await.unwrap();
    let other = client.session(LONG_TTL).await.unwrap();
    let held = other.lock("l").await.unwrap();
    let (next, taken_at) = tokio::join!(soon(session.lock("l")), async {
        queue_reaches(&client, "l", 2).await;
        let waiting = client.contenders("l").await.unwrap().remove(1);
        let taken_at = other.put(waiting.key, "").await.unwrap();
        held.release().await.unwrap();
        taken_at
    });
    assert!(next.unwrap().token() > taken_at);
}

#[tokio::test]
async fn a_waiter_whose_key_is_removed_queues_again() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let session = client.session(LONG_TTL).await.unwrap();
    let held = session.lock("l").await.unwrap();
    let (next, ()) = tokio::join!(soon(session.lock("l")), async {
        queue_reaches(&client, "l", 2).await;
        client.delete(prefix("l/")).await.unwrap();
    });
    assert!(next.unwrap().token() > held.token());
    soon(held.gone()).await;
}

#[tokio::test]
async fn a_replaced_instance_says_so_and_does_not_fight() {
    use RegistrationState::{Listed, Replaced};
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let register = async |value| client.register("api", "one", value, LONG_TTL).await;
    let first = register("first").await.unwrap();
    let reaches = async |wanted: RegistrationState| {
        let mut state = first.state();
        while state != wanted {
            state = soon(first.changed_from(state)).await.unwrap();
        }
    };
    assert_eq!(first.state(), Listed);
    let second = register("second").await.unwrap();
    reaches(Replaced).await;
    assert_eq!(second.state(), Listed);
    assert_eq!(
        client.get(first.key()).await.unwrap().unwrap().value,
        "second"
    );
    drop(second);
    reaches(Listed).await;
}

#[tokio::test]
async fn a_quiet_view_stays_fresh_and_one_that_is_cut_off_says_so() {
    let cluster = TestCluster::start(1).await;
    let (relay, direct) = (Relay::to(&cluster).await, cluster.client());
    let client = client_at(relay.endpoints.clone()).with_stale_after(STALE_AFTER);
    assert_eq!(client.connection_state(), ConnectionState::Idle);
    let opened = Instant::now();
    let mut leaders = client.observe("e").await.unwrap();
    // The cluster's revision moves, and the view has to learn that it has missed nothing.
    while opened.elapsed() < STALE_AFTER * 2 || leaders.is_stale() {
        assert!(opened.elapsed() < PATIENCE);
        direct.put("elsewhere", "").await.unwrap();
        let _ = timeout(Duration::from_millis(100), leaders.updated()).await;
    }

    relay.cut();
    let session = direct.session(LONG_TTL).await.unwrap();
    let _leadership = session.campaign("e", "new").await.unwrap();
    while !leaders.is_stale() {
        soon(leaders.updated()).await.unwrap();
    }
    assert!(leaders.age() >= STALE_AFTER && leaders.current().is_none());
    disconnected(&client).await;
    relay.heal();
    while leaders.is_stale() {
        soon(leaders.updated()).await.unwrap();
    }
    assert_eq!(leaders.current().unwrap().value, "new");
    soon(client.connected()).await.unwrap();
    let state = client.connection_state();
    assert!(matches!(state, ConnectionState::Connected(_)), "{state}");
}

#[tokio::test]
async fn a_running_client_outlasts_a_change_of_password() {
    let mut cluster = TestCluster::stopped(spec(1));
    cluster.extra_flags_mut().push("--bcrypt-cost=4".into());
    cluster.start_all().await;
    enable_auth(&cluster.client()).await;
    let (told, reading) = (logged_in(&cluster, "root", "secret"), cluster.client());
    let file = cluster.dir().join("password");
    assert!(reading.set_password_file("root", &file).is_err());
    fs::write(&file, "\u{feff}secret\r\n").unwrap();
    reading.set_password_file("root", &file).unwrap();
    let mut views = Vec::new();
    for client in [&told, &reading] {
        let client = client.with_stale_after(STALE_AFTER);
        views.push(client.view(prefix("k")).await.unwrap());
    }

    let change = pb::AuthUserChangePasswordRequest {
        name: "root".into(),
        password: "changed".into(),
        ..Default::default()
    };
    let () = told
        .write(Method::UserChangePassword, &change)
        .await
        .unwrap();
    for (view, client) in views.iter_mut().zip([&told, &reading]) {
        tokio::select! {
            outcome = view.changed() => panic!("{outcome:?}"),
            () = eventually(async || {
                client.connection_state() == ConnectionState::Disconnected(errors::AUTH_FAILED)
            }) => {}
        }
    }
    assert!(told.get("k").await.unwrap_err().is(&errors::AUTH_FAILED));

    fs::write(&file, "changed\n").unwrap();
    told.set_credentials(Credentials {
        user: "root".into(),
        password: "changed".into(),
    });
    told.put("k", "v").await.unwrap();
    for view in &mut views {
        while view.is_stale() || view.entries().is_empty() {
            soon(view.updated()).await.unwrap();
        }
    }
}
