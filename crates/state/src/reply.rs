//! The answer to a request, which may still have slow work to do away from the state's lock.

use prost::Message;
use tidewater_wire::{Revision, Status, errors, frame::field_len, pb};

use crate::{
    Body, Granted, Past,
    range::{DeferredRange, Read},
};

/// `TxnResponse.responses`.
const RESPONSES: u32 = 3;

/// A response as of `revision`. Later changes to the state do not affect it.
pub struct Reply {
    /// The revision for the response's header.
    pub revision: Revision,
    pub(crate) content: Content,
}

pub(crate) enum Content {
    Ready(Body),
    FailedTxn(Body),
    Range(Box<DeferredRange>),
    Txn {
        succeeded: bool,
        wrote: bool,
        responses: Vec<(ResponseKind, Reply)>,
        granted: Option<Box<Granted>>,
    },
}

/// The fields of `ResponseOp`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ResponseKind {
    Range = 1,
    Put = 2,
    DeleteRange = 3,
    Txn = 4,
}

impl Reply {
    pub(crate) fn ready(revision: Revision, body: Body) -> Self {
        Self {
            revision,
            content: Content::Ready(body),
        }
    }

    pub(crate) fn of_read(revision: Revision, read: Read) -> Self {
        let content = match read {
            Read::Done(body) => Content::Ready(body),
            Read::Deferred(range) => Content::Range(range),
        };
        Self { revision, content }
    }

    /// One that a full node has finished, for an edge. `succeeded` is that node's [`Reply::succeeded`].
    pub fn finished(revision: Revision, body: Body, succeeded: bool) -> Self {
        let content = match succeeded {
            true => Content::Ready(body),
            false => Content::FailedTxn(body),
        };
        Self { revision, content }
    }

    pub(crate) fn of(revision: Revision, message: &impl Message) -> Self {
        Self::ready(revision, Body::of(message))
    }

    /// For a transaction's reply.
    pub(crate) fn with_grant(mut self, grant: Granted) -> Self {
        match &mut self.content {
            Content::Txn { granted, .. } => *granted = Some(Box::new(grant)),
            Content::Ready(body) | Content::FailedTxn(body) => body.push_message_fields(&grant),
            Content::Range(_) => unreachable!("a transaction's reply is no range"),
        }
        self
    }

    /// The lease of a [`LeasedTxn`](crate::LeasedTxn). Ask no other command's reply.
    pub fn granted(&self) -> Option<Granted> {
        match &self.content {
            Content::Txn { granted, .. } => granted.as_deref().copied(),
            Content::Ready(body) | Content::FailedTxn(body) => body.clone().decode().ok(),
            Content::Range(_) => None,
        }
    }

    /// Whether [`Reply::into_body`] takes microseconds and leaves history alone. If not, the reply
    /// holds a snapshot and belongs on a thread that may block.
    pub fn is_cheap(&self) -> bool {
        match &self.content {
            Content::Ready(_) | Content::FailedTxn(_) => true,
            Content::Range(_) => false,
            Content::Txn { responses, .. } => responses.iter().all(|(_, reply)| reply.is_cheap()),
        }
    }

    /// False only for a transaction whose comparison failed.
    pub fn succeeded(&self) -> bool {
        !matches!(
            self.content,
            Content::Txn {
                succeeded: false,
                ..
            } | Content::FailedTxn(_)
        )
    }

    /// Whether a whole transaction, and not a nested one, made the put of its first branch although
    /// it took the second, as etcd's `Mutex` does when it takes a Lock call's key over.
    pub fn took_over(&self) -> bool {
        let is_read = |(kind, _): &(ResponseKind, Self)| *kind == ResponseKind::Range;
        matches!(
            &self.content,
            Content::Txn { succeeded: false, wrote: true, responses, .. } if responses.iter().all(is_read)
        )
    }

    /// The replies to the requests of the branch that a transaction took.
    pub fn steps(&self) -> impl Iterator<Item = &Self> {
        let responses = match &self.content {
            Content::Txn { responses, .. } => &responses[..],
            _ => &[],
        };
        responses.iter().map(|(_, reply)| reply)
    }

    /// The body with every value loaded, which may block on the disk even if the reply is cheap.
    pub fn finish(self, past: &dyn Past) -> Result<Body, Status> {
        let body = self.into_body(past)?;
        past.load(&body.cold())?;
        Ok(body)
    }

    /// The caller must load [`Body::cold`] before it takes any byte.
    pub fn into_body(self, past: &dyn Past) -> Result<Body, Status> {
        match self.content {
            Content::Ready(body) | Content::FailedTxn(body) => Ok(body),
            Content::Range(range) => range.finish(past),
            Content::Txn {
                succeeded,
                wrote,
                responses,
                granted,
            } => {
                let mut body = Body::of(&pb::TxnResponse {
                    succeeded,
                    ..Default::default()
                });
                (granted.iter()).for_each(|grant| body.push_message_fields(&**grant));
                for (kind, reply) in responses {
                    // Any other error would tell the client that its writes were not applied.
                    reply.nest(kind, past, &mut body).map_err(|error| {
                        if wrote || granted.is_some() {
                            errors::TIMED_OUT
                        } else {
                            error
                        }
                    })?;
                }
                Ok(body)
            }
        }
    }

    /// Adds this reply to a transaction's, under a header of its own.
    fn nest(self, kind: ResponseKind, past: &dyn Past, outer: &mut Body) -> Result<(), Status> {
        // etcd leaves the header of a nested transaction empty.
        let revision = match kind {
            ResponseKind::Txn => 0,
            _ => self.revision.0,
        };
        let only_header = pb::CompactionResponse {
            header: Some(pb::ResponseHeader {
                revision,
                ..Default::default()
            }),
        };
        let body = self.into_body(past)?;
        let len = only_header.encoded_len() + body.len();
        outer.open_field(RESPONSES, field_len(kind as u32, len));
        outer.open_field(kind as u32, len);
        outer.push_message_fields(&only_header);
        outer.append(body);
        Ok(())
    }
}

impl std::fmt::Debug for Reply {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Reply")
            .field("revision", &self.revision)
            .finish_non_exhaustive()
    }
}
