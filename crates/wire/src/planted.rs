//! Deliberate bugs, which show that the simulator and the fault test bite.
//!
//! They exist only with the cargo feature `planted-bugs`, which does not compile in a release
//! build. `TIDEWATER_PLANTED_BUG=<name>` then chooses one for the process.

#[cfg(all(feature = "planted-bugs", not(debug_assertions)))]
compile_error!("planted bugs must not be built without debug assertions");

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    AckBeforeFsync,
    UnconfirmedRead,
    /// A read that rides on an entry is confirmed before that commits.
    UncommittedRide,
    /// A hailed waiter takes the lock on the hail's word.
    TrustedHail,
    DeposedRenewal,
    EarlyExpiry,
    DroppedEvent,
    RolledBackVote,
    /// A rebooted node goes on with a bare majority after three election timeouts.
    TimedPass,
    ReusedIncarnation,
    SwappedVoter,
    HastyFounding,
    IgnoredLineage,
    IgnoredSuccessor,
    ErasedLog,
    UncheckedHistory,
    /// A renewal's answer gives a longer TTL than was logged.
    UnloggedLengthening,
    /// A punctual holder gets no grace, however lately it renewed.
    WithheldGrace,
    /// An edge's source answers before it has sent what the answer covers.
    EarlyAnswer,
    /// An edge takes a range that it has just begun to follow for one whose past it has.
    BackdatedRange,
    /// An edge's source sends changed access rules after the changes that follow them.
    LateRules,
    /// An edge sends a write again after its link has broken.
    RepeatedWrite,
    /// An edge's source sends it changes that were picked for other ranges.
    AnothersWalk,
    /// An edge's source leaves out the changes to single keys.
    MissedKey,
}

impl Bug {
    #[cfg(not(feature = "planted-bugs"))]
    pub const fn is_planted(self) -> bool {
        false
    }
}

#[cfg(feature = "planted-bugs")]
mod switch {
    use std::cell::Cell;
    use std::sync::LazyLock;

    use super::Bug;

    static IN_PROCESS: LazyLock<Option<Bug>> = LazyLock::new(|| {
        Some(
            match std::env::var("TIDEWATER_PLANTED_BUG").ok()?.as_str() {
                "ack-before-fsync" => Bug::AckBeforeFsync,
                "unconfirmed-read" => Bug::UnconfirmedRead,
                "uncommitted-ride" => Bug::UncommittedRide,
                "trusted-hail" => Bug::TrustedHail,
                "deposed-renewal" => Bug::DeposedRenewal,
                "early-expiry" => Bug::EarlyExpiry,
                "dropped-event" => Bug::DroppedEvent,
                "rolled-back-vote" => Bug::RolledBackVote,
                "timed-pass" => Bug::TimedPass,
                "reused-incarnation" => Bug::ReusedIncarnation,
                "swapped-voter" => Bug::SwappedVoter,
                "hasty-founding" => Bug::HastyFounding,
                "ignored-lineage" => Bug::IgnoredLineage,
                "ignored-successor" => Bug::IgnoredSuccessor,
                "erased-log" => Bug::ErasedLog,
                "unchecked-history" => Bug::UncheckedHistory,
                "unlogged-lengthening" => Bug::UnloggedLengthening,
                "withheld-grace" => Bug::WithheldGrace,
                "early-answer" => Bug::EarlyAnswer,
                "backdated-range" => Bug::BackdatedRange,
                "late-rules" => Bug::LateRules,
                "repeated-write" => Bug::RepeatedWrite,
                other => panic!("TIDEWATER_PLANTED_BUG names no bug: {other}"),
            },
        )
    });

    thread_local! {
        static IN_THREAD: Cell<Option<Bug>> = const { Cell::new(None) };
    }

    impl Bug {
        pub fn is_planted(self) -> bool {
            IN_THREAD.get().or(*IN_PROCESS) == Some(self)
        }

        /// For the simulator, which runs a whole cluster on one thread.
        pub fn plant_in_this_thread(self) {
            IN_THREAD.set(Some(self));
        }
    }
}
