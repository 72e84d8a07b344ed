//! What a TLS client says before its handshake, which decides how long it waits for one.

use std::{future::pending, io};

use rustls::{
    ContentType,
    server::{Acceptor, ClientHello},
};
use tidewater_flow::{Tuning, starts::Waiting};
use tokio::{net::TcpStream, time::sleep};
use tokio_rustls::{LazyConfigAcceptor, server::StartHandshake};

use crate::{
    front::{connection::socket::UnderTls, scheduling::connection_admission::Start},
    server::Server,
};

/// Tidewater's libraries list one of these among their protocols. Neither is ever chosen.
const HAS_SESSION: &[u8] = b"tidewater-session";
const HAS_NO_SESSION: &[u8] = b"tidewater-new";

pub(super) type Hello = StartHandshake<UnderTls>;

pub(super) async fn read(stream: TcpStream) -> io::Result<Hello> {
    let hello = LazyConfigAcceptor::new(Acceptor::default(), UnderTls(stream));
    Box::pin(hello).await
}

/// Fails if the client hangs up first, or says that it will, so that no handshake is spent on it.
///
/// Newcomers wait for as long as it takes. So they give way when connections run short, or their line
/// would shut sessions and operators out.
pub(super) async fn await_turn(hello: &Hello, start: &Start, server: &Server) -> io::Result<()> {
    let line = line_for(&hello.client_hello());
    let crowded_out = async {
        loop {
            sleep(Tuning::DEFAULT.patience).await;
            if server.connection_limit.is_near() {
                return io::ErrorKind::QuotaExceeded.into();
            }
        }
    };
    let hung_up = async {
        let mut record = [0];
        match hello.io.0.peek(&mut record).await {
            Ok(1..) if record[0] != u8::from(ContentType::Alert) => pending().await,
            Ok(_) => io::ErrorKind::ConnectionAborted.into(),
            Err(error) => error,
        }
    };
    tokio::select! {
        biased;
        error = hung_up => Err(error),
        () = start.turn_for_handshake(line, &server.placing) => Ok(()),
        error = crowded_out, if line == Waiting::New => Err(error),
    }
}

fn line_for(hello: &ClientHello<'_>) -> Waiting {
    let offers = |name| hello.alpn().is_some_and(|mut all| all.any(|it| it == name));
    if offers(HAS_SESSION) {
        Waiting::Pressing
    } else if offers(HAS_NO_SESSION) {
        Waiting::New
    } else if offers(b"h2") && !offers(b"http/1.1") {
        // That is how gRPC's libraries dial. Probes and scripts can speak HTTP/1.1.
        Waiting::Unknown
    } else {
        Waiting::Pressing
    }
}
