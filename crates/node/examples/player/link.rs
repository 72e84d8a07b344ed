//! A worker's connection to one voter. It never blocks, so a slow voter cannot slow the load.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind, Read, Write},
    os::unix::net::UnixStream,
    path::PathBuf,
};

use bytes::{Buf, BytesMut};
use tidewater_state::Proposal;

use crate::protocol::{Call, Request, Response, pop_frame, push_frame};

/// `T` is what the caller needs back with each response.
pub struct Link<T> {
    socket: PathBuf,
    stream: Option<UnixStream>,
    input: BytesMut,
    output: BytesMut,
    next_id: u64,
    in_flight: BTreeMap<u64, T>,
}

impl<T> Link<T> {
    pub fn new(socket: PathBuf) -> Self {
        Self {
            socket,
            stream: None,
            input: BytesMut::new(),
            output: BytesMut::new(),
            next_id: 0,
            in_flight: BTreeMap::new(),
        }
    }

    pub fn is_up(&self) -> bool {
        self.stream.is_some()
    }

    /// Queues a proposal for the next [`flush`](Self::flush).
    pub fn send(&mut self, proposal: &Proposal, context: T) {
        self.next_id += 1;
        let call = Some(Call::Write(proposal.encode()));
        push_frame(
            &Request {
                id: self.next_id,
                call,
            },
            &mut self.output,
        );
        self.in_flight.insert(self.next_id, context);
    }

    /// Writes what the socket has room for. The next read finds out if the voter has died.
    pub fn flush(&mut self) {
        while !self.output.is_empty()
            && let Some(stream) = &mut self.stream
            && let Ok(written @ 1..) = stream.write(&self.output)
        {
            self.output.advance(written);
        }
    }

    /// The proposals that have ended, each with its response, or with none if the voter died.
    pub fn receive(&mut self) -> Vec<(T, Option<Response>)> {
        let is_open = self
            .read()
            .is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
        let mut ended = Vec::new();
        while let Some(response) = pop_frame::<Response>(&mut self.input) {
            let context = self.in_flight.remove(&response.id);
            ended.push((
                context.expect("each request gets one response"),
                Some(response),
            ));
        }
        if !is_open {
            let broken = std::mem::replace(self, Self::new(self.socket.clone()));
            ended.extend(
                broken
                    .in_flight
                    .into_values()
                    .map(|context| (context, None)),
            );
        }
        ended
    }

    /// Connects if need be, and reads until the socket would block or has closed.
    fn read(&mut self) -> io::Result<usize> {
        let stream = match &mut self.stream {
            Some(stream) => stream,
            None => {
                let stream = UnixStream::connect(&self.socket)?;
                stream.set_nonblocking(true)?;
                self.stream.insert(stream)
            }
        };
        let mut received = Vec::with_capacity(32 << 10);
        let outcome = stream.read_to_end(&mut received);
        self.input.extend_from_slice(&received);
        outcome
    }
}
