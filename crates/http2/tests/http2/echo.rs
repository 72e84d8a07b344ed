//! h2's client checks every frame and window, while bodies go to and fro under random settings.

use std::{
    future::poll_fn,
    pin::Pin,
    task::Poll,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use rand::{RngExt, rngs::StdRng};
use tidewater_http2::{Accepted, Connection};
use tokio::{
    io::{AsyncRead, AsyncWrite, DuplexStream, ReadBuf},
    task::{LocalSet, spawn_local},
};

use crate::{seeds, wire::LIMITS};

#[tokio::test]
async fn bodies_come_back_whole_under_any_windows() {
    for (seed, random) in seeds(40) {
        let tasks = LocalSet::new();
        let run = tokio::time::timeout(Duration::from_secs(60), tasks.run_until(exchange(random)));
        assert!(run.await.is_ok(), "seed {seed} is stuck");
    }
}

async fn exchange(mut random: StdRng) {
    let (near, far) = tokio::io::duplex(random.random_range(200..50_000));
    spawn_local(serve(far, random.random_range(1..70_000)));
    let (client, driver) = h2::client::Builder::new()
        .initial_window_size(random.random_range(2_000..200_000))
        .initial_connection_window_size(random.random_range(65_535..200_000))
        .max_frame_size(random.random_range(16_384..100_000))
        .header_table_size([0, 100, 4096, 65_536][random.random_range(0..4)])
        .max_header_list_size(1 << 20)
        .handshake::<_, Bytes>(near)
        .await
        .unwrap();
    spawn_local(driver);
    let calls = (0..12).map(|_| {
        let len = random.random_range(1..100_000) >> random.random_range(0..12);
        let body: Bytes = (0..=len).map(|_| random.random::<u8>()).collect();
        let trailer_len = [0, 0, 126, 127, 128, 255, 40_000][random.random_range(0..7)];
        call(client.clone(), body, trailer_len, random.random_ratio(1, 6))
    });
    join_all(calls).await;
}

async fn call(
    client: h2::client::SendRequest<Bytes>,
    body: Bytes,
    trailer_len: usize,
    quits: bool,
) {
    let request = http::Request::post(format!("http://node/{trailer_len}"));
    let mut client = client.ready().await.unwrap();
    let (response, mut upload) = client
        .send_request(request.body(()).unwrap(), false)
        .unwrap();
    upload.send_data(body.clone(), true).unwrap();
    let (head, mut download) = response.await.unwrap().into_parts();
    assert_eq!(head.headers["content-type"], "application/grpc");
    if quits {
        return upload.send_reset(h2::Reason::CANCEL);
    }
    let mut echo = Vec::new();
    while let Some(data) = download.data().await {
        let data = data.unwrap();
        download
            .flow_control()
            .release_capacity(data.len())
            .unwrap();
        echo.extend(data);
    }
    assert_eq!(echo, body);
    let trailers = download.trailers().await.unwrap().unwrap();
    match trailer_len {
        0 => assert_eq!(trailers["grpc-status"], "0"),
        len => assert_eq!(trailers["long"], "x".repeat(len)),
    }
}

async fn serve(mut io: DuplexStream, enough: usize) {
    let connection = Connection::new(LIMITS);
    let (mut input, mut out, mut calls) = ([0; 5_000], Vec::new(), FuturesUnordered::new());
    poll_fn(|cx| {
        connection.begin_turn();
        loop {
            let mut input = ReadBuf::new(&mut input);
            match Pin::new(&mut io).poll_read(cx, &mut input) {
                Poll::Pending => break,
                _ if input.filled().is_empty() => return Poll::Ready(()),
                _ => connection.receive(input.filled(), Instant::now()).unwrap(),
            }
            while let Some(accepted) = connection.accept() {
                calls.push(echo(accepted));
            }
        }
        if out.is_empty() {
            connection.lend(Vec::new(), enough);
        }
        while let Poll::Ready(Some(())) = calls.poll_next_unpin(cx) {}
        loop {
            if out.is_empty() {
                connection.lend(Vec::new(), enough);
                out = connection.take(Instant::now());
            }
            match Pin::new(&mut io).poll_write(cx, &out) {
                Poll::Ready(Ok(len @ 1..)) => drop(out.drain(..len)),
                _ => break,
            }
        }
        connection.rest(cx.waker());
        Poll::Pending
    })
    .await;
}

async fn echo(
    Accepted {
        request,
        mut body,
        response,
    }: Accepted<Bytes>,
) {
    let mut wanted = 0;
    while let Some(Ok(data)) = poll_fn(|cx| body.poll_data(cx, Some(wanted))).await {
        wanted = usize::from(data[0]) << 8;
        let (start, rest) = data.split_at(data.len() / 3);
        if !response.write(&[start, &[], rest]) {
            response.send(data);
        }
    }
    let long = "x".repeat(request.path()[1..].parse().unwrap());
    let trailer = ("long".parse().unwrap(), long.parse().unwrap());
    response.finish_grpc((!long.is_empty()).then(|| [trailer].into_iter().collect()));
}
