//! Gathers what the members have left of revisions that none of them has whole.

use std::io;

use tidewater_storage::Gap;
use tidewater_wire::NodeId;

use crate::machine::{
    protocol::calls::{Peers, Question, Span, ask},
    store::Store,
};

pub(crate) const NOT_LACKING: &str = "it may have those revisions whole";

/// This node's remains, and those of each of `members`.
pub(crate) fn gather_remains(
    store: &Store,
    peers: &dyn Peers,
    members: &[NodeId],
    span: Gap,
) -> io::Result<Vec<Vec<u8>>> {
    let own = store.history.remains(span);
    let mut all = vec![own.ok_or(io::Error::other(NOT_LACKING))?];
    for &member in members {
        let (mut call, mut remains) = (peers.open(member)?, Vec::new());
        loop {
            let question = Question::Remains(Span {
                after: span.after.0,
                through: span.through.0,
                lineage: store.membership().lineage,
                taken: remains.len() as u64,
            });
            match ask(&mut *call, question)? {
                page if page.is_empty() => break all.push(remains),
                page => remains.extend(page),
            }
        }
    }
    Ok(all)
}
