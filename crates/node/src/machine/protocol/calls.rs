//! What one node can ask of another outside consensus, and how it is answered.
//!
//! The caller pulls, one answer at a time, so a slow caller costs its peer no memory beyond the
//! snapshot that it is reading.
//!
//! History goes to one caller at a time. It is not urgent, and dozens of new replicas fetching it
//! together would take the link and the cores that the log needs.

use std::{io, sync::Arc};

use bytes::{Buf, Bytes};
use tidewater_storage::{Bookmark, Gap};
use tidewater_wire::{LogIndex, NodeId, Revision};

use super::description::Description;
use crate::machine::{
    boot::log_repair::Wanted,
    checkpoint::{image::Chunks, loader::WantedValues},
    history::{holdings::Holdings, piecing::NOT_LACKING},
    store::Store,
};

const HISTORY_BYTES_PER_ANSWER: usize = 4 << 20;
pub(crate) const HISTORY_IS_LENT: &str = "it is sending its history to another node";
pub(crate) const UNKNOWN_QUESTION: &str = "this version does not know that question";
pub(crate) const OTHER_LINEAGE: &str = "it may have another cluster's data";

/// The way to other nodes.
pub trait Peers {
    fn open(&self, peer: NodeId) -> io::Result<Box<dyn Call>>;
}

/// One connection, whose other end is a [`Session`].
pub trait Call: Send {
    fn ask(&mut self, request: Request) -> io::Result<Response>;
}

#[derive(Clone, prost::Message)]
pub struct Request {
    #[prost(oneof = "Question", tags = "1, 2, 3, 4, 5, 15, 16, 17, 18, 25, 26, 27")]
    pub(crate) question: Option<Question>,
}

#[derive(Clone, prost::Oneof)]
pub(crate) enum Question {
    /// Answered with a [`Description`].
    #[prost(message, tag = "1")]
    Describe(()),
    /// Starts a snapshot that includes this log index. Answered with its [`Point`](crate::machine::Point).
    #[prost(uint64, tag = "2")]
    Snapshot(u64),
    /// Answered with the snapshot's next chunk, or with nothing at its end.
    #[prost(message, tag = "3")]
    NextChunk(()),
    #[prost(message, tag = "4")]
    History(Span),
    /// Answered with the state's hash at this log index.
    #[prost(uint64, tag = "5")]
    Hash(u64),
    /// Answered with [`Holdings`], to a caller of this lineage.
    #[prost(fixed64, tag = "15")]
    Holdings(u64),
    /// Answered with log entries for a [`Mender`](crate::machine::Mender).
    #[prost(message, tag = "16")]
    Entries(Wanted),
    /// Answered with values for a [`Loader`](crate::machine::Loader).
    #[prost(message, tag = "17")]
    Values(WantedValues),
    /// From a node that is stopping. Answered with nothing.
    #[prost(message, tag = "18")]
    Withdraw(crate::machine::commit::withdrawals::List),
    /// Answered with the oldest revision that the node can keep, under this limit on history's size.
    #[prost(uint64, tag = "25")]
    Affordable(u64),
    /// Has history sealed up to this revision. Answered with nothing once it is, or if it cannot be.
    #[prost(int64, tag = "26")]
    Seal(i64),
    /// Answered with the next bytes of what damage has left of these revisions, or with nothing at their end.
    #[prost(message, tag = "27")]
    Remains(Span),
}

#[derive(Clone, prost::Message)]
pub(crate) struct Span {
    #[prost(int64, tag = "1")]
    pub after: i64,
    #[prost(int64, tag = "2")]
    pub through: i64,
    /// The caller's, since equal revisions mean nothing between clusters.
    #[prost(fixed64, tag = "3")]
    pub lineage: u64,
    /// The caller takes a long revision in parts, and has so many changes of the first. Older builds
    /// neither say nor heed this, and send only whole revisions. Of remains, it has so many bytes.
    #[prost(uint64, optional, tag = "4")]
    pub taken: Option<u64>,
}

impl Span {
    pub fn gap(&self) -> Gap {
        Gap {
            after: Revision(self.after),
            through: Revision(self.through),
        }
    }
}

