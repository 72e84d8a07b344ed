//! A request that reaches its node long after the client gave up on it.

use std::{net::SocketAddr, time::Duration};

use tidewater_client::{EventType, WatchOptions};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, copy, copy_bidirectional},
    net::{TcpListener, TcpStream},
    sync::oneshot,
};

use crate::support::*;

/// Passes traffic on until the first connection sends `marker`. Then it cuts that client off, and
/// returns the connection to the node with the bytes that it has yet to be sent.
async fn intercept(
    listener: &TcpListener,
    node: SocketAddr,
    marker: &[u8],
) -> (TcpStream, Vec<u8>) {
    let (mut client, _) = listener.accept().await.unwrap();
    let mut server = TcpStream::connect(node).await.unwrap();
    let ((mut from_client, mut to_client), (mut from_server, mut to_server)) =
        (client.split(), server.split());
    let forward = async {
        loop {
            let mut bytes = Vec::with_capacity(1 << 16);
            assert!(from_client.read_buf(&mut bytes).await.unwrap() > 0);
            if bytes.windows(marker.len()).any(|window| window == marker) {
                return bytes;
            }
            to_server.write_all(&bytes).await.unwrap();
        }
    };
    let held = tokio::select! {
        held = forward => held,
        _ = copy(&mut from_server, &mut to_client) => panic!("the node hung up"),
    };
    (server, held)
}

#[tokio::test]
async fn a_late_claim_does_not_block_the_lock_after_its_owner_has_left() {
    let cluster = TestCluster::start(1).await;
    let node = cluster.client_address(0);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = client_at([listener.local_addr().unwrap().to_string()]);
    let (intercepted, held) = oneshot::channel();
    tokio::spawn(async move {
        intercepted
            .send(intercept(&listener, node, b"the-lock/").await)
            .unwrap();
        while let Ok((mut client, _)) = listener.accept().await {
            let mut server = TcpStream::connect(node).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut client, &mut server).await });
        }
    });

    let session = client.session(LONG_TTL).await.unwrap();
    soon(session.lock("the-lock"))
        .await
        .unwrap()
        .release()
        .await
        .unwrap();
    let options = WatchOptions::default();
    let mut watch = cluster
        .client()
        .watch(prefix("the-lock/"), options)
        .await
        .unwrap();
    let (mut server, late_claim) = held.await.unwrap();
    server.write_all(&late_claim).await.unwrap();

    let mut seen = Vec::new();
    while seen.len() < 2 {
        seen.extend(
            soon(watch.next())
                .await
                .unwrap()
                .events
                .iter()
                .map(|event| event.r#type()),
        );
    }
    assert_eq!(seen, [EventType::Put, EventType::Delete]);
    assert!(session.try_lock("the-lock").await.unwrap().is_some());
}

#[tokio::test]
async fn a_write_that_waited_out_a_pause_of_its_node_is_refused() {
    const PAUSE: Duration = Duration::from_millis(3500);
    // The key is "k", and the value "old".
    const BODY: &str = r#"{"key":"aw==","value":"b2xk"}"#;
    let cluster = TestCluster::start(3).await;
    let dial = async || TcpStream::connect(cluster.client_address(0)).await.unwrap();
    let accepted = dial().await;
    cluster.wait_for(0).await;
    cluster.pause(0).unwrap();
    let others = cluster.client_of(&[1, 2]);
    eventually(async || others.put("k", "first").await.is_ok()).await;
    let mut streams = [accepted, dial().await];
    let request = format!(
        "POST /v3/kv/put HTTP/1.1\r\nHost: {}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{BODY}",
        cluster.client_address(0),
        BODY.len()
    );
    for stream in &mut streams {
        stream.write_all(request.as_bytes()).await.unwrap();
    }
    tokio::time::sleep(PAUSE).await;
    others.put("k", "new").await.unwrap();

    cluster.resume(0).unwrap();
    for stream in &mut streams {
        let mut reply = String::new();
        soon(stream.read_to_string(&mut reply)).await.unwrap();
        assert!(reply.starts_with("HTTP/1.1 503"), "{reply}");
    }
    let resumed = cluster.client_of(&[0]);
    resumed.put("another", "write").await.unwrap();
    assert_eq!(resumed.get("k").await.unwrap().unwrap().value, "new");
}

/// The lock keeps the write unread until the node has long been taking others again.
#[tokio::test]
async fn a_pipelined_write_that_waited_out_a_pause_is_refused_however_late_it_is_read() {
    const PAUSE: Duration = Duration::from_millis(3500);
    let cluster = TestCluster::start(1).await;
    let (client, address) = (cluster.client(), cluster.client_address(0));
    let post = |path: &str, headers: &str, body: &str| {
        let length = body.len();
        format!(
            "POST /v3/{path} HTTP/1.1\r\nHost: {address}\r\n{headers}Content-Length: {length}\r\n\r\n{body}"
        )
    };
    // The lock is "l", the key "k" and the value "old".
    let requests = post("lock/lock", "", r#"{"name":"bA=="}"#)
        + &post(
            "kv/put",
            "Connection: close\r\n",
            r#"{"key":"aw==","value":"b2xk"}"#,
        );
    client.put("l/ahead", "").await.unwrap();
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(requests.as_bytes()).await.unwrap();
    eventually(async || client.list(prefix("l/")).await.unwrap().entries.len() == 2).await;

    cluster.pause(0).unwrap();
    tokio::time::sleep(PAUSE).await;
    cluster.resume(0).unwrap();
    eventually(async || client.put("k", "new").await.is_ok()).await;
    client.delete(prefix("l/ahead")).await.unwrap();

    let mut replies = String::new();
    soon(stream.read_to_string(&mut replies)).await.unwrap();
    assert!(
        replies.starts_with("HTTP/1.1 200") && replies.contains("HTTP/1.1 503"),
        "{replies}"
    );
    assert_eq!(client.get("k").await.unwrap().unwrap().value, "new");
}

#[tokio::test]
async fn a_pipeline_that_never_empties_writes_again_after_a_pause() {
    const BODY: &str = r#"{"key":"aw=="}"#;
    let cluster = TestCluster::start(1).await;
    let (client, address) = (cluster.client(), cluster.client_address(0));
    let length = BODY.len();
    let put = format!(
        "POST /v3/kv/put HTTP/1.1\r\nHost: {address}\r\nContent-Length: {length}\r\n\r\n{BODY}"
    );
    let mut stream = BufReader::new(TcpStream::connect(address).await.unwrap());
    stream.get_ref().set_nodelay(true).unwrap();
    stream.write_all(put.repeat(64).as_bytes()).await.unwrap();
    tokio::spawn(async move {
        let mut line = String::new();
        while stream.read_line(&mut line).await? > 0 {
            if std::mem::take(&mut line).contains("HTTP/1.1 ") {
                stream.write_all(put.as_bytes()).await?;
            }
        }
        std::io::Result::Ok(())
    });
    let is_written = async || client.get("k").await.unwrap().is_some();
    eventually(is_written).await;

    cluster.pause(0).unwrap();
    tokio::time::sleep(Duration::from_millis(3500)).await;
    cluster.resume(0).unwrap();
    // The put that was proposed before the pause may still land.
    for _ in 0..2 {
        eventually(async || client.delete(prefix("k")).await.is_ok()).await;
        eventually(is_written).await;
    }
}
