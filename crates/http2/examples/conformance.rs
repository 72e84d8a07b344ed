//! Runs h2spec, whose command is given as the arguments, against this crate.
//!
//! h2spec needs a server that speaks only HTTP/2, and answers only once a request has ended. A node
//! answers many requests by their heads, before the fault that a case sends next.

use std::{
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    process::{Command, ExitCode},
    task::{Context, Poll, Waker},
    thread,
    time::Instant,
};

use http::{HeaderMap, StatusCode};
use tidewater_http2::{Accepted, Connection, End, Limits};

type Call = Accepted<&'static [u8]>;

fn main() -> io::Result<ExitCode> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let port = listener.local_addr()?.port().to_string();
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            thread::spawn(move || serve(socket));
        }
    });
    let mut words = std::env::args().skip(1);
    let status = Command::new(words.next().expect("h2spec's command"))
        .args(words)
        .args(["--strict", "--timeout", "10", "--port", &port])
        .status()?;
    Ok(ExitCode::from(u8::from(!status.success())))
}

fn serve(mut socket: TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let connection = Connection::new(Limits {
        streams: 100,
        stream_window: 16 << 10,
        connection_window: 4 << 20,
    });
    let (mut input, mut calls) = ([0; 4096], Vec::new());
    loop {
        let len = socket.read(&mut input)?;
        let outcome = connection.receive(&input[..len], Instant::now());
        calls.extend(std::iter::from_fn(|| connection.accept()));
        calls.retain_mut(|call| !answer(call));
        connection.lend(Vec::new(), usize::MAX);
        socket.write_all(&connection.take(Instant::now()))?;
        if len == 0 || outcome.is_err() {
            return Ok(());
        }
    }
}

/// False while the request has not ended.
fn answer(call: &mut Call) -> bool {
    loop {
        match (call.body).poll_data(&Context::from_waker(Waker::noop()), Some(0)) {
            Poll::Ready(Some(Ok(_))) => {}
            Poll::Ready(_) => break,
            Poll::Pending => return false,
        }
    }
    call.response.send_head(StatusCode::OK, &HeaderMap::new());
    call.response.send(b"an answer");
    call.response.finish(End::Plain);
    true
}
