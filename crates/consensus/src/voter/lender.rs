//! Lending this log to a recovering voter that copies it, in whole pieces or in [slices](super::slices).

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use prost::Message as _;
use rand::RngExt;
use tidewater_wire::{LogIndex, NodeId};

use super::slices::has_lapsed;
use crate::context::Context;
use crate::log::weight;
use crate::proto::{self, Body, LogPiece, LogRequest, LogSlice, SlicePlace};
use crate::raft::Raft;
use crate::{Limits, TermNonces};

/// Half of the reads from disk that the log keeps.
const MOST_READS_PER_PIECE: usize = 8;

/// It leaves room in a packet for the other messages of the control lane.
const SLICE_BYTES: usize = 512;
/// By the voter that is asking.
#[derive(Default)]
pub struct Lender {
    /// The requests that wait for a read from disk.
    waiting: BTreeMap<NodeId, LogRequest>,
    sliced_pieces: BTreeMap<NodeId, SlicedPiece>,
}

struct SlicedPiece {
    after: u64,
    id: u64,
    bytes: Bytes,
    asked_at: Duration,
}

/// The log that is lent.
#[derive(Clone, Copy)]
pub struct Lent<'a> {
    pub raft: &'a Raft,
    pub term_nonces: &'a TermNonces,
}

impl Lender {
    /// Answers with a window of entries, once those that have left memory have been read.
    pub fn answer(&mut self, cx: &mut Context, log: Lent, from: NodeId, request: LogRequest) {
        let limits = cx.config.limits;
        let reads = (limits.window / limits.message).clamp(1, MOST_READS_PER_PIECE);
        if let Some(piece) = log.read_piece(limits, request.after, reads) {
            self.waiting.remove(&from);
            cx.send(from, Body::LogPiece(piece));
        } else {
            self.waiting.insert(from, request);
        }
    }

    /// Call when a read from disk has ended.
    pub fn answer_waiting(&mut self, cx: &mut Context, log: Lent) {
        for (peer, request) in std::mem::take(&mut self.waiting) {
            self.answer(cx, log, peer, request);
        }
    }

    pub fn forget_waiting(&mut self) {
        self.waiting.clear();
    }

    pub fn answer_with_slice(
        &mut self,
        cx: &mut Context,
        log: Lent,
        from: NodeId,
        asked: SlicePlace,
    ) {
        let kept = (self.sliced_pieces.remove(&from)).filter(|it| it.after == asked.after);
        let Some(mut piece) = kept.or_else(|| log.slice_piece(cx, asked.after)) else {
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
            piece.asked_at = cx.now;
            self.sliced_pieces.insert(from, piece);
        }
        cx.send(from, Body::LogSlice(slice));
    }

    pub fn forget_lapsed(&mut self, cx: &Context) {
        self.sliced_pieces
            .retain(|_, it| !has_lapsed(cx, it.asked_at));
    }
}

impl Lent<'_> {
    /// Up to so many messages' worth of entries. `None` if some are now being read from disk.
    fn read_piece(&self, limits: Limits, after: u64, reads: usize) -> Option<LogPiece> {
        // A lone voter leads before its term is synced, so its unsynced entries may be made again.
        let (log, through) = (
            self.raft.log(),
            self.raft.synced().max(self.raft.committed()),
        );
        let after = LogIndex(after).clamp(log.base().index, through);
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for _ in 0..reads {
            let next = LogIndex(after.0 + entries.len() as u64).next();
            let read = log.read(next, through).ok()?;
            // One entry may be larger than a window, and several would not fit in a frame.
            bytes += read.iter().map(|entry| weight(&entry.data)).sum::<usize>();
            if bytes > limits.window && !entries.is_empty() {
                break;
            }
            entries.extend(read);
        }
        Some(LogPiece {
            previous: self
                .term_nonces
                .mark(self.raft.log(), after)
                .expect("the log holds it"),
            is_trimmed: after == log.base().index,
            entries: entries.into_iter().map(proto::Entry::from).collect(),
            last: log.position(through).expect("the log holds it").into(),
            commit: self.raft.committed().0,
        })
    }

    /// `None` while its entries are read from disk. The request will be repeated.
    fn slice_piece(&self, cx: &mut Context, after: u64) -> Option<SlicedPiece> {
        Some(SlicedPiece {
            after,
            bytes: self
                .read_piece(cx.config.limits, after, 1)?
                .encode_to_vec()
                .into(),
            id: cx.rng.random(),
            asked_at: cx.now,
        })
    }
}