#[derive(Clone, prost::Message)]
pub struct Response {
    #[prost(bytes = "bytes", tag = "1")]
    answer: Bytes,
    /// Why there is no answer.
    #[prost(string, optional, tag = "2")]
    declined: Option<String>,
}

pub(crate) fn ask(call: &mut dyn Call, question: Question) -> io::Result<Bytes> {
    let response = call.ask(Request {
        question: Some(question),
    })?;
    match response.declined {
        Some(reason) => Err(io::Error::other(reason)),
        None => Ok(response.answer),
    }
}

/// Asks a peer who it is, and so which cluster it belongs to.
pub fn describe(call: &mut dyn Call) -> io::Result<Description> {
    Description::decode(&ask(call, Question::Describe(()))?).map_err(io::Error::other)
}

pub(crate) fn hash_at(call: &mut dyn Call, index: LogIndex) -> io::Result<u64> {
    Ok(ask(call, Question::Hash(index.0))?.try_get_u64_le()?)
}

impl From<Result<Bytes, String>> for Response {
    fn from(answer: Result<Bytes, String>) -> Self {
        Self {
            declined: answer.as_ref().err().cloned(),
            answer: answer.unwrap_or_default(),
        }
    }
}

impl Description {
    /// For a node that has nothing else to tell yet.
    pub fn answer(&self, request: Request) -> Response {
        Response::from(match request.question {
            Some(Question::Describe(())) => Ok(self.encode().into()),
            _ => Err("it has not started yet".into()),
        })
    }
}

/// The answering end of one connection.
pub struct Session {
    store: Arc<Store>,
    snapshot: Option<(LogIndex, Chunks)>,
    has_history: bool,
    bookmark: Bookmark,
    /// Those that are yet to be sent.
    remains: Bytes,
}

impl Drop for Session {
    fn drop(&mut self) {
        if self.has_history {
            self.store.notes().history_is_lent = false;
        }
    }
}

impl Session {
    pub fn new(store: Arc<Store>) -> Self {
        Self {
            store,
            snapshot: None,
            has_history: false,
            bookmark: Bookmark::default(),
            remains: Bytes::new(),
        }
    }

    pub fn answer(&mut self, request: Request) -> Response {
        self.try_answer(request).into()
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
                let served = &mut store.notes().snapshot_served;
                *served = Some(served.map_or(*index, |older| older.min(*index)));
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
                if !self.has_history && std::mem::replace(&mut store.notes().history_is_lent, true)
                {
                    return Err(HISTORY_IS_LENT.into());
                }
                self.has_history = true;
                let gap = span.gap();
                let (history, segment) = (&store.history, store.tuning.history.segment_bytes);
                let most = HISTORY_BYTES_PER_ANSWER.min(segment as usize / 4);
                let exported = match span.taken {
                    Some(taken) => {
                        history.export_from(gap, taken as usize, &mut self.bookmark, most)
                    }
                    None => history.export(gap, most),
                };
                exported.map(Bytes::from).map_err(|error| error.to_string())
            }
            Question::Remains(span) => {
                if span.taken == Some(0) {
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
            Question::Entries(wanted) => store.offer_entries(&wanted),
            Question::Values(wanted) => store.offer_values(wanted),
            Question::Withdraw(list) => {
                store.inherit_withdrawals(list);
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
    use crate::machine::{
        boot::{
            enrolment::Enrolled,
            identity::Identity,
            recovery::{Disks, recover},
        },
        store::Tuning,
    };

    #[test]
    fn history_goes_to_one_caller_until_it_hangs_up() {
        let identity = Identity::founder(&Default::default(), 0).unwrap();
        let disks = Disks::new(MemDisk::new().disk()).unwrap();
        let node = recover(disks, Tuning::default(), Enrolled::as_found(identity)).unwrap();
        let is_turned_away = |session: &mut Session| {
            let question = Some(Question::History(Span::default()));
            session.answer(Request { question }).declined.as_deref() == Some(HISTORY_IS_LENT)
        };
        let [mut first, mut second, mut third] = [(); 3].map(|()| Session::new(node.store.clone()));
        assert!(!is_turned_away(&mut first));
        assert!(is_turned_away(&mut second));
        drop(second);
        assert!(is_turned_away(&mut third));
        assert!(!is_turned_away(&mut first));
        drop(first);
        assert!(!is_turned_away(&mut third));
    }
}
