//! Passes each write through the node's write admission, and checks what that lets through.

use bytes::Bytes;
use tidewater_state::{Op, Proposal};

use super::{Intent, Request, proposal};
use crate::dice::{MS, SECOND};
use crate::world::World;

impl Request {
    /// What goes into the log. The oracle needs each payload to be unique, so it begins with the
    /// request's number, as a quota that the proposal's own then replaces.
    pub fn payload(&self) -> Bytes {
        let number = Proposal {
            quota_bytes: (1 << 40) + self.number,
            ..Proposal::default()
        };
        [number.encode(), self.proposal.encode()].concat().into()
    }
}

/// How many parts of a proposal must go ahead even on a full disk.
fn ways_out(proposal: &Proposal) -> usize {
    let ops = proposal.commands.iter().map(|command| &command.op);
    let freeing =
        ops.filter(|op| matches!(op, Op::DeleteRange(_) | Op::Compact(_) | Op::LeaseRevoke(_)));
    freeing.count() + proposal.renewals.len()
}

impl World {
    /// `None` if nothing is left to propose.
    pub fn admit(&mut self, machine: usize, mut request: Request) -> Option<Request> {
        let (process, before) = (self.process(machine), ways_out(&request.proposal));
        request.refused = process.admission.admit(&mut request.proposal);
        assert_eq!(
            ways_out(&request.proposal),
            before,
            "a node refused a renewal, or a command that frees room"
        );
        let live_bytes = process.store.state().live_bytes();
        let is_for_sessions = request.proposal.quota_bytes <= live_bytes.max(1);
        let is_data = |op: &Op| matches!(op, Op::Put(put) if put.lease == 0 || !is_for_sessions);
        let has_data = (request.proposal.commands.iter()).any(|it| is_data(&it.op));
        assert!(
            !(has_data && process.store.is_short_of_space()),
            "a node with a full disk proposed a put that need not be a session's"
        );
        let flag = self.machines[machine].config.quota_bytes;
        // A quota below the live data admits only sessions.
        let most = flag.max(live_bytes.saturating_sub(1));
        assert!(
            (1..=most).contains(&request.proposal.quota_bytes),
            "a node left room for data under a larger quota than its own"
        );
        if !request.proposal.is_empty() {
            return Some(request);
        }
        self.count("client: write refused for a full disk");
        if let Intent::Probe = request.intent {
            self.clients.probe = Some(false);
        }
        None
    }

    /// Whether `op` finds room when sent to this machine. `None` if it gets no answer.
    pub fn has_room_for(&mut self, machine: usize, op: Op) -> Option<bool> {
        if !self.machines[machine].is_serving() {
            return None;
        }
        self.clients.probe = None;
        self.write(machine, proposal([op]), Intent::Probe);
        let deadline = self.now + 10 * SECOND;
        while self.clients.probe.is_none() && self.now < deadline {
            self.run_until(self.now + 10 * MS);
        }
        self.clients.probe
    }
}
