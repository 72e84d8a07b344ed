//! Carries the pieces of a copied log over a link that drops large packets.
//!
//! The holder encodes a piece once, and sends it on the control lane in slices. Each is asked for when
//! the last has come, or TCP would join them into large packets. That is slow, so whole pieces are still
//! asked for meanwhile. A piece that has been put together is judged like one that was long on its way.

use std::time::Duration;

use rand::seq::IndexedRandom;
use tidewater_wire::NodeId;

use crate::context::Context;
use crate::message::decode_piece;
use crate::proto::{Body, LogPiece, LogSlice, SlicePlace};

/// Both ends give a piece up after this many retries' time of silence, which outlasts a redial.
const MOST_RETRIES: u32 = 6;

/// The copier's side.
pub struct Slices {
    pub holder: NodeId,
    /// What `bytes` are the start of.
    after: u64,
    piece: u64,
    bytes: Vec<u8>,
    first_heard_at: Option<Duration>,
    heard_at: Duration,
    next_request: Duration,
}

impl Slices {
    /// Begins with one of `holders`, unless slices are coming.
    pub fn begin(cx: &mut Context, slices: &mut Option<Self>, holders: &[NodeId]) {
        if (slices.as_ref()).is_none_or(|it| has_lapsed(cx, it.heard_at)) {
            *slices = holders.choose(&mut cx.rng).map(|&holder| Self {
                holder,
                after: 0,
                piece: 0,
                bytes: Vec::new(),
                first_heard_at: None,
                heard_at: cx.now,
                next_request: cx.now,
            });
        }
    }

    /// Whether they began to come a retry's time ago, so that the holder is not merely late.
    pub fn have_outrun_a_piece(&self, cx: &Context) -> bool {
        (self.first_heard_at).is_some_and(|it| cx.now >= it + cx.timing.recovery.fetch_retry)
    }

    /// Asks for the next slice of the piece that follows entry `after`, if it is time to.
    pub fn poll(&mut self, cx: &mut Context, after: u64) {
        if std::mem::replace(&mut self.after, after) != after {
            (self.piece, self.bytes, self.next_request) = (0, Vec::new(), cx.now);
        }
        if cx.is_due(self.next_request) {
            self.next_request = cx.now + cx.timing.recovery.fetch_retry;
            let place = SlicePlace {
                after,
                piece: self.piece,
                offset: self.bytes.len() as u64,
            };
            cx.send(self.holder, Body::SliceRequest(place));
        }
    }

    /// Returns the piece, if this slice completes it. A repeated slice causes no request.
    pub fn take(&mut self, now: Duration, from: NodeId, slice: LogSlice) -> Option<LogPiece> {
        let place = slice.place;
        if (self.holder, self.after) != (from, place.after) {
            return None;
        }
        if place.piece != self.piece && place.offset == 0 {
            (self.piece, self.bytes) = (place.piece, Vec::new());
        }
        if (place.piece, place.offset) != (self.piece, self.bytes.len() as u64) {
            return None;
        }
        self.bytes.extend_from_slice(&slice.data);
        self.first_heard_at.get_or_insert(now);
        self.heard_at = now;
        if !slice.is_last {
            self.next_request = now;
            return None;
        }
        // If the piece is of use, the next is asked for at once.
        decode_piece(std::mem::take(&mut self.bytes).into()).ok()
    }
}

pub(super) fn has_lapsed(cx: &Context, since: Duration) -> bool {
    cx.now >= since + cx.timing.recovery.fetch_retry * MOST_RETRIES
}
