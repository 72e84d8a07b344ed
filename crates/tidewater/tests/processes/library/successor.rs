//! A client whose endpoint leads to a restored cluster, and then to the one that it superseded.

use std::time::Duration;

use tidewater_client::{Error, wire::errors};

use crate::{shortcuts::found, support::*};

#[tokio::test]
async fn a_client_never_goes_back_from_a_successor() {
    let (mut old, mut successor) = (TestCluster::start(1).await, TestCluster::stopped(spec(1)));
    let backup = old.dir().join("backup");
    old.run(&["backup", backup.to_str().unwrap()]);
    let restore = ["restore", "--no-rehearsal", backup.to_str().unwrap()];
    let restored = found(&successor, &restore);
    old.kill(0).unwrap();
    successor.start_all().await;
    let client = successor.client();
    client.put("key", "in the successor").await.unwrap();

    successor.kill(0).unwrap();
    *old.extra_flags_mut() = vec![
        format!(
            "--listen-client-urls={},{}",
            old.client_url(0),
            successor.client_url(0)
        )
        .into(),
        format!(
            "--ignore-successor={}",
            restored["cluster"].as_str().unwrap()
        )
        .into(),
    ];
    old.start_all().await;
    let hasty = client.with_timeout(Duration::from_secs(1));
    eventually(async || {
        let error = hasty.put("stray", "").await.unwrap_err();
        matches!(error, Error::Unavailable(status) if status.message.contains(&*errors::SUPERSEDED.message))
    })
    .await;
    assert_eq!(old.client().get("stray").await.unwrap(), None);

    old.kill(0).unwrap();
    successor.start_all().await;
    assert!(client.get("key").await.unwrap().is_some());
}
