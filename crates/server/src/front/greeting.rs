//! Keeps gRPC clients off a node that is recovering, without silencing its health checks.
//!
//! gRPC's libraries call only on connections whose server has sent its HTTP/2 settings, and use
//! their other endpoints meanwhile. So those are withheld until the node can serve. A client that
//! sends a request without waiting for them, as probes and `tidewater status` do, has chosen this
//! node already, and is greeted at once.

use std::io;

use bytes::BytesMut;
use tokio::io::AsyncReadExt;

use super::{
    shard::{Service, Shard},
    socket::Io,
};

const PREFACE_LEN: usize = 24;
const FRAME_HEADER_LEN: usize = 9;
const HEADERS_FRAME: u8 = 1;
/// A client that sends this much is not waiting, whatever it sends.
const MAX_EARLY_BYTES: usize = 4 << 10;

/// Returns when the client should be greeted. `received` holds all that it has sent.
pub(super) async fn withhold(
    shard: &Shard,
    io: &mut dyn Io,
    received: &mut BytesMut,
) -> io::Result<()> {
    while is_recovering(shard) && !has_request(received) {
        tokio::select! {
            _ = shard.service_becomes(|service| service != Service::NotCurrent) => {}
            read = io.read_buf(received) => if read? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            },
        }
    }
    Ok(())
}

/// A node that has served and then lost its leader still greets, as etcd does, so that any tool
/// can ask it what is wrong.
fn is_recovering(shard: &Shard) -> bool {
    shard.service() == Service::NotCurrent
        && (shard.is_starting() || shard.node().health().borrow().leader.is_some())
}

fn has_request(received: &[u8]) -> bool {
    let mut at = PREFACE_LEN;
    while let Some(&[a, b, c, kind, ..]) = received.get(at..) {
        if kind == HEADERS_FRAME {
            return true;
        }
        at += FRAME_HEADER_LEN + u32::from_be_bytes([0, a, b, c]) as usize;
    }
    received.len() > MAX_EARLY_BYTES
}
