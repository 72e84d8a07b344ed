//! Parts of JSON text that several clients are owed, each kept once.
//!
//! Watchers of one long revision are sent the same text but for its head. If each kept a copy, a few
//! hundred that read nothing would use up the room that the others need.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    sync::{Arc, LazyLock, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;

static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
/// By hash, so that no text is read under the lock.
static TEXTS: LazyLock<Mutex<HashMap<u64, Weak<CommonText>>>> = LazyLock::new(Mutex::default);

/// Others find the text for as long as anyone holds this.
pub(super) struct CommonText {
    pub bytes: Bytes,
    hash: u64,
}

impl CommonText {
    pub fn of(bytes: Bytes) -> Arc<Self> {
        let hash = HASHER.hash_one(&bytes);
        let own = Arc::new(Self { bytes, hash });
        let earlier = {
            let mut texts = TEXTS.lock();
            let place = texts.entry(hash).or_default();
            let earlier = place.upgrade();
            if earlier.is_none() {
                *place = Arc::downgrade(&own);
            }
            earlier
        };
        earlier.filter(|it| it.bytes == own.bytes).unwrap_or(own)
    }
}

impl Drop for CommonText {
    fn drop(&mut self) {
        let mut texts = TEXTS.lock();
        if texts
            .get(&self.hash)
            .is_some_and(|it| it.strong_count() == 0)
        {
            texts.remove(&self.hash);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_texts_are_one_until_the_last_holder_lets_go() {
        let [first, second, other] = ["a", "a", "b"].map(|it| CommonText::of(it.to_owned().into()));
        assert_eq!(first.bytes.as_ptr(), second.bytes.as_ptr());
        assert_eq!(other.bytes, "b");
        let hash = first.hash;
        drop(first);
        assert!(TEXTS.lock().contains_key(&hash));
        drop(second);
        assert!(!TEXTS.lock().contains_key(&hash));
    }
}
