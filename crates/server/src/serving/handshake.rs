//! Takes a connection from the accept queue, through its handshake and greeting, to its protocol.

use std::{io, rc::Rc, sync::Arc};

use bytes::BytesMut;
use tokio::{
    io::AsyncReadExt,
    net::TcpStream,
    sync::mpsc,
    time::{Instant, timeout_at},
};

use super::{acceptor::AcceptedSocket, greeting, grpc, hello};
use crate::{
    audit::Outcome,
    auth::Credentials,
    front::{
        clients::Clients,
        connection::{
            Connection, HANDSHAKE_TIMEOUT,
            socket::{Io, Socket},
            usage::Usage,
        },
        pauses::Arrival,
        scheduling::connection_admission::Start,
        shard::{Service, Shard},
    },
    tls::log_refusal,
    web,
};

/// Connections taken in between two passes over a shard's other work.
const ACCEPTS_PER_PASS: usize = 32;
/// How HTTP/2 begins, and no HTTP/1 method does.
const HTTP2_START: &[u8] = b"PRI";

/// The audit stream's name for a login by certificate.
const HANDSHAKE: &str = "Handshake";

/// Takes connections in a few at a time, so that a wave of them cannot hold up everything else.
pub(super) async fn accept_all(
    shard: Rc<Shard>,
    clients: Rc<Clients>,
    mut queue: mpsc::Receiver<AcceptedSocket>,
) {
    let mut accepted = Vec::new();
    while queue.recv_many(&mut accepted, ACCEPTS_PER_PASS).await > 0 {
        for socket in accepted.drain(..) {
            tokio::task::spawn_local(serve(Rc::clone(&shard), Rc::clone(&clients), socket));
        }
        tokio::task::yield_now().await;
    }
}

fn note_failed_handshake(shard: &Shard, address: std::net::SocketAddr, error: &io::Error) {
    log_refusal(address, error);
    let reason = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::NoCertificatesPresented) => "no certificate",
        Some(rustls::Error::InvalidCertificate(_)) => "the certificate is not accepted",
        _ => return,
    };
    (shard.server.audit).note_connection(HANDSHAKE, None, address, Outcome::Denied(reason));
}

/// Fails if the client only knocks: it closes its half at once, to see whether this process runs. The
/// answer must not wait in line, or a busy node would pass for a frozen one. A reset tells the client that
/// it would start sooner elsewhere, before it has cost a handshake.
async fn answer_knock(shard: &Shard, stream: &TcpStream) -> io::Result<()> {
    if stream.peek(&mut [0]).await? > 0 {
        return Ok(());
    }
    if (shard.server.placing.placer.lock()).passes_on_knock(shard.plan.get()) {
        stream.set_zero_linger()?;
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}

/// Runs a connection from its first byte to its last.
async fn serve(shard: Rc<Shard>, clients: Rc<Clients>, socket: AcceptedSocket) {
    let AcceptedSocket {
        stream,
        address,
        tls,
        permit,
        queued_at,
    } = socket;
    let is_tls = tls.is_some();
    let start = Start::new(Rc::clone(&shard.scheduling), address.ip());
    let opening = async {
        let stream = TcpStream::from_std(stream)?;
        let mut deadline = Instant::now() + HANDSHAKE_TIMEOUT;
        timeout_at(deadline, answer_knock(&shard, &stream)).await??;
        let credentials = |chain: &[_]| Credentials::new(&shard.server.config.auth, address, chain);
        let (mut io, credentials): (Box<dyn Io>, _) = match tls {
            Some(acceptor) => {
                let failed = |error: &_| note_failed_handshake(&shard, address, error);
                let hello = timeout_at(deadline, hello::read(stream))
                    .await?
                    .inspect_err(failed)?;
                hello::await_turn(&hello, &start, &shard.server).await?;
                deadline = Instant::now() + HANDSHAKE_TIMEOUT;
                let handshake = Box::pin(hello.into_stream(Arc::clone(acceptor.config())));
                let secured = timeout_at(deadline, handshake).await?.inspect_err(failed)?;
                let chain = secured.get_ref().1.peer_certificates();
                let credentials = credentials(chain.unwrap_or_default());
                let auth = shard.backend().auth();
                let logs_in = |name: &Arc<str>| !auth.enabled() || auth.has_user(name);
                if let user @ Some(_) = credentials.latest_user().filter(logs_in) {
                    (shard.server.audit).note_connection(HANDSHAKE, user, address, Outcome::Ok);
                }
                (Box::new(secured), credentials)
            }
            None => (Box::new(stream), credentials(&[])),
        };
        let mut received = BytesMut::with_capacity(512);
        while received.len() < HTTP2_START.len() {
            if timeout_at(deadline, io.read_buf(&mut received)).await?? == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof));
            }
        }
        if is_tls {
            start.note_opened();
        }
        Ok((io, credentials, received))
    };
    let (mut io, credentials, mut received) = match Box::pin(opening).await {
        Ok(opened) => opened,
        Err(error) => return tracing::debug!(%error, "a client's handshake failed"),
    };
    let http2 = received.starts_with(HTTP2_START);
    if http2
        && Box::pin(greeting::withhold(&shard, &start, &mut *io, &mut received))
            .await
            .is_err()
    {
        return;
    }
    // A client can send no request before its TLS handshake has been answered.
    // After a pause the listener may wake late, and then only the kernel knows how old a request is.
    let waited = (queued_at.filter(|_| !is_tls)).map(|at| at.elapsed().max(io.age_of_input()));
    let connection = Rc::new(Connection::new(
        Rc::clone(&shard),
        start,
        credentials,
        Usage::new(address, &clients.leases),
        Arrival::new(shard.backend().write_clock(), waited.unwrap_or_default()),
        is_tls,
        http2,
    ));
    if shard.service() == Service::Stopping {
        connection.wind_down();
    }
    let slot = clients
        .connections
        .borrow_mut()
        .insert(Rc::clone(&connection));
    let socket = Socket::new(io, received.freeze(), Rc::clone(&connection));
    if http2 {
        grpc::serve(&connection, socket).await;
    } else {
        Box::pin(web::serve(Rc::clone(&connection), socket)).await;
    }
    connection.start.end();
    clients.remove(slot);
    drop(permit);
}
