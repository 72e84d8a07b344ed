//! Builds consensus and apply on a recovered store.

use std::{sync::Arc, time::Duration};

use tidewater_consensus::{Config, Core, Limits, Seed};
use tidewater_storage::Log;

use super::recovery::Recovery;
use crate::{
    NodeConfig,
    machine::{
        apply::applier::Applier,
        commit::{
            admission::WriteAdmission,
            driver::{ApplyWait, Driver},
        },
    },
};

/// What the caller draws or chooses for one run of a node.
pub struct RunOptions {
    /// A random number that tells this run from the node's others.
    pub boot: u64,
    pub seed: Seed,
    pub limits: Limits,
}

/// The parts that commit and apply entries. `W` and `R` are as in [`Driver`].
pub struct Launched<W, R> {
    pub driver: Driver<W, R>,
    pub log: Log,
    pub apply_wait: Arc<ApplyWait<W, R>>,
    pub admission: Arc<WriteAdmission>,
    /// It must not be used until the state is loaded.
    pub applier: Applier,
}

impl Recovery {
    pub fn launch<W, R>(
        self,
        config: &NodeConfig,
        run: RunOptions,
        now: Duration,
    ) -> Launched<W, R> {
        let (store, recovered) = (self.store, &self.recovered);
        if (recovered.survey_state).is_short_of(recovered.restart_note, recovered.state.writes) {
            store.log_facts.set_may_be_old(true);
            store.log_facts.set_marked_as_behind(true);
            if self.is_loaded
                && let Err(error) = store.cut_history_of_old_log()
            {
                tracing::warn!(%error, "cannot set aside the history that this log may lack");
            }
        }
        store.view.set_unopened(config.starts_unopened);
        super::notary::compare_whereabouts(&store, config);
        let core_config = Config {
            id: store.id,
            member: store.member,
            boot: run.boot,
            seed: run.seed,
            heartbeat: config.heartbeat,
            election_timeout: config.election_timeout,
            is_election_timeout_fixed: config.is_election_timeout_fixed,
            replica: store.identity().replica,
            trusts_disk: config.trusts_disk,
            limits: run.limits,
        };
        let mut core = Core::new(core_config, self.recovered, now);
        core.set_profile(config.profile(store.member));
        let apply_wait = Arc::new(ApplyWait::new(store.applied()));
        let admission = Arc::new(WriteAdmission::new(store.clone(), config.clone()));
        Launched {
            applier: Applier::new(store.clone(), core.origin()),
            driver: Driver::new(core, store, apply_wait.clone(), admission.clone()),
            log: self.log,
            apply_wait,
            admission,
        }
    }
}
