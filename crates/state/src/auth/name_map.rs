//! Users or roles by name. Each write looks several up, so they are hashed as well as ordered.

use std::sync::Arc;

use foldhash::quality::RandomState;
use imbl::{GenericHashMap, OrdMap, shared_ptr::DefaultSharedPtr};

/// Both maps hold the same entries. Only the ordered one is iterated, so the hasher's seed never shows.
#[derive(Clone)]
pub(super) struct NameMap<V> {
    ordered: OrdMap<Arc<str>, Arc<V>>,
    hashed: GenericHashMap<Arc<str>, Arc<V>, RandomState, DefaultSharedPtr>,
}

impl<V> NameMap<V> {
    pub fn new() -> Self {
        Self {
            ordered: OrdMap::new(),
            hashed: GenericHashMap::default(),
        }
    }

    pub fn get(&self, name: &str) -> Option<&V> {
        self.hashed.get(name).map(Arc::as_ref)
    }

    pub fn insert(&mut self, name: Arc<str>, value: V) {
        let value = Arc::new(value);
        self.hashed.insert(name.clone(), value.clone());
        self.ordered.insert(name, value);
    }

    pub fn remove(&mut self, name: &str) -> Option<Arc<V>> {
        self.hashed.remove(name);
        self.ordered.remove(name)
    }

    /// In order.
    pub fn names(&self) -> Vec<String> {
        self.ordered.keys().map(|name| name.to_string()).collect()
    }

    /// In the order of their names.
    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.ordered.values().map(Arc::as_ref)
    }
}
