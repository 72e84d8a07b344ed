//! Keeps tokens alive on every node for as long as they are used on any.
//!
//! A connection reports its token each time that a sixth of the TTL has passed. The node gathers
//! the reports into one write, which gives those tokens a whole TTL again. A login writes nothing.

use std::{collections::BTreeSet, mem, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidewater_state::{AuthOp, Caller, Op, Proposal};
use tokio::{sync::Notify, time::sleep};

use super::Claims;
use crate::backend::Backend;
use crate::config::AuthConfig;

pub(super) const REPORTS_PER_TTL: u32 = 6;
/// The longest pause between two writes.
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// Later reports are dropped, and made again a sixth of the TTL later.
const MAX_REPORTS: usize = 16_384;

/// The tokens that have been reported since the last write.
#[derive(Default)]
pub(crate) struct TokenUses {
    reported: Mutex<BTreeSet<(Arc<str>, u64)>>,
    any: Notify,
}

impl TokenUses {
    pub fn report(&self, claims: Claims) {
        let mut reported = self.reported.lock();
        if reported.len() < MAX_REPORTS {
            reported.insert((claims.user, claims.expires.id()));
        }
        self.any.notify_one();
    }

    /// Writes the reports to the log as they come. Never returns.
    pub async fn keep_extending(&self, backend: &dyn Backend, config: &AuthConfig) {
        loop {
            self.any.notified().await;
            let tokens = mem::take(&mut *self.reported.lock());
            if !tokens.is_empty() {
                let now = backend.read(|state| state.lease_clock()).await;
                let life = config.token_life();
                let op = Op::auth(AuthOp::extend_tokens(tokens, now, life));
                // If it fails, the tokens are reported five more times before they end.
                _ = backend
                    .propose(Proposal::of(Caller::Server, [op]), None)
                    .await;
            }
            sleep(MAX_PAUSE.min(config.token_ttl / REPORTS_PER_TTL)).await;
        }
    }
}
