//! Remembers how many leases the fleet has, since a large fleet gets more write credit, a larger
//! expiry window and a longer checkpoint period.

/// A peak is remembered for one or two times this much replay work, which outlasts a fleet's restart.
const EPOCH_WORK: u64 = 30_000_000_000;

/// The most leases of late. Their number collapses in a blip, just when the fleet writes most.
#[derive(Default)]
pub(crate) struct FleetSize {
    epoch: u64,
    /// In this epoch, and in the one before.
    peaks: [u64; 2],
}

impl FleetSize {
    pub fn note(&mut self, leases: usize, work: u64) {
        let epoch = work / EPOCH_WORK;
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.peaks = [0, self.peaks[0]];
        }
        self.peaks[0] = self.peaks[0].max(leases as u64);
    }

    pub fn leases(&self) -> u64 {
        self.peaks[0].max(self.peaks[1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_fleet_keeps_its_size_through_a_blip_and_not_for_ever() {
        let mut fleet = FleetSize::default();
        fleet.note(52_000, 0);
        assert_eq!(fleet.leases(), 52_000);
        fleet.note(400_000, EPOCH_WORK - 1);
        for work in [EPOCH_WORK, 2 * EPOCH_WORK - 1] {
            fleet.note(100_000, work);
            assert_eq!(fleet.leases(), 400_000);
        }
        fleet.note(0, 2 * EPOCH_WORK);
        assert_eq!(fleet.leases(), 100_000);
    }
}
