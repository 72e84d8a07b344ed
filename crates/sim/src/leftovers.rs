//! Folders that were made outside the run: by a restore, or by an earlier cluster with its flags.

use tidewater_node::StartError;
use tidewater_node::machine::{Draft, Identity, Point};
use tidewater_state::State;
use tidewater_storage::Checkpoints;

use crate::dice::{MS, SECOND};
use crate::oracle::RESTORED_ENTRY;
use crate::volumes::Volumes;
use crate::world::{Layout, World};

/// Stands for the backup and the epoch.
const ORIGIN: u64 = 1;

impl World {
    /// What `restore` leaves for a founder, from a backup of an empty store.
    pub fn restored_volumes(&mut self, index: usize) -> Volumes {
        let volumes = Volumes::new(self.settings.layout.separate_logs);
        let identity =
            Identity::founder(&self.machines[index].config, ORIGIN).expect("it is a founder");
        self.oracle.expect_restore(identity.cluster);
        let restore = || -> Result<(), StartError> {
            let data = volumes.disks()?.data;
            let shelf = Checkpoints::open(data.folder("checkpoints")?)?;
            let point = Point {
                cluster: identity.cluster,
                position: RESTORED_ENTRY,
                membership: identity.membership.clone(),
                ..Point::default()
            };
            let (mut draft, mut walk) = Draft::of(&shelf, &point, State::new(identity.cluster.0))?;
            while draft.step(&mut walk)?.is_some() {}
            draft.finish(&point)?;
            Ok(identity.save(&data)?)
        };
        restore().expect("the disk is new");
        volumes
    }

    /// This founder's folders from a cluster that ran for a few seconds and a few terms.
    pub fn earlier_volumes(&mut self, founder: usize) -> Volumes {
        let layout = Layout {
            restored: 0,
            ..self.settings.layout
        };
        let _span = tracing::info_span!("earlier").entered();
        let mut earlier = World::at_peace(self.scenario, self.dice.number(), layout);
        earlier.demand("P8: a new cluster did not commit", |world| {
            world.oracle.revision().0 > 10
        });
        for _ in 0..self.dice.below(4) {
            earlier.crash_all(10 * MS);
            earlier.run_until(earlier.now + SECOND);
        }
        earlier.crash_all(SECOND);
        let mut volumes = earlier.machines[founder].volumes.image();
        volumes.set_used(false);
        volumes.log_notes.incarnation = None;
        volumes
    }
}
