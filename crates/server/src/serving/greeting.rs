//! Keeps gRPC clients off a node that is recovering or has no room, without silencing its health checks.
//!
//! gRPC's libraries call only on connections whose server has sent its HTTP/2 settings, and use
//! their other endpoints meanwhile. So those are withheld until the node can serve, and it is the
//! client's turn. A client that sends a request without waiting for them, as probes and
//! `tidewater status` do, has chosen this node already, and is greeted at once.

use std::{io, net::IpAddr};

use bytes::BytesMut;
use tidewater_flow::{Tuning, starts::shedding::Trouble};
use tokio::{
    io::AsyncReadExt,
    time::{sleep, timeout_at},
};

use super::shedding::trouble_of;
use crate::front::{
    connection::socket::Io,
    scheduling::connection_admission::Start,
    shard::{Service, Shard},
};

const PREFACE_LEN: usize = 24;
const FRAME_HEADER_LEN: usize = 9;
const HEADERS_FRAME: u8 = 1;
/// A client that sends this much is not waiting, whatever it sends.
const MAX_EARLY_BYTES: usize = 4 << 10;

/// Returns when the client should be greeted. `received` holds all that it has sent.
pub(super) async fn withhold(
    shard: &Shard,
    start: &Start,
    host: IpAddr,
    io: &mut dyn Io,
    received: &mut BytesMut,
) -> io::Result<()> {
    let asked = async {
        while !has_request(received) {
            if io.read_buf(received).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    };
    let its_turn = async {
        if let Some(until) = shard.server.shunned_hosts.until(host) {
            let mut health = shard.backend().health();
            let rejoined = health.wait_for(|health| trouble_of(health) != Some(Trouble::CutOff));
            let _ = timeout_at(until.into(), rejoined).await;
        }
        if shard.is_recovering() {
            start.start_over();
            (shard.service_becomes(|service| service != Service::NotCurrent)).await;
        }
        let health = shard.health();
        let delay = match trouble_of(&health) {
            // A client that dials every node has started elsewhere by then, and one that dials them in
            // turn loses little before it is refused.
            Some(Trouble::CutOff) => 2 * Tuning::DEFAULT.quiet,
            None if !health.badly_linked => return start.turn_for_greeting().await,
            _ => Tuning::DEFAULT.longest_greeting,
        };
        start.start_over();
        sleep(delay.saturating_sub(start.age().unwrap_or_default())).await;
        start.greet_unadmitted();
    };
    tokio::select! {
        biased;
        asked = asked => asked,
        () = its_turn => Ok(()),
        _ = shard.service_becomes(|service| service == Service::Stopping) => Ok(()),
    }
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
