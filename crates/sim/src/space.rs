//! The scenario with little space: small quotas throughout, and a stage that fills the store and the
//! disks of a healed cluster.

use tidewater_state::Op;
use tidewater_storage::write_small_file;
use tidewater_wire::pb;

use crate::dice::SECOND;
use crate::scenario::Scenario;
use crate::world::World;

/// A node refuses puts with less free space than this, while its log still has room for deletes.
const RESERVE_BYTES: u64 = 1 << 20;

fn put(bytes: u64) -> Op {
    Op::Put(pb::PutRequest {
        key: "probe".into(),
        value: vec![0; bytes as usize].into(),
        ..Default::default()
    })
}

fn delete_everything() -> Op {
    Op::DeleteRange(pb::DeleteRangeRequest {
        key: vec![0].into(),
        range_end: vec![0].into(),
        prev_kv: false,
    })
}

impl World {
    /// Call for each new machine. The load takes about 4 KB, so most quotas are reached.
    pub fn limit_space(&mut self, index: usize) {
        if self.scenario == Scenario::LittleSpace {
            self.machines[index].config.quota_bytes = self.dice.size(2000..=8000);
            self.machines[index].tuning.reserve_bytes = RESERVE_BYTES;
        }
    }

    /// Every machine must be healed, and the load stopped.
    pub fn check_space_limits(&mut self) {
        // A member that was just added gets its vote meanwhile.
        self.run_until(self.now + 3 * SECOND);
        let nodes =
            Vec::from_iter((0..self.machines.len()).filter(|it| !self.machines[*it].retired));
        let is_voter = |index: &usize| {
            self.machines[*index]
                .id
                .is_some_and(|id| self.oracle.membership.is_voter(id))
        };
        let mut voters = Vec::from_iter(nodes.iter().copied().filter(is_voter));
        voters.sort_by_key(|index| self.machines[*index].config.quota_bytes);

        self.check_the_least_quota_holds(&nodes, &voters);
        if voters.len() > 2 {
            self.check_a_quota_lapses(&voters);
            self.await_whole(&nodes);
            self.dice.shuffle(&mut voters);
            self.check_full_disks(&voters);
            self.count("run: quotas and full disks were checked");
        }
    }

    /// Whether each of the `nodes` goes by its own quota or by that of `voter`, whichever is less.
    fn go_by_quota_of(&self, nodes: &[usize], voter: usize) -> bool {
        let least = self.machines[voter].config.quota_bytes;
        nodes
            .iter()
            .map(|index| &self.machines[*index])
            .all(|machine| {
                let quota = machine.loaded().map(|it| it.admission.quota_bytes());
                quota == Some(least.min(machine.config.quota_bytes))
            })
    }

    #[track_caller]
    fn expect_room(&mut self, nodes: &[usize], op: Op, has_room: bool, complaint: &str) {
        for &index in nodes {
            assert_eq!(
                self.has_room_for(index, op.clone()),
                Some(has_room),
                "{complaint}, on machine {index}"
            );
        }
    }

    /// `voters` begins with the one that has the least quota.
    fn check_the_least_quota_holds(&mut self, nodes: &[usize], voters: &[usize]) {
        self.demand(
            "the nodes did not agree on the voters' least quota",
            |world| world.go_by_quota_of(nodes, voters[0]),
        );
        let quota = self.machines[voters[0]].config.quota_bytes;
        self.expect_room(
            nodes,
            delete_everything(),
            true,
            "the quota stopped a delete",
        );
        self.expect_room(nodes, put(quota), false, "a put exceeded a voter's quota");
        self.expect_room(nodes, put(1), true, "a delete did not lift the quota");
    }

    fn check_a_quota_lapses(&mut self, voters: &[usize]) {
        self.crash(voters[0], false, 1000 * SECOND);
        let election_timeout = self.machines[voters[0]].config.election_timeout;
        self.run_until(self.now + 10 * election_timeout);
        assert!(
            self.go_by_quota_of(&voters[1..], voters[0]),
            "a voter's quota did not outlast a restart"
        );
        self.demand("the quota of a stopped voter did not lapse", |world| {
            world.go_by_quota_of(&voters[1..], voters[1])
        });
        self.heal();
    }

    fn check_full_disks(&mut self, voters: &[usize]) {
        let (few, most) = voters.split_at((voters.len() - 1) / 2);
        self.fill_disks(few);
        self.expect_room(few, put(1), false, "a full disk took a put");
        self.expect_room(most, put(1), true, "a minority's full disks stopped puts");
        self.fill_disks(&most[..1]);
        self.expect_room(
            voters,
            put(1),
            false,
            "a put was taken though no majority has room",
        );
        self.expect_room(
            voters,
            delete_everything(),
            true,
            "full disks stopped a delete",
        );
        self.heal();
        self.run_until(self.now + 3 * SECOND);
        self.expect_room(
            voters,
            put(1),
            true,
            "puts did not resume once there was room",
        );
    }

    /// Another program fills these machines' disks, and the nodes get time to notice.
    fn fill_disks(&mut self, machines: &[usize]) {
        for &index in machines {
            let machine = &mut self.machines[index];
            machine.ailments.disk_full_until = self.now + 1000 * SECOND;
            for disk in machine.volumes.each() {
                let foreign = vec![0; disk.used_bytes() as usize];
                write_small_file(&disk.disk(), "foreign", &foreign).expect("the disk is sound");
                disk.set_capacity(Some(disk.used_bytes() + RESERVE_BYTES / 2));
            }
        }
        self.run_until(self.now + SECOND);
    }
}
