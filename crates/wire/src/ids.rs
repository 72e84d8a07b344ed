//! One type for each kind of number, so that a revision is never taken for a log index.

use std::fmt;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

number!(
    /// A position in the store's one order of changes. An empty store is at 1.
    Revision(i64), "{}"
);
number!(
    /// Names a lease. Zero means no lease.
    LeaseId(i64), "{:x}"
);
number!(
    /// A position in the Raft log.
    LogIndex(u64), "{}"
);
number!(
    /// A Raft election term.
    Term(u64), "{}"
);
number!(
    /// Names a member or a replica. Never zero.
    NodeId(u64), "{:x}"
);
number!(
    /// Names a cluster, so that a node of another one is refused.
    ClusterId(u64), "{:x}"
);

impl Revision {
    /// Later than every revision that a store can reach.
    pub const MAX: Self = Self(i64::MAX);

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }
}

impl LogIndex {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}
