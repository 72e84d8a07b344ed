//! Edges: front ends with no disk, log or leases, and the feed that full nodes give them.
//!
//! `tidewater-feed` makes the decisions. This crate has the threads, sockets and clocks.
//!
//! | Module | Job |
//! |---|---|
//! | `backend`, `reads`, `relay`, `call` | What the front end of an edge calls |
//! | `upstream` | An edge's thread: its link to its source |
//! | `control`, `vitals` | Its pings and reports, and what it measures of itself |
//! | `choice`, `prospects` | Which source to take |
//! | `shared` | What that thread and the shards share |
//! | `source` | On a full node, a thread for each edge |

mod backend;
mod call;
mod choice;
mod control;
mod prospects;
mod reads;
mod relay;
mod shared;
mod source;
mod upstream;
mod vitals;

use std::{io, time::Duration};

use futures_util::future::BoxFuture;
use tidewater_node::{EdgeLink, LinkReader, LinkWriter, Node, Priority};
use tidewater_server::backend::{self as seam, EdgeConfig, SourceFront, StartedEdge};

/// Each end of a link sends something this often.
const BEAT: Duration = Duration::from_millis(100);
/// What a call's replies may take before its edge asks for more.
const CALL_WINDOW: usize = 32 << 10;
/// More would only stand ahead of renewals.
const UNSENT_BYTES: u32 = 128 << 10;

/// Give it to [`tidewater_server::serve`].
pub struct Edges;

impl seam::Edges for Edges {
    fn start(&self, config: EdgeConfig) -> BoxFuture<'static, anyhow::Result<StartedEdge>> {
        Box::pin(upstream::start(config))
    }

    fn feed(&self, node: &Node, front: SourceFront) {
        source::accept_edges(node, front);
    }
}

fn open(mut link: EdgeLink) -> io::Result<(LinkReader, LinkWriter)> {
    socket2::SockRef::from(&*link.socket()).set_tcp_notsent_lowat(UNSENT_BYTES)?;
    link.open()
}

/// Runs `work` on a thread and a runtime of its own.
fn spawn(
    name: &str,
    priority: Priority,
    work: impl AsyncFnOnce() + Send + 'static,
) -> io::Result<()> {
    let run = move || {
        priority.apply();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        match builder.enable_all().build_local(Default::default()) {
            Ok(runtime) => runtime.block_on(work()),
            Err(error) => tracing::warn!(%error, "cannot start a thread for an edge's link"),
        }
    };
    std::thread::Builder::new()
        .name(name.into())
        .spawn(run)
        .map(drop)
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
