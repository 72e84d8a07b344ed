//! Answers a peer's calls, by passing each to the job that it concerns.
//!
//! An answer is made only once the socket has taken the last, so a slow caller costs its peer no memory
//! beyond the snapshot that it is reading.
//!
//! History goes to one caller at a time. It is not urgent, and dozens of new replicas fetching it
//! together would take the link and the cores that the log needs.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_storage::{Bookmark, Gap};
use tidewater_wire::{LogIndex, Revision};

use super::{
    checkpoint::image::Chunks,
    history::{holdings::Holdings, piecing::NOT_LACKING},
    protocol::calls::{
        HISTORY_IS_LENT, OTHER_LINEAGE, Question, Request, Response, Span, UNKNOWN_QUESTION,
    },
    store::Store,
};

const HISTORY_BYTES_PER_ANSWER: usize = 4 << 20;

/// The answering end of one connection.
pub struct PeerSession {
    store: Arc<Store>,
    snapshot: Option<(LogIndex, Chunks)>,
    has_history: bool,
    bookmark: Bookmark,
    /// The end of the span of history that goes on at the bookmark.
    exporting_through: Option<Revision>,
    /// Those that are yet to be sent.
    remains: Bytes,
}

impl Drop for PeerSession {
    fn drop(&mut self) {
        if self.has_history {
            self.store.transfers.end_sending();
        }
    }
}

impl PeerSession {
    pub fn new(store: Arc<Store>) -> Self {
        Self {
            store,
            snapshot: None,
            has_history: false,
            bookmark: Bookmark::default(),
            exporting_through: None,
            remains: Bytes::new(),
        }
    }

    pub fn answer(&mut self, request: Request) -> Response {
        self.try_answer(request).into()
    }

    fn export_page(&mut self, gap: Gap, taken: usize) -> Result<Bytes, String> {
        self.exporting_through = None;
        let segment = self.store.tuning.history.segment_bytes;
        let most = HISTORY_BYTES_PER_ANSWER.min(segment as usize / 4);
        let page = (self.store.history).export_from(gap, taken, &mut self.bookmark, most);
        let page = page.map_err(|error| error.to_string())?;
        let (sent_through, _) = self.bookmark.position();
        self.exporting_through = (sent_through < gap.through).then_some(gap.through);
        Ok(page.into())
    }

    fn try_answer(&mut self, request: Request) -> Result<Bytes, String> {
        let store = &self.store;
        match request.question.ok_or(UNKNOWN_QUESTION)? {
            Question::Describe(()) => Ok(store.description().encode().into()),
            // From memory rather than from the checkpoint: it is newer, and cannot have rotted.
            Question::Snapshot(at_least) => {
                let image = store
                    .capture_whole()
                    .ok_or("it is still loading its values")?;
                let index = image.point.position.index;
                if index < LogIndex(at_least) {
                    return Err(format!("it has applied only as far as {index}"));
                }
                self.snapshot = Some((index, Box::new(image.state.into_chunks())));
                Ok(image.point.encode().into())
            }
            Question::NextChunk(()) => {
                let (index, chunks) = self.snapshot.as_mut().ok_or("no snapshot was begun")?;
                let chunk = chunks.next().unwrap_or_default();
                store.log_holds.hold_after_snapshot(*index);
                Ok(chunk.into())
            }
            Question::History(Span { lineage, .. })
            | Question::Remains(Span { lineage, .. })
            | Question::Holdings(lineage)
                if lineage != store.membership().lineage =>
            {
                Err(OTHER_LINEAGE.into())
            }
            Question::History(span) => {
                if !self.has_history && !store.transfers.try_begin_sending() {
                    return Err(HISTORY_IS_LENT.into());
                }
                self.has_history = true;
                self.export_page(span.gap(), span.taken as usize)
            }
            Question::NextPage(()) => {
                let through = self.exporting_through.ok_or("no history is being sent")?;
                let (after, taken) = self.bookmark.position();
                self.export_page(Gap { after, through }, taken)
            }
            Question::Remains(span) => {
                if span.taken == 0 {
                    self.remains = store.history.remains(span.gap()).ok_or(NOT_LACKING)?.into();
                }
                let length = self.remains.len().min(HISTORY_BYTES_PER_ANSWER);
                Ok(self.remains.split_to(length))
            }
            Question::Seal(through) => {
                let (history, through) = (&store.history, Revision(through));
                history.seal_soon(through.min(history.head()));
                let is_over = history.is_sealed_through(through) || store.is_short_of_space();
                Ok(Bytes::from_static(if is_over { &[] } else { &[1] }))
            }
            Question::Holdings(_) => Ok(Holdings::of(store).encode().into()),
            Question::Takeover(_) => Err(UNKNOWN_QUESTION.into()),
            Question::Entries(wanted) => store.offer_entries(&wanted),
            Question::Values(wanted) => store.offer_values(wanted),
            Question::Withdraw(list) => {
                store.withdrawals.inherit(list.withdrawals);
                Ok(Bytes::new())
            }
            Question::Affordable(limit) => {
                let from = store.affordable_from(limit).map_err(|it| it.to_string())?;
                Ok(Bytes::copy_from_slice(&from.0.to_le_bytes()))
            }
            Question::Hash(index) => {
                let hash = store
                    .hash_at(LogIndex(index))
                    .ok_or("it has no hash for that entry")?;
                Ok(Bytes::copy_from_slice(&hash.to_le_bytes()))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_storage::MemDisk;

    use super::*;
    use crate::machine::{Disks, Enrolled, Identity, Tuning, recover};

    #[test]
    fn history_goes_to_one_caller_until_it_hangs_up() {
        let identity = Identity::founder(&Default::default(), 0).unwrap();
        let disks = Disks::new(MemDisk::new().disk()).unwrap();
        let node = recover(disks, Tuning::default(), Enrolled::as_found(identity)).unwrap();
        let is_turned_away = |session: &mut PeerSession| {
            let question = Some(Question::History(Span::default()));
            session.answer(Request { question }).declined.as_deref() == Some(HISTORY_IS_LENT)
        };
        let [mut first, mut second, mut third] =
            [(); 3].map(|()| PeerSession::new(node.store.clone()));
        assert!(!is_turned_away(&mut first));
        assert!(is_turned_away(&mut second));
        drop(second);
        assert!(is_turned_away(&mut third));
        assert!(!is_turned_away(&mut first));
        drop(first);
        assert!(!is_turned_away(&mut third));
    }
}
