//! Takes a connection from the accept queue, through its handshake and greeting, to its protocol.

use std::{io, rc::Rc, sync::Arc};

use bytes::BytesMut;
use tokio::{
    io::{AsyncReadExt, Interest},
    net::TcpStream,
    sync::mpsc,
};

use super::{acceptor::AcceptedSocket, greeting, grpc, handshake_floods::Floods};
use crate::{
    audit::Outcome,
    auth::Credentials,
    front::{
        clients::Clients,
        connection::{
            Connection, HANDSHAKE_TIMEOUT,
            socket::{Io, Socket, UnderTls},
            usage::Usage,
        },
        pauses::Arrival,
        scheduling::connection_admission::Start,
        shard::{Service, Shard},
    },
    tls::log_refusal,
    web,
};

/// Handshakes started between two passes over a shard's other work.
const HANDSHAKES_PER_PASS: usize = 32;
/// How HTTP/2 begins, and no HTTP/1 method does.
const HTTP2_START: &[u8] = b"PRI";

/// The audit stream's name for a login by certificate.
const HANDSHAKE: &str = "Handshake";

/// Starts handshakes a few at a time, so that a wave of them cannot hold up everything else.
pub(super) async fn accept_all(
    shard: Rc<Shard>,
    clients: Rc<Clients>,
    mut queue: mpsc::Receiver<AcceptedSocket>,
) {
    let (mut accepted, floods) = (Vec::new(), Rc::default());
    while queue.recv_many(&mut accepted, HANDSHAKES_PER_PASS).await > 0 {
        for socket in accepted.drain(..) {
            tokio::task::spawn_local(serve(
                Rc::clone(&shard),
                Rc::clone(&clients),
                Rc::clone(&floods),
                socket,
            ));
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

/// Waits for the first bytes of a TLS handshake, and fails if the client has hung up.
async fn await_hello(stream: &TcpStream) -> io::Result<()> {
    match stream.ready(Interest::READABLE).await?.is_read_closed() {
        true => Err(io::ErrorKind::ConnectionAborted.into()),
        false => Ok(()),
    }
}

/// Runs a connection from its first byte to its last.
async fn serve(shard: Rc<Shard>, clients: Rc<Clients>, floods: Rc<Floods>, socket: AcceptedSocket) {
    let AcceptedSocket {
        stream,
        address,
        tls,
        permit,
        queued_at,
    } = socket;
    let is_tls = tls.is_some();
    let start = Start::new(Rc::clone(&shard.scheduling));
    let opening = async {
        let stream = TcpStream::from_std(stream)?;
        let credentials = |chain: &[_]| Credentials::new(&shard.server.config.auth, address, chain);
        let (mut io, credentials): (Box<dyn Io>, _) = match tls {
            Some(acceptor) => {
                // A client that knocks closes its half at once, to see whether this process runs.
                // Its answer must not wait in line, or a busy node would pass for a frozen one.
                await_hello(&stream).await?;
                Box::pin(floods.wait_for(start.turn_for_handshake(address.ip()))).await?;
                await_hello(&stream).await?;
                floods.note_handshake();
                let secured = Box::pin(acceptor.accept(UnderTls(stream)))
                    .await
                    .inspect_err(|error| note_failed_handshake(&shard, address, error))?;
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
            if io.read_buf(&mut received).await? == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof));
            }
        }
        if is_tls {
            floods.note_fruitful();
        }
        Ok((io, credentials, received))
    };
    let (mut io, credentials, mut received) =
        match tokio::time::timeout(HANDSHAKE_TIMEOUT, opening).await {
            Ok(Ok(opened)) => opened,
            Ok(Err(error)) => return tracing::debug!(%error, "a client's handshake failed"),
            Err(_) => return tracing::debug!("a client's handshake timed out"),
        };
    let http2 = received.starts_with(HTTP2_START);
    if http2
        && Box::pin(greeting::withhold(
            &shard,
            &start,
            address.ip(),
            &mut *io,
            &mut received,
        ))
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
