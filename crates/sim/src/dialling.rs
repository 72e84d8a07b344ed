//! Who answers at a peer URL. It may be another incarnation than the caller wants, and while a
//! member has a twin, it depends on the caller.

use tidewater_consensus::{Occupant, Role};
use tidewater_node::Fatal;
use tidewater_node::machine::takeover::Sighting;
use tidewater_node::machine::{Call, Description, describe};
use tidewater_wire::NodeId;

use crate::boot::Lobby;
use crate::dice::MS;
use crate::machine::Task;
use crate::process::Input;
use crate::world::World;

impl World {
    fn route(&self, caller: usize, url: &str) -> Option<usize> {
        (self.machines.iter()).position(|machine| machine.url() == url && machine.found_by[caller])
    }

    fn reach(&self, caller: usize, url: &str) -> Option<usize> {
        let is_connected = |callee: &usize| {
            let wires = self.network.0.lock();
            wires.check_connected(caller, *callee).is_ok()
        };
        self.route(caller, url).filter(is_connected)
    }

    /// The ids of the nodes at these URLs.
    pub fn resolve(&self, caller: usize, urls: &[String]) -> Vec<NodeId> {
        let found = urls.iter().filter_map(|url| self.route(caller, url));
        found.filter_map(|index| self.machines[index].id).collect()
    }

    /// A call to whichever node is at this URL, if it can be reached.
    pub fn call(&self, caller: usize, url: &str) -> Option<Box<dyn Call>> {
        let machine = &self.machines[self.reach(caller, url)?];
        match &machine.process {
            Some(process) => self.dialler(caller).open_by_url(process.store.id).ok(),
            None => machine.lobby.as_ref().map(Lobby::open),
        }
    }

    pub fn describe(&self, caller: usize, url: &str) -> Option<Description> {
        let successor = self.machines[self.reach(caller, url)?].successor.clone();
        successor.or_else(|| describe(&mut *self.call(caller, url)?).ok())
    }

    pub fn probe(&self, caller: usize, urls: &[String]) -> Vec<Sighting> {
        let answers = urls.iter().map(|url| self.describe(caller, url));
        Vec::from_iter(
            answers.map(|it| it.map_or(Sighting::Silent, |it| Sighting::Answered(it.into()))),
        )
    }

    /// The URLs of the members whose calls arrive at this machine.
    pub fn diallers(&self, callee: usize) -> Vec<String> {
        let url = self.machines[callee].url();
        let dialling = self
            .machines
            .iter()
            .enumerate()
            .filter(|(caller, machine)| {
                let members = machine
                    .process
                    .as_ref()
                    .map(|p| p.store.membership().members);
                let mut seats = members.iter().flatten().map(|(_, seat)| seat);
                !machine.is_replica()
                    && machine.url() != url
                    && seats.any(|seat| seat.peer_urls[0] == url)
                    && self.reach(*caller, url) == Some(callee)
            });
        dialling.map(|(_, machine)| machine.url().into()).collect()
    }

    /// Dials every member, and tells the node whom it has found in another's place.
    pub fn step_dial(&mut self, index: usize) -> Result<(), Fatal> {
        if self.machines[index].is_replica() {
            return Ok(());
        }
        let store = self.process(index).store.clone();
        for (dialled, seat) in store.membership().members {
            let callee = self.reach(index, &seat.peer_urls[0]);
            if let Some(node) = callee.and_then(|it| self.machines[it].successor.as_ref()) {
                let occupant = Occupant {
                    id: node.incarnation,
                    member: node.identity.id,
                    lineage: node.identity.membership.lineage,
                };
                self.give(index, Input::Occupied(dialled, occupant));
            }
            let running = callee.and_then(|callee| self.machines[callee].process.as_ref());
            let is_linked = dialled != store.id && running.is_some_and(|it| it.store.id == dialled);
            if let Some(found) = running.map(|process| &process.store)
                && ![found.id, store.id].contains(&dialled)
                && found.id != store.id
            {
                let occupant = Occupant {
                    id: found.id,
                    member: found.member,
                    lineage: found.membership().lineage,
                };
                self.give(index, Input::Occupied(dialled, occupant));
            }
            self.process(index).driver.set_linked(dialled, is_linked);
        }
        if self.process(index).driver.core.status().role == Role::Foreign {
            let diallers = self.diallers(index);
            let mut claimants = diallers.iter().filter_map(|url| self.describe(index, url));
            let lineage = store.membership().lineage;
            if claimants.any(|peer| peer.identity.membership.is_foreign(lineage)) {
                store.note_claim();
            }
        }
        self.wake(index, Task::Dial, self.now + 250 * MS);
        if self.machines[index].loaded().is_none() {
            return Ok(());
        }
        let describe =
            |urls: &[String]| Vec::from_iter(urls.iter().filter_map(|it| self.describe(index, it)));
        store.look_for_successor(self.machines[index].clock.read(self.now), describe)?;
        if store.open_successor(|urls| self.probe(index, urls))? {
            self.wake_within(index, Task::Consensus, MS);
        }
        Ok(())
    }
}
