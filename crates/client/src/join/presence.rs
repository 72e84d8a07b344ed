//! What the cluster holds of an instance: its keys, and its places in elections.

use std::{collections::BTreeMap, future::poll_fn, sync::Arc, task::Poll};

use bytes::Bytes;
use tidewater_wire::pb::response_op::Response;
use tokio::sync::Mutex;

use crate::{
    KeyRange, Revision,
    client::calls::{Attempts, Client},
    error::{Error, Result},
    join::{
        at_once::{MAX_UNANSWERED, Made},
        plan::Plan,
    },
    kv::batches::Batches,
    recipes::{
        grant::{Candidate, Grant},
        queue::Claim,
    },
    registry::{
        registration::{Announcer, Registration, RegistrationState},
        restored::delete_restored,
    },
    routing::retry::Rejections,
    session::{
        handle::{Session, Sessions},
        lease::Renewal,
        state::SessionState,
    },
    txn::{Operation, Txn, entries_in},
};

pub(crate) struct Presence {
    sessions: Arc<Sessions>,
    registrations: Vec<Registration>,
    candidacies: BTreeMap<Bytes, Candidacy>,
    /// Why one of the elections could not be entered. Its `campaign` tries again.
    pub obstacle: Option<Error>,
}

struct Candidacy {
    value: Bytes,
    /// `None` once it has won or lost its place, until somebody waits for it again.
    candidate: Mutex<Option<Candidate>>,
}

/// The write of a plan's keys and candidacies.
struct Written {
    /// The renewal that it came after.
    before: Renewal,
    announcers: Vec<Announcer>,
    claims: Vec<Claim>,
    /// For each of those.
    replies: Vec<(Revision, Response)>,
    attempts: Attempts,
}

impl Presence {
    /// Opens a session, and once `may_write` is ready, puts the keys and then enters the elections.
    /// It deletes the candidacies that an earlier start may have left as `orphans`, if one
    /// went unanswered.
    pub async fn establish(
        client: &Client,
        sessions: &Arc<Sessions>,
        plan: &Plan,
        orphans: Option<&[Bytes]>,
        may_write: impl Future<Output = Result<()>>,
    ) -> Result<Self> {
        let (mut session, ()) = tokio::try_join!(sessions.live(), may_write)?;
        loop {
            match Self::write(client, sessions, &session, plan, orphans).await {
                Err(Error::SessionLost) => session = sessions.after(&session).await?,
                outcome => return outcome,
            }
        }
    }

    async fn write(
        client: &Client,
        sessions: &Arc<Sessions>,
        session: &Session,
        plan: &Plan,
        orphans: Option<&[Bytes]>,
    ) -> Result<Self> {
        let before = session.lease().renewal().ok_or(Error::SessionLost)?;
        // The registrations of an attempt that failed may have left them as strays of this very session.
        for key in plan.keys.keys() {
            session.lease().strays.reclaim(key);
        }
        let announcers = announcers(client, sessions, plan, orphans.is_some());
        let orphans = orphans.unwrap_or_default();
        let claims: Vec<_> = plan
            .elections
            .keys()
            .map(|name| Claim::new(session, name))
            .collect();
        let puts = announcers
            .iter()
            .map(|announcer| announcer.put(session, session.lease().granted_at, Txn::new()));
        let entries = claims.iter().zip(plan.elections.values());
        let entries = entries.map(|(claim, value)| claim.entry(value.clone(), true));
        let tidy = (orphans.iter()).map(|key| Operation::delete(KeyRange::Key(key.clone())));
        let operations = tidy.chain(puts.chain(entries).map(Operation::txn));
        let mut batches = Batches::new(&client.patient(), operations);
        let replies = batches.finish().await;
        let mut replies = replies.map_err(|error| batches.attempts.doubt(error).in_session())?;
        let written = Written {
            before,
            announcers,
            claims,
            replies: replies.split_off(orphans.len().min(replies.len())),
            attempts: batches.attempts,
        };
        Self::settle(client, sessions, session, plan, written).await
    }

    /// Takes over a start that was made in one round trip.
    pub async fn adopt(
        client: &Client,
        sessions: &Arc<Sessions>,
        plan: &Plan,
        made: Made,
    ) -> Result<Self> {
        let claim = |(name, key): (&Bytes, _)| Claim::with_key(&made.session, name, key);
        let written = Written {
            before: made.before,
            announcers: announcers(client, sessions, plan, false),
            claims: plan
                .elections
                .keys()
                .zip(made.claim_keys)
                .map(claim)
                .collect(),
            replies: made.replies,
            attempts: Attempts::new(),
        };
        let session = sessions.adopt(made.session)?;
        Self::settle(client, sessions, &session, plan, written).await
    }

