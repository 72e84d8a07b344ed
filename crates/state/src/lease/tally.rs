//! How many leases have each value, so that the least is known without a search.

use std::collections::BTreeMap;

#[derive(Clone, Default)]
pub(super) struct Tally<T>(BTreeMap<T, usize>);

impl<T: Copy + Ord> Tally<T> {
    pub fn least(&self) -> Option<T> {
        self.0.keys().next().copied()
    }

    /// Counts a lease under `new` in place of `old`.
    pub fn replace(&mut self, old: Option<T>, new: Option<T>) {
        if let Some(new) = new {
            *self.0.entry(new).or_default() += 1;
        }
        if let Some(old) = old {
            let alike = self.0.get_mut(&old).expect("it was counted");
            *alike -= 1;
            if *alike == 0 {
                self.0.remove(&old);
            }
        }
    }
}
