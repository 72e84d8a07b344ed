//! The one figure in which every node says what it needs of the lease clock.

use std::time::Duration;

/// How many seconds a node needs for each second of the lease clock, in 64ths. Under 1, it has time
/// to spare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stretch(pub u32);

impl Stretch {
    pub const AT_EASE: Self = Self(0);
    pub const REAL_TIME: Self = Self(64);
    pub const STOPPED: Self = Self(u32::MAX);
    /// Anything less is [`AT_EASE`](Self::AT_EASE), so that a quiet node's reports do not change.
    const LEAST: Self = Self(16);
    const MOST: Self = Self(64 * 64);

    /// Rounded down to four binary digits, which leaves eight values for each doubling.
    pub fn of(factor: f64) -> Self {
        let parts = ((factor * f64::from(Self::REAL_TIME.0)) as u32).min(Self::MOST.0);
        if parts < Self::LEAST.0 {
            return Self::AT_EASE;
        }
        let dropped = parts.ilog2() - 3;
        Self(parts >> dropped << dropped)
    }

    pub fn times(self, factor: u32) -> Self {
        Self(self.0.saturating_mul(factor))
    }

    /// How far the clock moves in `passed`, which is never further than that.
    pub fn advance_in(self, passed: Duration) -> Duration {
        match self {
            Self::STOPPED => Duration::ZERO,
            _ => passed * Self::REAL_TIME.0 / self.max(Self::REAL_TIME).0,
        }
    }
}
