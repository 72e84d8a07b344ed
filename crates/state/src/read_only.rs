//! Read-only mode, in which keys, leases, users and the compaction point stay as they are.
//!
//! It serves a move between Tidewater and etcd, where only one side may make revisions or grant locks.
//! Commands are refused as they are applied, so the mode begins at the same entry on every node.
//!
//! The lease clock stands still meanwhile. So no lease ends, and each has at least the time that it had
//! before when writes resume. Renewals go on. Logins, a waiter's turn and a restore's hold run on that
//! clock too, and wait with it.

use tidewater_wire::{errors, operatorpb::ReadOnlySetRequest};

use crate::{AuthChange, AuthOp, Op, State, requests::require};

impl State {
    pub fn is_read_only(&self) -> bool {
        self.read_only_switches % 2 == 1
    }

    /// How often the mode has been switched on or off. Equal counts show that it was not in between.
    pub fn read_only_switches(&self) -> u64 {
        self.read_only_switches
    }

    /// The command that switches to the other mode. It does nothing if any switch comes first, so one that
    /// lands late cannot undo the operator's next. Only a cluster in format 7 can read it.
    pub fn switch_read_only(&self) -> Op {
        Op::SwitchReadOnly(ReadOnlySetRequest {
            read_only: !self.is_read_only(),
            switches: self.read_only_switches,
        })
    }

    /// Setting the mode that is in force counts as two switches. Otherwise an `off` that timed out could
    /// still land after the `on` with which its operator made sure, and after the export.
    pub(crate) fn apply_read_only_switch(&mut self, request: ReadOnlySetRequest) {
        if request.switches == self.read_only_switches {
            self.read_only_switches += 1 + u64::from(request.read_only == self.is_read_only());
        }
    }

    pub(crate) fn check_writable(&self, op: &Op) -> Result<(), tidewater_wire::Status> {
        require(
            !self.is_read_only() || op.suits_read_only(),
            errors::READ_ONLY,
        )
    }
}

impl Op {
    /// Whether it leaves alone all that an export carries, and lets no call win a lock. The steps of a
    /// [move](crate::moving) have their own rule.
    pub fn suits_read_only(&self) -> bool {
        match self {
            Self::Alarm(_)
            | Self::PublishMember(_)
            | Self::ShowCertificate(_)
            | Self::NoteQuiet(_)
            | Self::Move(_)
            | Self::SwitchReadOnly(_) => true,
            Self::Auth(AuthChange { op }) => {
                matches!(op, Some(AuthOp::ExtendTokens(_) | AuthOp::RotateSecret(_)))
            }
            Self::Put(_)
            | Self::DeleteRange(_)
            | Self::Txn(_)
            | Self::LeasedTxn(_)
            | Self::Push(_)
            | Self::Compact(_)
            | Self::LeaseGrant(_)
            | Self::ChosenGrant(_)
            | Self::LeaseRevoke(_)
            | Self::Join(_)
            | Self::Withdraw(_)
            | Self::Claim(_) => false,
        }
    }
}
