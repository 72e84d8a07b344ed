//! Operations that go in as few transactions as the cluster's limits allow.

use std::{collections::VecDeque, future::pending};

use tidewater_wire::{
    Code, Method, errors,
    pb::{self, request_op::Request, response_op::Response},
};

use crate::{
    Revision,
    client::calls::{Attempts, Client, Repeat, revision_of},
    error::{Error, Result},
    txn::{Operation, Txn},
};

/// Nested operations need the rest of etcd's 128.
const MOST_OPERATIONS: usize = 100;
const MOST_BYTES: usize = 1 << 20;

/// Each operation must be safe to repeat.
pub(crate) struct Batches {
    client: Client,
    unsent: VecDeque<Operation>,
    /// Halved whenever the cluster's own limits turn out to be lower.
    most: usize,
    pub attempts: Attempts,
}

impl Batches {
    pub fn new(client: &Client, operations: impl IntoIterator<Item = Operation>) -> Self {
        Self {
            client: client.clone(),
            unsent: operations.into_iter().collect(),
            most: MOST_OPERATIONS,
            attempts: Attempts::new(),
        }
    }

    /// Sends the next transaction, and returns its revision and each operation's reply.
    pub async fn next(&mut self) -> Result<Option<(Revision, Vec<Response>)>> {
        while !self.unsent.is_empty() {
            let count = self.fitting();
            let batch = self.unsent.iter().take(count).cloned();
            let txn = batch.fold(Txn::new(), Txn::then);
            let (client, attempts) = (&self.client, &mut self.attempts);
            let reply = client.call(Method::Txn, &txn.0, Repeat::Freely, pending(), attempts);
            let reply: pb::TxnResponse = match reply.await {
                Err(error) if count > 1 && is_too_large(&error) => {
                    self.most = count / 2;
                    continue;
                }
                reply => reply?,
            };
            self.unsent.drain(..count);
            let replies = reply.responses.into_iter().filter_map(|op| op.response);
            return Ok(Some((revision_of(reply.header), replies.collect())));
        }
        Ok(None)
    }

    /// Sends them all, and returns each reply with the revision of its transaction.
    pub async fn finish(&mut self) -> Result<Vec<(Revision, Response)>> {
        let mut all = Vec::new();
        while let Some((revision, replies)) = self.next().await? {
            all.extend(replies.into_iter().map(|reply| (revision, reply)));
        }
        Ok(all)
    }

    /// Has the reads that are still to go look at `revision`.
    pub fn read_at(&mut self, revision: Revision) {
        for operation in &mut self.unsent {
            if let Request::RequestRange(read) = &mut operation.0 {
                read.revision = revision.0;
            }
        }
    }

    fn fitting(&self) -> usize {
        let mut bytes = 0;
        let fits = |operation: &&Operation| {
            bytes += operation.0.encoded_len();
            bytes <= MOST_BYTES
        };
        self.unsent
            .iter()
            .take(self.most)
            .take_while(fits)
            .count()
            .max(1)
    }
}

/// gRPC refuses a request or a reply that is past its own limit with `ResourceExhausted`.
fn is_too_large(error: &Error) -> bool {
    error.is(&errors::TOO_MANY_OPS)
        || error.is(&errors::REQUEST_TOO_LARGE)
        || matches!(error, Error::Rejected(status)
            if status.code == Code::ResourceExhausted
                && !status.is(&errors::NO_SPACE)
                && !status.is_over_a_limit())
}