    async fn settle(
        client: &Client,
        sessions: &Arc<Sessions>,
        session: &Session,
        plan: &Plan,
        written: Written,
    ) -> Result<Self> {
        let Written {
            before,
            announcers,
            claims,
            replies,
            attempts,
        } = written;
        let mut replies = replies.into_iter();
        let mut registrations = Vec::new();
        for (announcer, (revision, reply)) in announcers.into_iter().zip(&mut replies) {
            let entry = announcer.entry(session, before, revision, entries_in(reply));
            let entry = announcer
                .prevail(&client.patient(), session, entry, &attempts)
                .await?;
            registrations.push(Registration::keep(announcer, session.clone(), entry));
        }
        let (mut candidacies, mut obstacle) = (BTreeMap::new(), None);
        for (((name, value), mut claim), (revision, reply)) in
            plan.elections.iter().zip(claims).zip(replies)
        {
            claim.may_reappear = attempts.any_unanswered;
            let seen = claim.entered(revision, entries_in(reply));
            let mut candidate = Candidate::new(claim);
            let placed = match seen {
                Some(ahead) => ahead.map(|place| candidate.note(before, place)),
                None => candidate.look(&client.patient()).await,
            };
            let candidate = match placed {
                Ok(()) => Some(candidate),
                Err(error @ Error::PlainKey { .. }) => {
                    obstacle = Some(error);
                    None
                }
                Err(error) => return Err(error),
            };
            let candidacy = Candidacy {
                value: value.clone(),
                candidate: Mutex::new(candidate),
            };
            candidacies.insert(name.clone(), candidacy);
        }
        Ok(Self {
            sessions: sessions.clone(),
            registrations,
            candidacies,
            obstacle,
        })
    }

    /// The state of the first key that is not listed, or of the session if there are no keys.
    pub fn state(&self) -> RegistrationState {
        match self.keyless_session() {
            Some(session) => session.state().into(),
            None => summary(self.registrations.iter().map(Registration::state)),
        }
    }

    fn keyless_session(&self) -> Option<Session> {
        self.sessions
            .latest()
            .filter(|_| self.registrations.is_empty())
    }

    pub async fn changed_from(&self, known: RegistrationState) -> Result<RegistrationState> {
        let mut rejections = Rejections::default();
        while let Some(session) = self.keyless_session() {
            match session.state() {
                state if known != state.into() => return Ok(state.into()),
                SessionState::Lost => match self.sessions.live().await {
                    Err(error) if error.is_passing() => rejections.pause().await,
                    opened => drop(opened?),
                },
                state => _ = session.changed_from(state).await,
            }
        }
        loop {
            let states: Vec<_> = self.registrations.iter().map(Registration::state).collect();
            let state = summary(states.iter().copied());
            if state != known {
                return Ok(state);
            }
            let each = self.registrations.iter().zip(states);
            let mut waits: Vec<_> = each
                .map(|(key, state)| Box::pin(key.changed_from(state)))
                .collect();
            poll_fn(|cx| {
                let mut polls = waits.iter_mut().map(|wait| wait.as_mut().poll(cx));
                polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
            })
            .await?;
        }
    }

    /// Waits to win one of the plan's elections. Cancelling the wait keeps the place.
    pub async fn campaign(&self, client: &Client, name: &[u8]) -> Result<Grant> {
        let Candidacy { value, candidate } = &self.candidacies[name];
        let (client, mut slot) = (client.patient(), candidate.lock().await);
        loop {
            let session = match &*slot {
                Some(candidate) => candidate.session().clone(),
                None => self.sessions.live().await?,
            };
            match session.wait_in_queue(&client, &mut slot, name, value).await {
                Err(Error::SessionLost) => {
                    *slot = None;
                    self.sessions.after(&session).await?;
                }
                outcome => return outcome.inspect_err(|_| *slot = None),
            }
        }
    }

    /// Gives up the places that have not been won. Their waits must have been told to end.
    pub fn withdraw(&self) {
        for candidacy in self.candidacies.values() {
            // A wait that holds the lock withdraws as it ends.
            if let Ok(mut slot) = candidacy.candidate.try_lock() {
                *slot = None;
            }
        }
    }

    /// Deletes the keys that are still the session's. A put that went unanswered may land later
    /// still, so the session goes on deleting them for as long as it lives.
    pub async fn deregister(&self, client: &Client) -> Result<()> {
        for registration in &self.registrations {
            registration.stop().await;
        }
        let Some(session) = self.sessions.latest() else {
            return Ok(());
        };
        let strays = &session.lease().strays;
        let keys = self.registrations.iter().map(|each| each.abandon(strays));
        strays.delete_now(client, keys.collect()).await?;
        let owned = self
            .registrations
            .iter()
            .filter_map(Registration::last_owned);
        delete_restored(client, owned.collect()).await
    }
}

fn announcers(
    client: &Client,
    sessions: &Arc<Sessions>,
    plan: &Plan,
    has_ghost: bool,
) -> Vec<Announcer> {
    let announcer = |(key, value): (&Bytes, &Bytes)| Announcer {
        client: client.clone(),
        sessions: sessions.clone(),
        key: key.clone(),
        value: value.clone(),
        drain: plan.drains.get(key).cloned(),
        record: plan.records.get(key).cloned(),
        trail: Arc::default(),
        ghosts: (u32::from(has_ghost) * MAX_UNANSWERED).into(),
    };
    plan.keys.iter().map(announcer).collect()
}

fn summary(mut states: impl Iterator<Item = RegistrationState>) -> RegistrationState {
    let odd = states.find(|&state| state != RegistrationState::Listed);
    odd.unwrap_or(RegistrationState::Listed)
}
