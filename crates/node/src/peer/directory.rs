//! How to reach each peer for a call. The mesh fills it in, and callers read it.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use tidewater_wire::{NodeId, Url};

use super::callback::Callbacks;

#[derive(Clone, Default)]
pub(super) struct Directory {
    /// The URL at which each peer last answered.
    urls: Arc<Mutex<HashMap<NodeId, Url>>>,
    pub callbacks: Arc<Callbacks>,
}

impl Directory {
    pub fn insert(&self, peer: NodeId, url: Url) {
        self.urls.lock().insert(peer, url);
    }

    pub fn url(&self, peer: NodeId) -> Option<Url> {
        self.urls.lock().get(&peer).cloned()
    }
}
