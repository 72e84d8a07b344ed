//! Building the cluster, and changing its membership as an operator would.

use tidewater_consensus::MemberChange;
use tidewater_node::{NodeConfig, Retention};
use tidewater_wire::NodeId;

use crate::dice::{MS, SECOND};
use crate::machine::{MAX_MACHINES, Machine, Task, url};
use crate::process::{ELECTION_HEARTBEATS, Input};
use crate::world::World;

#[derive(Default)]
pub struct Operator {
    /// The membership that the machines have been set up for.
    version: u64,
    /// Changes asked for. Any of them may commit much later.
    requested: u64,
    /// Those that have been accepted.
    accepted: u64,
    removal_requested: bool,
    additions: usize,
}

impl Operator {
    /// Whether the voters may be about to change.
    pub fn is_changing(&self) -> bool {
        self.requested > self.accepted
    }
}

impl World {
    pub fn build_cluster(&mut self) {
        let voters = self.settings.layout.founders;
        let initial_cluster: Vec<_> = (0..voters)
            .map(|index| (url(index), vec![url(index)]))
            .collect();
        for _ in 0..voters {
            self.add_node(
                url(self.machines.len()),
                NodeConfig {
                    initial_cluster: initial_cluster.clone(),
                    cluster_state_new: true,
                    ..NodeConfig::default()
                },
            );
        }
        for index in 0..self.settings.layout.restored {
            self.machines[index].volumes = self.restored_volumes(index);
        }
        for _ in 0..self.dice.pick(&[0, 0, 1, 2]) {
            // The second source may be another replica, or even this one.
            let replica_of = vec![
                url(self.dice.below(voters)),
                url(self.dice.below(voters + 2)),
            ];
            self.add_node(
                url(self.machines.len()),
                NodeConfig {
                    replica_of,
                    ..NodeConfig::default()
                },
            );
        }
        self.build_edge();
    }

    pub fn add_node(&mut self, url: String, config: NodeConfig) {
        let retention = Retention {
            age: self
                .dice
                .one_in(4)
                .then(|| self.dice.time(2 * SECOND..=60 * SECOND)),
            revisions: self.dice.one_in(4).then(|| self.dice.size(20..=300)),
            disk_bytes: None,
        };
        let mut config = NodeConfig {
            name: url.clone(),
            advertise_peer_urls: vec![url],
            retention,
            heartbeat: self.settings.heartbeat,
            election_timeout: self.settings.heartbeat * ELECTION_HEARTBEATS,
            ..config
        };
        self.assign_site(&mut config);
        self.add_machine(config);
    }

    pub fn add_machine(&mut self, config: NodeConfig) -> usize {
        let (index, volumes) = (self.machines.len(), self.blank_volumes());
        self.machines
            .push(Machine::new(config, volumes, &mut self.dice));
        self.limit_space(index);
        self.wake_within(index, Task::Start, 200 * MS);
        index
    }

    /// Asks any node for any change. Two may be under way at once.
    pub fn change_membership(&mut self) {
        let Some(machine) = self.pick_server() else {
            return;
        };
        let members = self.oracle.membership.members.clone();
        let member = self.dice.pick(&members.into_values().collect::<Vec<_>>());
        let id = member.id;
        // Few removals are asked for, so the check on one runs every time.
        self.check_change(machine, &MemberChange::Remove { id, checked: None });
        let operator = &mut self.operator;
        let change = match self.dice.below(4) {
            _ if !member.is_entitled() => MemberChange::Promote { id },
            0 => MemberChange::Update {
                id,
                peer_urls: member.peer_urls,
                checked: None,
            },
            // One removal leaves every old disk and every machine's flags naming a live member.
            1 if !operator.removal_requested && self.oracle.membership.voters().count() > 2 => {
                operator.removal_requested = true;
                MemberChange::Remove { id, checked: None }
            }
            _ => {
                let learner = self.dice.one_in(2);
                return self.add_member(machine, learner);
            }
        };
        // A check that passed a moment ago might fail now, so consensus must cope with either.
        if self.check_change(machine, &change) || self.dice.one_in(2) {
            self.ask_for(machine, change);
        }
    }

    pub fn add_a_voter(&mut self) {
        if let Some(machine) = self.pick_server() {
            self.add_member(machine, false);
        }
    }

    fn add_member(&mut self, machine: usize, learner: bool) {
        if self.operator.additions < 3 {
            self.operator.additions += 1;
            let change = MemberChange::Add {
                id: NodeId(self.dice.number()),
                peer_urls: vec![url(MAX_MACHINES + self.operator.additions)],
                learner,
            };
            self.ask_for(machine, change);
        }
    }

    fn ask_for(&mut self, machine: usize, change: MemberChange) {
        tracing::info!(machine, ?change, "asked for a change of membership");
        self.operator.requested += 1;
        self.give(machine, Input::Change(change));
    }

    /// Sets up and retires machines to match the committed membership.
    pub fn follow_membership(&mut self) {
        if self.oracle.membership.version == self.operator.version {
            return;
        }
        let membership = self.oracle.membership.clone();
        tracing::info!(?membership, "the membership changed");
        self.operator.version = membership.version;
        self.operator.accepted = self.oracle.changes_accepted;
        let urls: Vec<_> = membership
            .by_member()
            .values()
            .map(|member| member.peer_urls.clone())
            .collect();
        for machine in self
            .machines
            .iter_mut()
            .filter(|machine| !machine.is_replica() && !machine.retired)
        {
            machine.retired = !urls.contains(&machine.config.advertise_peer_urls);
        }
        // An empty replica can ask only the peers in its flags.
        if self.operator.removal_requested {
            for machine in self
                .machines
                .iter_mut()
                .filter(|machine| machine.is_replica())
            {
                machine.config.replica_of.extend(urls[0].clone());
                // A node that is still starting does so again, with the new flags.
                machine.startup.take_if(|_| machine.process.is_none());
                machine.lobby = None;
            }
        }
        let has_machine = |urls: &Vec<String>| {
            self.machines
                .iter()
                .any(|machine| machine.config.advertise_peer_urls == *urls)
        };
        if let Some(added) = urls.iter().find(|urls| !has_machine(urls)) {
            let initial_cluster = urls
                .iter()
                .map(|urls| (urls.concat(), urls.clone()))
                .collect();
            self.add_node(
                added.concat(),
                NodeConfig {
                    initial_cluster,
                    cluster_state_existing: true,
                    ..NodeConfig::default()
                },
            );
        }
    }

    /// Makes a leader hand over, to a voter of the operator's choice or of its own.
    pub fn move_leader(&mut self, leader: usize) {
        let target = self.dice.below(self.machines.len());
        match self.dice.one_in(2) {
            true => self.move_leader_to(leader, target),
            false => self.give(leader, Input::Transfer(None)),
        }
    }

    pub fn move_leader_to(&mut self, leader: usize, target: usize) {
        let target = self.machines[target].process.as_ref();
        self.give(leader, Input::Transfer(target.map(|it| it.store.member)));
    }
}
