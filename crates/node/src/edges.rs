//! The peer port's door for edges, and what a node that feeds them needs to offer.
//!
//! An edge speaks for its callers, so it passes the same checks as any peer: a peer certificate, or
//! without TLS the same user on the same machine.

use std::{io, os::fd::AsFd, sync::Arc, time::Duration};

use bytes::{Bytes, BytesMut};
use tidewater_state::Proposal;
use tidewater_state::coverage::Bearings;
use tidewater_wire::{LogIndex, Status, Url};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf},
    net::TcpStream,
    sync::oneshot,
};

use crate::{
    Applied, EdgeAdvice, EdgeReport, Edition, Node, NodeConfig,
    peer::{AsyncStream, CertificateTrust, Connection, Credentials, Lane, Stream, frame},
    runtime::{Input, Writer},
};

/// Read at once, at the least.
const READ_BYTES: usize = 64 << 10;

/// A connection between an edge and its source, both of which have proved themselves.
pub struct EdgeLink(pub(crate) Connection);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EdgeLane {
    Feed,
    Control,
}

pub struct LinkReader {
    stream: ReadHalf<Box<dyn AsyncStream>>,
    input: BytesMut,
    trust: CertificateTrust,
}

pub struct LinkWriter(WriteHalf<Box<dyn AsyncStream>>);

impl EdgeLink {
    /// Dials a peer URL with the peer TLS settings of `config`.
    pub async fn dial(config: &NodeConfig, url: &Url, lane: EdgeLane) -> io::Result<Self> {
        let credentials = Credentials {
            tls: config.peer_tls.clone(),
            same_user_only: config.same_user_peers,
            ..Credentials::default()
        };
        let lane = match lane {
            EdgeLane::Feed => Lane::Edge,
            EdgeLane::Control => Lane::EdgeControl,
        };
        credentials.dial(url, None, lane).await.map(Self)
    }

    pub fn lane(&self) -> EdgeLane {
        match self.0.lane {
            Lane::EdgeControl => EdgeLane::Control,
            _ => EdgeLane::Feed,
        }
    }

    pub fn socket(&mut self) -> &mut TcpStream {
        match &mut self.0.stream {
            Stream::Plain(socket) => socket,
            Stream::Tls(stream) => stream.get_mut().0,
        }
    }

    /// Moves the socket to the caller's runtime, so that the peers' thread is not woken for it.
    pub fn open(mut self) -> io::Result<(LinkReader, LinkWriter)> {
        let socket = self.socket();
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        let stream: Box<dyn AsyncStream> = match self.0.stream {
            Stream::Plain(socket) => Box::new(socket),
            Stream::Tls(stream) => stream,
        };
        let ((stream, writing), input) = (tokio::io::split(stream), BytesMut::new());
        let reader = LinkReader {
            stream,
            input,
            trust: self.0.trust,
        };
        Ok((reader, LinkWriter(writing)))
    }
}

impl LinkReader {
    /// The next message, or `None` if only a part of one has come. Safe to cancel.
    pub async fn read(&mut self) -> io::Result<Option<Bytes>> {
        let missing = |input: &BytesMut| frame::missing(input, frame::MAX_FRAME_BYTES);
        if let more @ 1.. = missing(&self.input)? {
            if self.input.capacity() - self.input.len() < more.max(READ_BYTES / 8) {
                self.input.reserve(more.max(READ_BYTES));
            }
            if self.stream.read_buf(&mut self.input).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        match missing(&self.input)? {
            0 => Ok(Some(frame::take(&mut self.input)?.1)),
            _ => Ok(None),
        }
    }

    /// Fails once the other end's certificate is no longer accepted.
    pub fn check_trust(&self) -> io::Result<()> {
        self.trust.check()
    }
}

impl LinkWriter {
    /// Returns the message's size.
    pub async fn write(&mut self, message: &impl prost::Message) -> io::Result<usize> {
        let frame = frame::of_message(message);
        self.0.write_all(&frame).await?;
        self.0.flush().await.map(|()| frame.len())
    }
}

impl Node {
    /// From now on each edge that dials this node goes to `feed`, which must not block.
    pub fn accept_edges(&self, feed: impl Fn(EdgeLink) + Send + Sync + 'static) {
        self.shared.feed_edge.get_or_init(|| Box::new(feed));
    }

    /// For an edge that this node feeds, and that it has `told` of one topology.
    pub async fn hear_edge(&self, report: EdgeReport, told: Edition) -> Result<EdgeAdvice, Status> {
        (self.ask(|answer| Input::Edge(Box::new(report), told, answer))).await
    }

    /// As [`write_patiently`](Self::write_patiently), but on the edge's own credit.
    pub fn write_for_edge(
        &self,
        proposal: Proposal,
        since: Duration,
        overdue: oneshot::Sender<()>,
    ) -> impl Future<Output = Result<Applied, Status>> + use<> {
        (self.shared).submit(proposal, since, Some(overdue), Writer::Edge)
    }

    pub fn site(&self) -> &str {
        &self.shared.config.site
    }

    /// The last entry applied, and where that left the state. It does not wait for the state's lock.
    pub fn bearings(&self) -> (LogIndex, Arc<Bearings>) {
        self.shared.store.apply.bearings()
    }

    pub fn name(&self) -> &str {
        &self.shared.config.name
    }

    /// Tells this cluster from another that was founded with the same flags.
    pub fn lineage(&self) -> u64 {
        self.shared.peers.credentials.lineage
    }
}
