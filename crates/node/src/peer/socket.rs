//! A link's TCP connection, with or without TLS, once it has left tokio. Nothing here blocks.

use std::{
    io::{self, BufRead, ErrorKind, Read, Write},
    net::TcpStream,
};

use bytes::{Buf, BytesMut};
use tokio_rustls::TlsStream;

use super::handshake::Stream;

pub struct Socket {
    pub tcp: TcpStream,
    tls: Option<Box<rustls::Connection>>,
}

impl Socket {
    pub fn new(stream: Stream) -> io::Result<Self> {
        let (tcp, tls) = match stream {
            Stream::Plain(tcp) => (tcp, None),
            Stream::Tls(stream) => match *stream {
                TlsStream::Client(stream) => {
                    let (tcp, tls) = stream.into_inner();
                    (tcp, Some(Box::new(tls.into())))
                }
                TlsStream::Server(stream) => {
                    let (tcp, tls) = stream.into_inner();
                    (tcp, Some(Box::new(tls.into())))
                }
            },
        };
        let tcp = tcp.into_std()?;
        Ok(Self { tcp, tls })
    }

    /// Appends what has arrived to `input`, up to about the length of `scratch`. Whatever it leaves
    /// is still in the kernel, so the socket is reported as readable again.
    pub fn read(&mut self, input: &mut BytesMut, scratch: &mut [u8]) -> io::Result<()> {
        is_done(self.read_until_blocked(input, scratch)).map(drop)
    }

    fn read_until_blocked(&mut self, input: &mut BytesMut, scratch: &mut [u8]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else {
            let count = require_bytes(self.tcp.read(scratch)?)?;
            input.extend_from_slice(&scratch[..count]);
            return Ok(());
        };
        let mut budget = scratch.len();
        loop {
            // Plaintext comes first, since some may have arrived together with the greeting.
            let state = tls.process_new_packets().map_err(super::frame::invalid)?;
            let end = input.len() + state.plaintext_bytes_to_read();
            let mut plaintext = tls.reader();
            while input.len() < end {
                let chunk = plaintext.fill_buf()?;
                input.extend_from_slice(chunk);
                let count = chunk.len();
                plaintext.consume(count);
            }
            if budget == 0 {
                return Ok(());
            }
            budget = budget.saturating_sub(require_bytes(tls.read_tls(&mut self.tcp)?)?);
        }
    }

    /// Removes from `output` what the socket takes. Returns whether everything has reached the kernel.
    pub fn write(&mut self, output: &mut BytesMut) -> io::Result<bool> {
        is_done(self.write_until_blocked(output))
    }

    fn write_until_blocked(&mut self, output: &mut BytesMut) -> io::Result<()> {
        loop {
            let taken = match &mut self.tls {
                Some(tls) if tls.wants_write() => tls.write_tls(&mut self.tcp).map(|_| 0)?,
                _ if output.is_empty() => return Ok(()),
                Some(tls) => require_bytes(tls.writer().write(output)?)?,
                None => require_bytes(self.tcp.write(output)?)?,
            };
            output.advance(taken);
        }
    }
}

/// A read or write of no bytes means that the connection has ended.
fn require_bytes(count: usize) -> io::Result<usize> {
    match count {
        0 => Err(ErrorKind::UnexpectedEof.into()),
        _ => Ok(count),
    }
}

fn is_done(result: io::Result<()>) -> io::Result<bool> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
        result => result.map(|()| true),
    }
}
