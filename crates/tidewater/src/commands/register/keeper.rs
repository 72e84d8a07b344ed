//! The task that checks one instance and keeps it registered.

use std::{convert::Infallible, future::pending, time::Duration};

use bytes::Bytes;
use tidewater_client::{
    Client, Condition, Error, LeaseId, Operation, Registration, RegistrationState, Txn,
    discovery::{Record, RecordRegistration, State},
};
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinHandle,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::definition::{Definition, Instance};
use crate::{
    commands::{bytes, when_available},
    health_check::{Tracker, run_all},
};

/// How often a registration that the cluster rejects is asked whether it has recovered.
const REJECTED_POLL: Duration = Duration::from_secs(1);
/// Recording a crash delays the deregistration no longer than this.
const MARK_LIMIT: Duration = Duration::from_secs(1);

/// What all keepers share.
#[derive(Clone)]
pub struct Context {
    pub client: Client,
    pub ttl: Duration,
    /// When to stop waiting for the first registration.
    pub give_up: Option<Instant>,
    /// Whether a rejection ends the command: of the first registration, and of a later one.
    pub is_first_rejection_fatal: bool,
    pub is_later_rejection_fatal: bool,
    /// Each report goes with the key of the instance's listing.
    pub reports: mpsc::Sender<(Bytes, Report)>,
}

pub enum Report {
    State {
        word: &'static str,
        lease: LeaseId,
        reason: String,
    },
    /// The cluster rejects the instance, which keeps trying.
    Rejected(Error),
    Fatal(Error),
}

pub struct Keeper {
    pub definition: Definition,
    /// It takes the reason if the instance has crashed, and is otherwise dropped.
    stop: oneshot::Sender<String>,
    task: JoinHandle<Result<(), Error>>,
}

struct Task {
    context: Context,
    instance: Instance,
}

impl Keeper {
    /// The keeper of an earlier definition stays until this one has registered, which leaves no gap.
    pub fn start(instance: Instance, context: Context, mut predecessor: Option<Self>) -> Self {
        let (stop, stopped) = oneshot::channel::<String>();
        let definition = instance.definition.clone();
        let task = tokio::spawn(async move {
            let task = Task { context, instance };
            let (mut bare, mut recorded) = (None, None);
            let keep = async {
                match &task.instance.record {
                    Some(record) => {
                        task.keep_record(record.clone(), &mut recorded, &mut predecessor)
                            .await
                    }
                    None => task.keep_bare(&mut bare).await,
                }
            };
            let keep_and_report = async {
                let Err(error) = keep.await;
                task.report(Report::Fatal(error)).await;
            };
            let crash = tokio::select! {
                () = keep_and_report => None,
                crash = stopped => crash.ok(),
            };
            if let Some(reason) = crash {
                let marked = task.mark_as_failing(bare.as_ref(), recorded.as_ref(), &reason);
                let _ = timeout(MARK_LIMIT, marked).await;
            }
            // A keeper that is dropped deregisters in the background.
            let predecessor = predecessor.map(|keeper| keeper.task);
            let outcome = match (bare, recorded) {
                (Some(registration), _) => registration.deregister().await,
                (_, Some(registration)) => registration.deregister().await,
                (None, None) => Ok(()),
            };
            if let Some(task) = predecessor {
                let _ = task.await;
            }
            outcome
        });
        Self {
            definition,
            stop,
            task,
        }
    }

    /// Deregisters the instance. That goes on in the background if the wait is cancelled.
    pub async fn stop(self, crash: Option<&str>) -> anyhow::Result<()> {
        match crash {
            Some(reason) => drop(self.stop.send(reason.into())),
            None => drop(self.stop),
        }
        Ok(self.task.await??)
    }
}

impl Task {
    /// Leaves the reason in the history. A bare address gets a record for that, if its user may write one.
    async fn mark_as_failing(
        &self,
        bare: Option<&Registration>,
        recorded: Option<&RecordRegistration>,
        reason: &str,
    ) -> anyhow::Result<()> {
        if let Some(registration) = recorded {
            registration.set_state(State::Failing, reason);
            let mut status = registration.status().await?;
            while status.record.reason != reason && status.record.state != State::Drained {
                status = registration.changed_from(&status).await?;
            }
        }
        if let Some(registration) = bare {
            let (key, lease) = (&self.instance.keys.record, registration.session()?.id());
            let mut record = Record::at(&self.instance.definition.address.to_string_lossy())?;
            record.set_state(State::Failing, reason);
            let txn = Txn::new()
                .when(Condition::leased_to(&self.instance.keys.listing, lease))
                .when(Condition::absent(key))
                .then(Operation::put_leased(key, record.to_json(), lease));
            self.context.client.txn(txn).await?;
        }
        Ok(())
    }

