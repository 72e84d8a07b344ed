//! Never going back from a restored cluster to one that it has superseded.
//!
//! The client repeats the newest [`Generation`] that any reply has named, and older clusters refuse
//! such calls. That holds behind a proxy too, where the client cannot choose the node.

use std::sync::Mutex;

use http::{HeaderMap, HeaderName, HeaderValue};
use tidewater_wire::{ClusterId, Generation};

const GENERATION: HeaderName = HeaderName::from_static(Generation::HEADER);

/// The greatest generation that a client's connections have seen, as its text.
#[derive(Debug, Default)]
pub(crate) struct NewestGeneration(Mutex<Option<HeaderValue>>);

impl NewestGeneration {
    pub(super) fn learn_from(&self, reply: &HeaderMap) {
        if let Some(named) = reply.get(GENERATION) {
            let mut newest = self.0.lock().unwrap();
            if newest.as_ref().is_none_or(|newest| named > newest) {
                *newest = Some(named.clone());
            }
        }
    }

    /// The generation of a cluster that has just answered, and so is not superseded.
    pub(crate) fn of(&self, cluster: u64) -> Generation {
        let newest = self.0.lock().unwrap();
        let named = newest
            .as_ref()
            .and_then(|text| Generation::parse(text.as_bytes()));
        named.unwrap_or(Generation::of(ClusterId(cluster), None))
    }

    pub(super) fn add_to(&self, request: &mut HeaderMap) {
        if let Some(newest) = self.0.lock().unwrap().clone() {
            request.insert(GENERATION, newest);
        }
    }
}
