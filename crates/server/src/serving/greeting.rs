//! Keeps gRPC clients off a node that is recovering or has no room, without silencing its health checks.
//!
//! gRPC's libraries call only on connections whose server has sent its HTTP/2 settings, and use
//! their other endpoints meanwhile. So those are withheld until the node can serve, and it is the
//! client's turn. A client that sends a request without waiting for them, as probes and
//! `tidewater status` do, has chosen this node already, and is greeted at once.

use std::{
    io,
    time::{Duration, Instant},
};

use bytes::BytesMut;
use tidewater_flow::{Tuning, placement::SHORT_WAIT};
use tokio::{io::AsyncReadExt, time::sleep};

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
        let came = Instant::now() - start.age().unwrap_or_default();
        loop {
            if shard.is_recovering() {
                start.start_over();
                (shard.service_becomes(|service| service != Service::NotCurrent)).await;
            }
            match delay(shard).map(|delay| delay.saturating_sub(came.elapsed())) {
                None => return start.turn_for_greeting(&shard.server.placing).await,
                Some(Duration::ZERO) => return start.greet_unadmitted(),
                Some(left) => {
                    start.start_over();
                    sleep(left.min(SHORT_WAIT)).await;
                }
            }
        }
    };
    tokio::select! {
        biased;
        asked = asked => asked,
        () = its_turn => Ok(()),
        _ = shard.service_becomes(|service| service == Service::Stopping) => Ok(()),
    }
}

/// How long a node that wants no clients keeps them waiting.
fn delay(shard: &Shard) -> Option<Duration> {
    let (mut plan, served_at) = (shard.plan.get(), &shard.server.placing.others_served_at);
    let is_recent = |at: Instant| at.elapsed() < Tuning::DEFAULT.stale_after;
    plan.others_serve |= served_at.lock().is_some_and(is_recent);
    plan.greeting_delay()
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