    async fn keep_bare(&self, slot: &mut Option<Registration>) -> Result<Infallible, Error> {
        let (
            Context {
                client,
                ttl,
                give_up,
                ..
            },
            definition,
        ) = (&self.context, &self.instance.definition);
        let (id, value) = (definition.id(), bytes(&definition.address));
        let open = || client.register(&definition.service, &id, value.clone(), *ttl);
        let registration = &*slot.insert(when_available(*give_up, open).await?);
        let report_states = || async {
            let mut state = registration.state();
            loop {
                let lease = registration.session()?.id();
                self.report(Report::State {
                    word: word_for(state),
                    lease,
                    reason: String::new(),
                })
                .await;
                state = registration.changed_from(state).await?;
            }
        };
        loop {
            let Err::<Infallible, _>(error) = report_states().await;
            self.rejected(error, self.context.is_later_rejection_fatal)
                .await?;
            while registration.session().is_err() {
                sleep(REJECTED_POLL).await;
            }
        }
    }

    async fn keep_record(
        &self,
        mut record: Record,
        slot: &mut Option<RecordRegistration>,
        predecessor: &mut Option<Keeper>,
    ) -> Result<Infallible, Error> {
        let (Context { client, ttl, .. }, definition) = (&self.context, &self.instance.definition);
        let mut tracker = Tracker::new(self.instance.thresholds);
        // Checking first lets a healthy instance register in one write, and replace its predecessor without a gap.
        let mut next_check = self.check(&mut tracker).await;
        record.set_state(tracker.state(), &tracker.reason());
        let registration = &*slot.insert(client.register_record(
            &definition.service,
            &definition.id(),
            record,
            *ttl,
        )?);
        let keep_checking = async {
            while !self.instance.checks.is_empty() {
                sleep_until(next_check).await;
                next_check = self.check(&mut tracker).await;
                registration.set_state(tracker.state(), &tracker.reason());
            }
            pending().await
        };
        tokio::select! {
            never = keep_checking => never,
            failure = self.report_record(registration, predecessor) => failure,
        }
    }

    /// Runs the checks once, and returns when they are next due.
    async fn check(&self, tracker: &mut Tracker) -> Instant {
        let began = Instant::now();
        began
            + tracker.observe(
                run_all(&self.instance.checks, self.instance.check_timeout).await,
                began,
            )
    }

    async fn report_record(
        &self,
        registration: &RecordRegistration,
        predecessor: &mut Option<Keeper>,
    ) -> Result<Infallible, Error> {
        let mut outcome = when_available(self.context.give_up, || registration.status()).await;
        let mut is_fatal = self.context.is_first_rejection_fatal;
        loop {
            match outcome {
                Ok(status) => {
                    (*predecessor, is_fatal) = (None, self.context.is_later_rejection_fatal);
                    let (word, reason) = match (status.registration, status.record.state) {
                        (RegistrationState::Listed, state) if state != State::Up => {
                            (state.as_str(), status.record.reason.clone())
                        }
                        (state, _) => (word_for(state), String::new()),
                    };
                    self.report(Report::State {
                        word,
                        lease: status.lease,
                        reason,
                    })
                    .await;
                    outcome = registration.changed_from(&status).await;
                }
                Err(ref error) => {
                    self.rejected(error.clone(), is_fatal).await?;
                    while outcome.is_err() {
                        sleep(REJECTED_POLL).await;
                        outcome = registration.status().await;
                    }
                }
            }
        }
    }

    async fn rejected(&self, error: Error, is_fatal: bool) -> Result<(), Error> {
        if is_fatal {
            return Err(error);
        }
        self.report(Report::Rejected(error)).await;
        Ok(())
    }

    async fn report(&self, report: Report) {
        // This fails only when the command is ending.
        let _ = self
            .context
            .reports
            .send((self.instance.keys.listing.clone(), report))
            .await;
    }
}

fn word_for(state: RegistrationState) -> &'static str {
    match state {
        RegistrationState::Listed => "registered",
        RegistrationState::InDoubt => "in-doubt",
        RegistrationState::Unlisted => "lost",
        RegistrationState::Replaced => "replaced",
    }
}
