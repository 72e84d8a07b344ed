//! An operator who keeps switching read-only mode, through nodes that may be behind.
//!
//! The oracle checks that nothing changes meanwhile, and as ever that no lease ends early.

use tidewater_state::Caller;

use super::{Intent, Proposal};
use crate::world::World;

impl World {
    pub(super) fn switch_read_only(&mut self, machine: usize) {
        let state = self.process(machine).store.state().clone();
        let seen = state.read_only_switches();
        let is_due = match &mut self.clients.last_switch {
            // A switch that is still on its way could land later, unless another overtakes it.
            LastSwitch::Final(last) => seen <= *last || state.is_read_only(),
            LastSwitch::SoFar(last) => {
                *last = seen.max(*last);
                self.dice.one_in(if state.is_read_only() { 30 } else { 15 })
            }
        };
        if is_due {
            let switch = Proposal::of(Caller::Anonymous, [state.switch_read_only()]);
            self.write(machine, switch, Intent::Other);
        }
    }

    /// Ends the faults, and the mode for good.
    pub fn resume_writes(&mut self) {
        let (LastSwitch::SoFar(last) | LastSwitch::Final(last)) = self.clients.last_switch;
        self.clients.last_switch = LastSwitch::Final(last);
        self.heal();
        self.demand("read-only mode was not switched off", |world| {
            let state = world.oracle.state();
            state.read_only_switches() > last && !state.is_read_only()
        });
    }
}

/// The highest count of switches that any switch was made from.
#[derive(Clone, Copy)]
pub(super) enum LastSwitch {
    SoFar(u64),
    Final(u64),
}

impl Default for LastSwitch {
    fn default() -> Self {
        Self::SoFar(0)
    }
}
