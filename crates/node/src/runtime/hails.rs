//! The waiting Lock and Campaign calls of this node, by token, so that a hail can wake one.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use tidewater_wire::Revision;
use tokio::sync::Notify;

#[derive(Clone, Default)]
pub struct Hails(Arc<Mutex<HashMap<Revision, Arc<Notify>>>>);

/// Hears the hails for one token while it is kept. A later one for that token takes its place.
pub struct HailListener {
    hails: Hails,
    token: Revision,
    hailed: Arc<Notify>,
}

impl Hails {
    pub fn listen(&self, token: Revision) -> HailListener {
        let hailed = Arc::<Notify>::default();
        self.0.lock().insert(token, hailed.clone());
        HailListener {
            hails: self.clone(),
            token,
            hailed,
        }
    }

    pub fn deliver(&self, token: Revision) {
        if let Some(hailed) = self.0.lock().get(&token) {
            hailed.notify_one();
        }
    }
}

impl HailListener {
    /// Resolves once some node is releasing the key ahead. That release may yet fail.
    pub async fn hailed(&self) {
        self.hailed.notified().await;
    }
}

impl Drop for HailListener {
    fn drop(&mut self) {
        let mut all = self.hails.0.lock();
        if (all.get(&self.token)).is_some_and(|latest| Arc::ptr_eq(latest, &self.hailed)) {
            all.remove(&self.token);
        }
    }
}
