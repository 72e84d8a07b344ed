//! Messages that are true only for a moment, and so must not wait in a queue.
//!
//! Their writer claims room first, and makes the message once it can be framed at once. While any
//! claim is open, other data leaves the end of the connection's window alone. Otherwise a stream
//! that always has more would take every opening.

use std::task::{Context, Poll, Waker};

use super::Session;

/// What other data leaves of the connection's window, and so the most that a claim waits for.
const CLAIMED_BYTES: usize = 1024;
/// How far such messages may overfill the next write.
const EXTRA_OWED_BYTES: usize = 4096;

impl<B> Session<B> {
    /// What may be used of the connection's window without a claim.
    pub(super) fn unclaimed_window(&self) -> i64 {
        match self.claims.is_empty() {
            true => self.send_window,
            false => self.send_window - CLAIMED_BYTES as i64,
        }
    }

    /// What a stream that has a claim can frame at once.
    pub fn room_for_claim(&self, id: u32) -> usize {
        let Some(stream) = self.streams.get(&id) else {
            return usize::MAX;
        };
        let window = stream.send_window.min(self.send_window).max(0) as usize;
        let buffer = self
            .enough
            .saturating_add(EXTRA_OWED_BYTES)
            .saturating_sub(self.owed.len());
        window.min(buffer) * usize::from(stream.queue.is_empty())
    }

    /// Whether `len` bytes can be framed at once. The claim lasts until the stream next sends.
    pub fn claim(&mut self, id: u32, len: usize) -> bool {
        // A client need never open a stream's window wider than it began.
        let widest = (self.first_send_window.max(1) as usize).min(CLAIMED_BYTES);
        let len = len.min(widest);
        if self.streams.contains_key(&id) {
            self.claims.entry(id).or_default().len = len;
        }
        self.room_for_claim(id) >= len
    }

    pub fn poll_claim(&mut self, id: u32, len: usize, cx: &Context<'_>) -> Poll<()> {
        if self.claim(id, len) {
            return Poll::Ready(());
        }
        self.claims.entry(id).or_default().waker = Some(cx.waker().clone());
        Poll::Pending
    }

    pub(super) fn end_claim(&mut self, id: u32) {
        if let Some(claim) = self.claims.remove(&id) {
            claim.waker.inspect(|waker| waker.wake_by_ref());
            self.claims.shrink_to(2 * self.claims.len());
        }
    }

    pub(super) fn wake_claimants(&mut self) {
        let mut claims = std::mem::take(&mut self.claims);
        for (&id, claim) in &mut claims {
            if let Some(waker) = (claim.waker).take_if(|_| self.room_for_claim(id) >= claim.len) {
                waker.wake();
            }
        }
        self.claims = claims;
    }
}

#[derive(Default)]
pub(super) struct Claim {
    len: usize,
    waker: Option<Waker>,
}
