//! What a call may say once a write of its own may have been applied.
//!
//! Clients send a write again by themselves after some statuses, so those must never follow one. Each
//! write goes through [`Call::proposing`], and each status through [`Call::final_status`]. No handler
//! needs to know the rule. `journal/bugs/serving/statuses-that-repeat-a-write.md` has each client's list.

use tidewater_wire::{Code, Status, errors};

use super::{Call, outbound::TOO_LONG};

impl Call {
    /// Awaits a write. It may have been applied from now on, unless it ends with an error that says
    /// otherwise.
    pub async fn proposing<T>(
        &self,
        write: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let had_proposed = self.has_proposed.replace(true);
        let outcome = write.await;
        if outcome.as_ref().is_err_and(|it| !is_in_doubt(it)) {
            self.has_proposed.set(had_proposed);
        }
        outcome
    }

    pub fn has_proposed(&self) -> bool {
        self.has_proposed.get()
    }

    /// For a call whose writes so far are undone if it fails.
    pub fn forget_proposals(&self) {
        self.has_proposed.set(false);
    }

    /// What to tell the client of a call that has failed with `status`.
    pub fn final_status(&self, status: Status) -> Status {
        match self.has_proposed() {
            true => after_a_write(status, self.method.waits_in_line()),
            false => status,
        }
    }
}

/// A call that waits in line `is_repeatable`: a second one takes the place of the first.
fn after_a_write(status: Status, is_repeatable: bool) -> Status {
    if status == TOO_LONG {
        errors::APPLIED_BUT_TOO_LONG
    } else if is_refusal(&status) || (!is_repeatable && is_repeated_anyway(&status)) {
        errors::TIMED_OUT
    } else {
        status
    }
}

fn is_in_doubt(status: &Status) -> bool {
    matches!(status.code, Code::Unavailable | Code::Internal) && !is_refusal(status)
}

/// These say that nothing was done, and that another try may succeed.
fn is_refusal(status: &Status) -> bool {
    const REFUSALS: &[Status] = &[
        errors::REFUSED,
        errors::SUPERSEDED,
        errors::NO_LEADER,
        errors::TOO_MANY_REQUESTS,
        errors::NOT_SUPPORTED_FOR_LEARNER,
    ];
    REFUSALS.iter().any(|it| status.is(it))
}

/// etcd's Go client repeats a call that was cancelled or overdue while its own deadline stands, as
/// behind a proxy that sets a shorter one. Every client repeats one after logging in again.
fn is_repeated_anyway(status: &Status) -> bool {
    matches!(
        status.code,
        Code::Cancelled | Code::DeadlineExceeded | Code::Unauthenticated
    ) || status.is(&errors::AUTH_OLD_REVISION)
        || status.is(&errors::USER_EMPTY)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn nothing_that_a_client_repeats_follows_a_write() {
        for status in [
            errors::refused(Duration::from_secs(1)),
            errors::NO_LEADER,
            errors::DEADLINE_EXCEEDED,
            Status::constant(Code::Cancelled, "context canceled"),
            errors::INVALID_AUTH_TOKEN,
            errors::AUTH_OLD_REVISION,
            errors::USER_EMPTY,
        ] {
            assert_eq!(after_a_write(status, false), errors::TIMED_OUT);
        }
        assert_eq!(after_a_write(errors::COMPACTED, false), errors::COMPACTED);
        assert_eq!(after_a_write(TOO_LONG, false), errors::APPLIED_BUT_TOO_LONG);
    }

    #[test]
    fn a_waiter_may_be_overdue_but_is_not_refused() {
        let overdue = errors::DEADLINE_EXCEEDED;
        assert_eq!(after_a_write(overdue.clone(), true), overdue);
        assert_eq!(after_a_write(errors::REFUSED, true), errors::TIMED_OUT);
    }
}
