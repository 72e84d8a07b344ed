//! The `etcd-client` crate across a leader kill. See tests/go/compat/programs_test.go for the
//! protocol.

use etcd_client::{
    Client, Compare, CompareOp, Error, LockOptions, ProclaimOptions, PutOptions, ResignOptions,
    Txn, TxnOp, WatchOptions,
};

async fn exercise(client: &mut Client, prefix: &str) -> Result<(), Error> {
    let key = &*format!("{prefix}key");
    client.put(key, "one", None).await?;
    for expected in [true, false] {
        let swap = Txn::new()
            .when([Compare::value(key, CompareOp::Equal, "one")])
            .and_then([TxnOp::put(key, "two", None)]);
        assert_eq!(client.txn(swap).await?.succeeded(), expected);
    }
    assert_eq!(client.get(key, None).await?.kvs()[0].value(), b"two");

    let lease = client.lease_grant(30, None).await?.id();
    let options = LockOptions::new().with_lease(lease);
    let lock = client.lock(format!("{prefix}lock"), Some(options)).await?;
    assert_eq!(client.get(lock.key(), None).await?.count(), 1);
    client.unlock(lock.key()).await?;

    let name = &*format!("{prefix}election");
    let leader = client
        .campaign(name, "first", lease)
        .await?
        .take_leader()
        .expect("a leader key");
    let options = ProclaimOptions::new().with_leader(leader.clone());
    client.proclaim("proclaimed", Some(options)).await?;
    let observed = client
        .observe(name)
        .await?
        .message()
        .await?
        .expect("a leader");
    assert_eq!(observed.kv().expect("its key").value(), b"proclaimed");
    client
        .resign(Some(ResignOptions::new().with_leader(leader)))
        .await?;
    assert!(client.leader(name).await.is_err());

    client
        .put(key, "leased", Some(PutOptions::new().with_lease(lease)))
        .await?;
    client.lease_revoke(lease).await?;
    assert_eq!(client.get(key, None).await?.count(), 0);
    assert_eq!(client.member_list().await?.members().len(), 5);
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let endpoints: Vec<_> = std::env::args().skip(2).collect();
    let mut client = Client::connect(endpoints, None).await?;
    exercise(&mut client, "before/").await?;
    let lease = client.lease_grant(30, None).await?.id();
    let (mut keeper, mut renewals) = client.lease_keep_alive(lease).await?;
    let from_the_start = WatchOptions::new().with_start_revision(1);
    let mut watch = client.watch("signal", Some(from_the_start.clone())).await?;

    println!("kill the leader");
    let endpoint = std::io::stdin().lines().next().expect("a line")?;
    if !endpoint.is_empty() {
        while let Ok(reply) = watch.message().await {
            assert!(reply.expect("an error, not a clean end").created());
        }
        client = Client::connect([endpoint], None).await?;
        (keeper, renewals) = client.lease_keep_alive(lease).await?;
        watch = client.watch("signal", Some(from_the_start)).await?;
    }

    loop {
        if let [event] = watch.message().await?.expect("an open stream").events() {
            assert_eq!(event.kv().expect("a key").value(), b"killed");
            break;
        }
    }
    keeper.keep_alive().await?;
    assert_eq!(renewals.message().await?.expect("a renewal").ttl(), 30);
    Ok(exercise(&mut client, "after/").await?)
}
