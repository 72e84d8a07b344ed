//! Carries the pieces of a [copied log](super::log_fetch) over a link that drops large packets.
//!
//! The holder encodes a piece once, and sends it on the control lane in slices. Each is asked for when
//! the last has come, or TCP would join them into large packets. That is slow, so whole pieces are still
//! asked for meanwhile. A piece that has been put together is judged like one that was long on its way.

use std::time::Duration;

use bytes::Bytes;
use prost::Message as _;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tidewater_wire::NodeId;

use super::Core;
use crate::message::decode_piece;
use crate::proto::{Body, LogPiece, LogSlice, SlicePlace};

/// It leaves room in a packet for the other messages of the control lane.
const SLICE_BYTES: usize = 512;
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

/// The holder's side.
pub struct SlicedPiece {
    after: u64,
    id: u64,
    bytes: Bytes,
    asked_at: Duration,
}

impl Core {
    fn has_slicing_lapsed(&self, since: Duration) -> bool {
        self.now >= since + self.timing.recovery.fetch_retry * MOST_RETRIES
    }

    /// Whether they began to come a retry's time ago, so that the holder is not merely late.
    pub(super) fn have_slices_outrun_a_piece(&self, slices: &Slices) -> bool {
        (slices.first_heard_at).is_some_and(|it| self.now >= it + self.timing.recovery.fetch_retry)
    }

    /// Begins with one of `holders`, unless slices are coming.
    pub(super) fn try_slices(&mut self, slices: &mut Option<Slices>, holders: &[NodeId]) {
        if (slices.as_ref()).is_none_or(|it| self.has_slicing_lapsed(it.heard_at)) {
            *slices = holders.choose(&mut self.rng).map(|&holder| Slices {
                holder,
                after: 0,
                piece: 0,
                bytes: Vec::new(),
                first_heard_at: None,
                heard_at: self.now,
                next_request: self.now,
            });
        }
    }

    /// Asks for the next slice of the piece that follows entry `after`, if it is time to.
    pub(super) fn poll_slices(&mut self, slices: &mut Slices, after: u64) {
        if std::mem::replace(&mut slices.after, after) != after {
            (slices.piece, slices.bytes, slices.next_request) = (0, Vec::new(), self.now);
        }
        if self.is_due(slices.next_request) {
            slices.next_request = self.now + self.timing.recovery.fetch_retry;
            let place = SlicePlace {
                after,
                piece: slices.piece,
                offset: slices.bytes.len() as u64,
            };
            self.send(slices.holder, Body::SliceRequest(place));
        }
    }

    /// Returns the piece, if this slice completes it. A repeated slice causes no request.
    pub(super) fn take_log_slice(
        &self,
        slices: &mut Option<Slices>,
        from: NodeId,
        slice: LogSlice,
    ) -> Option<LogPiece> {
        let place = slice.place;
        let slices = (slices.as_mut()).filter(|it| (it.holder, it.after) == (from, place.after))?;
        if place.piece != slices.piece && place.offset == 0 {
            (slices.piece, slices.bytes) = (place.piece, Vec::new());
        }
        if (place.piece, place.offset) != (slices.piece, slices.bytes.len() as u64) {
            return None;
        }
        slices.bytes.extend_from_slice(&slice.data);
        slices.first_heard_at.get_or_insert(self.now);
        slices.heard_at = self.now;
        if !slice.is_last {
            slices.next_request = self.now;
            return None;
        }
        // If the piece is of use, the next is asked for at once.
        decode_piece(std::mem::take(&mut slices.bytes).into()).ok()
    }

    pub(super) fn handle_slice_request(&mut self, from: NodeId, asked: SlicePlace) {
        if self.divergence.is_disputed() {
            return;
        }
        let kept = (self.sliced_pieces.remove(&from)).filter(|it| it.after == asked.after);
        let Some(mut piece) = kept.or_else(|| self.slice_piece(asked.after)) else {
            return;
        };
        let start = match asked.piece == piece.id {
            true => asked.offset.min(piece.bytes.len() as u64) as usize,
            false => 0,
        };
        let end = piece.bytes.len().min(start + SLICE_BYTES);
        let slice = LogSlice {
            place: SlicePlace {
                after: asked.after,
                piece: piece.id,
                offset: start as u64,
            },
            data: piece.bytes.slice(start..end),
            is_last: end == piece.bytes.len(),
        };
        // Whoever asks again after the last slice needs the log as it is then.
        if !slice.is_last {
            piece.asked_at = self.now;
            self.sliced_pieces.insert(from, piece);
        }
        self.send(from, Body::LogSlice(slice));
    }

    /// `None` while its entries are read from disk. The request will be repeated.
    fn slice_piece(&mut self, after: u64) -> Option<SlicedPiece> {
        Some(SlicedPiece {
            after,
            bytes: self.read_piece(after, 1)?.encode_to_vec().into(),
            id: self.rng.random(),
            asked_at: self.now,
        })
    }

    pub(super) fn forget_sliced_pieces(&mut self) {
        let mut pieces = std::mem::take(&mut self.sliced_pieces);
        pieces.retain(|_, it| !self.has_slicing_lapsed(it.asked_at));
        self.sliced_pieces = pieces;
    }
}
