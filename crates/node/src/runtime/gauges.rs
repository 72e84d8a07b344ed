//! Figures that pass between the consensus thread and the front end, without a message.

use std::{
    sync::atomic::{
        AtomicBool, AtomicU64,
        Ordering::{Relaxed, SeqCst},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_consensus::{Core, Gathering, SurveyWait, Topology};
use tidewater_flow::credit::Grant;

/// Written by the consensus thread, as of its last round.
#[derive(Default)]
pub struct ConsensusGauges {
    pub term: AtomicU64,
    /// The latest term that is known to have had a leader.
    pub led_term: AtomicU64,
    pub committed: AtomicU64,
    pub apply_lag_micros: AtomicU64,
    pub round_trip_micros: AtomicU64,
    pub sync_delay_micros: AtomicU64,
    /// Everything that was committed before this [uptime](tidewater_host::uptime) has been applied.
    pub complete_at_millis: AtomicU64,
    /// See [`Core::missed_time`].
    pub missed_micros: AtomicU64,
    /// See [`Core::gathering`]. Both are cleared before the thread takes its inputs, so none is missed.
    pub gathers_writes: AtomicBool,
    pub gathers_reads: AtomicBool,
    pub grant: Mutex<Grant>,
    pub topology: Mutex<Topology>,
    /// Set while too few voters have answered for this node to take part.
    pub survey_wait: Mutex<Option<SurveyWait>>,
}

impl ConsensusGauges {
    /// Copies the figures that change with nearly every round.
    pub fn publish(&self, core: &Core) {
        self.committed.store(core.committed().0, Relaxed);
        *self.grant.lock() = core.grant();
        let missed = core.missed_time().as_micros() as u64;
        self.missed_micros.store(missed, Relaxed);
        let round_trip = core.round_trip().as_micros() as u64;
        self.round_trip_micros.store(round_trip, Relaxed);
        let sync_delay = core.sync_delay().as_micros() as u64;
        self.sync_delay_micros.store(sync_delay, Relaxed);
        let apply_lag = core.apply_lag().as_micros() as u64;
        self.apply_lag_micros.store(apply_lag, Relaxed);
        self.set_gathering(core.gathering());
    }

    pub fn set_gathering(&self, gathering: Gathering) {
        self.gathers_writes.store(gathering.writes, SeqCst);
        self.gathers_reads.store(gathering.reads, SeqCst);
    }

    pub fn gathering(&self) -> Gathering {
        Gathering {
            writes: self.gathers_writes.load(SeqCst),
            reads: self.gathers_reads.load(SeqCst),
        }
    }
}

/// Written by the server's shards.
#[derive(Default)]
pub struct FrontEndGauges {
    /// The shards' worst lag, and whether any had clients, since consensus last took it.
    pub lag: Mutex<Option<(Duration, bool)>>,
    pub clients: Mutex<tidewater_flow::placement::Reading>,
    /// Whether many clients are starting, or waiting to.
    pub is_crowded: AtomicBool,
}
