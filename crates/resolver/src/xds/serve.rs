//! Serves xDS's gRPC streams over HTTP/2.

use std::{
    future::poll_fn,
    mem::take,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use h2::{RecvStream, SendStream, server::SendResponse};
use hyper::{Request, Response, header};
use prost::Message;
use tidewater_client::wire::{
    Code, Status,
    frame::{self, Deframer},
};
use tokio::{
    sync::Mutex,
    task::{JoinSet, yield_now},
    time::{sleep, timeout},
};

use super::{DiscoveryRequest, ResourceType, Subscriptions, messages::DiscoveryResponse};
use crate::{
    directory::Directory,
    listen::{CLIENT_TIMEOUT, Stream},
    metrics::COUNTERS,
};

const MAX_STREAMS: u32 = 1024;
const MAX_HEAD_BYTES: u32 = 16 << 10;
/// Envoy describes itself in about 50 KiB.
const MAX_REQUEST_BYTES: usize = 1 << 20;
/// The directory gives no signal when a stale list is confirmed unchanged.
const RECHECK_INTERVAL: Duration = Duration::from_secs(2);
const MAX_LOGGED_BYTES: usize = 512;
/// About 48 KiB of assignments with 50 endpoints each.
const RESOURCES_PER_WRITE: usize = 32;
const MAX_UNSENT_BYTES_PER_STREAM: usize = 64 << 10;

const UNKNOWN_METHOD: Status = Status::constant(
    Code::Unimplemented,
    "the resolver serves the state-of-the-world streams of ADS and EDS, version 3",
);
const CLIENT_GONE: Status = Status::constant(Code::Unavailable, "the client does not read");

/// Serves a connection until it fails, or has had no stream for [`CLIENT_TIMEOUT`].
pub async fn serve_connection(stream: Box<dyn Stream>, directory: Arc<Directory>) {
    let handshake = h2::server::Builder::new()
        .max_concurrent_streams(MAX_STREAMS)
        .max_header_list_size(MAX_HEAD_BYTES)
        .max_send_buffer_size(MAX_UNSENT_BYTES_PER_STREAM)
        .handshake(stream);
    let Ok(Ok(mut connection)) = timeout(CLIENT_TIMEOUT, handshake).await else {
        return;
    };
    let (mut calls, turn) = (JoinSet::new(), Arc::new(Mutex::new(())));
    loop {
        let is_idle = calls.is_empty();
        tokio::select! {
            accepted = connection.accept() => {
                let Some(Ok((request, respond))) = accepted else {
                    return;
                };
                let (directory, turn) = (Arc::clone(&directory), Arc::clone(&turn));
                calls.spawn(serve_call(request, respond, directory, turn));
            }
            Some(_) = calls.join_next() => {}
            () = sleep(CLIENT_TIMEOUT), if is_idle => return,
        }
    }
}

async fn serve_call(
    request: Request<RecvStream>,
    mut respond: SendResponse<Bytes>,
    directory: Arc<Directory>,
    turn: Arc<Mutex<()>>,
) -> Result<(), h2::Error> {
    let head = Response::builder().header(header::CONTENT_TYPE, "application/grpc");
    let mut responses = respond.send_response(head.body(()).expect("a constant head"), false)?;
    let implied_type = match request.uri().path() {
        "/envoy.service.discovery.v3.AggregatedDiscoveryService/StreamAggregatedResources" => None,
        "/envoy.service.endpoint.v3.EndpointDiscoveryService/StreamEndpoints" => {
            Some(ResourceType::Assignment)
        }
        _ => return responses.send_trailers(UNKNOWN_METHOD.to_trailers()),
    };
    let outcome = converse(
        request.into_body(),
        &mut responses,
        implied_type,
        &directory,
        &turn,
    )
    .await;
    responses.send_trailers(outcome.err().unwrap_or(Status::OK).to_trailers())
}

/// A slow client has no backlog: once it has read a response, it is sent the latest lists.
///
/// A connection's streams that are owed more than one response share its `turn`, so that together
/// they hold up other clients by one response at a time.
async fn converse(
    mut requests: RecvStream,
    responses: &mut SendStream<Bytes>,
    implied_type: Option<ResourceType>,
    directory: &Directory,
    turn: &Mutex<()>,
) -> Result<(), Status> {
    let (mut subscriptions, mut changes) = (Subscriptions::default(), directory.subscribe());
    let (mut deframer, mut log) = (Deframer::new(MAX_REQUEST_BYTES), RejectionLog::default());
    loop {
        tokio::select! {
            data = requests.data() => {
                let Some(Ok(chunk)) = data else {
                    return Ok(());
                };
                let _ = requests.flow_control().release_capacity(chunk.len());
                deframer.push(chunk);
            }
            _ = timeout(RECHECK_INTERVAL, changes.changed()), if !subscriptions.has_more() => {}
            () = await_turn(turn), if subscriptions.has_more() => {}
        }
        while let Some(message) = deframer.next_message()? {
            let mut request = DiscoveryRequest::decode(message)?;
            if let Some(implied) = implied_type {
                request.type_url = implied.url().into();
            }
            log.note(&request);
            subscriptions.handle_request(request)?;
        }
        for response in subscriptions.poll_responses(directory, Instant::now()) {
            let sent = timeout(CLIENT_TIMEOUT, send_response(responses, response)).await;
            sent.ok().flatten().ok_or(CLIENT_GONE)?;
            COUNTERS.xds_responses.increment();
        }
    }
}

async fn await_turn(turn: &Mutex<()>) {
    let _turn = turn.lock().await;
    yield_now().await;
}

/// Encodes a few resources at a time, so that a stream does not hold its own copy of every list.
/// Protobuf reads messages that follow each other as one, with their repeated fields joined.
async fn send_response(
    stream: &mut SendStream<Bytes>,
    mut response: DiscoveryResponse,
) -> Option<()> {
    let mut bytes = frame::prefix(response.encoded_len()).to_vec();
    let mut resources = take(&mut response.resources).into_iter();
    loop {
        response
            .resources
            .extend(resources.by_ref().take(RESOURCES_PER_WRITE));
        bytes.reserve(response.encoded_len());
        take(&mut response).encode(&mut bytes).ok()?;
        send(stream, take(&mut bytes).into()).await?;
        if resources.len() == 0 {
            return Some(());
        }
    }
}

/// Sends `bytes` as the client's window allows. `None` if the stream has ended.
async fn send(stream: &mut SendStream<Bytes>, mut bytes: Bytes) -> Option<()> {
    while !bytes.is_empty() {
        stream.reserve_capacity(bytes.len());
        if stream.capacity() == 0 {
            poll_fn(|context| stream.poll_capacity(context))
                .await?
                .ok()?;
        }
        let chunk = bytes.split_to(stream.capacity().min(bytes.len()));
        stream.send_data(chunk, false).ok()?;
    }
    Some(())
}

/// Counts the responses that a stream's client rejects, and logs the first.
#[derive(Default)]
struct RejectionLog {
    /// A client need name itself only in its first request.
    node: String,
    has_logged: bool,
}

impl RejectionLog {
    fn note(&mut self, request: &DiscoveryRequest) {
        let cut = |text: &str| text[..text.floor_char_boundary(MAX_LOGGED_BYTES)].to_owned();
        if let Some(node) = &request.node {
            self.node = cut(&node.id);
        }
        if let Some(detail) = &request.error_detail {
            COUNTERS.xds_rejections.increment();
            if !std::mem::replace(&mut self.has_logged, true) {
                let reason = cut(&detail.message);
                tracing::warn!(node = ?self.node, ?reason, "an xDS client rejected a response");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decoders::{directory_with, xds_request};

    #[tokio::test]
    async fn a_response_that_is_written_in_parts_arrives_as_one_message() {
        let (client, server) = tokio::io::duplex(1024);
        let addresses = (1..5000).map(|port| format!("10.0.0.1:{port}"));
        let directory = Arc::new(directory_with("s7", addresses, Instant::now()));
        tokio::spawn(serve_connection(Box::new(server), Arc::clone(&directory)));
        let (mut client, connection) = h2::client::handshake(client).await.unwrap();
        tokio::spawn(connection);

        let names: Vec<_> = (0..=3 * RESOURCES_PER_WRITE)
            .map(|it| format!("s{it}"))
            .collect();
        let names: Vec<_> = names.iter().map(String::as_str).collect();
        let request = xds_request(ResourceType::Assignment, &names);
        let url = "http://test/envoy.service.endpoint.v3.EndpointDiscoveryService/StreamEndpoints";
        let (reply, mut requests) = client
            .send_request(Request::post(url).body(()).unwrap(), false)
            .unwrap();
        requests.send_data(frame::encode(&request), true).unwrap();
        let (mut body, mut bytes) = (reply.await.unwrap().into_body(), Vec::new());
        while let Some(Ok(chunk)) = body.data().await {
            body.flow_control().release_capacity(chunk.len()).unwrap();
            bytes.extend(chunk);
        }

        let (prefix, message) = bytes.split_at(frame::PREFIX_LEN);
        assert_eq!(prefix, frame::prefix(message.len()));
        let received = DiscoveryResponse::decode(message).unwrap();
        let mut subscriptions = Subscriptions::default();
        subscriptions.handle_request(request).unwrap();
        let expected = subscriptions.poll_responses(&directory, Instant::now());
        assert!(received.encode_to_vec() == expected[0].encode_to_vec());
    }
}
