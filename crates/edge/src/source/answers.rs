//! Answers an edge's questions from the node.

use std::{cell::Cell, rc::Rc, time::Duration};

use bytes::Bytes;
use prost::Message;
use tidewater_feed::{
    Gathering, changes,
    proto::{self, Answer, answer::Outcome, question::Ask},
};
use tidewater_server::backend::{Backend, Candidacy, RelayedCall};
use tidewater_state::{Caller, Proposal, Reply};
use tidewater_storage::{Long, Query};
use tidewater_wire::{Code, LeaseId, Method, MethodKind, Revision, Status, errors};
use tokio::{
    sync::{Notify, mpsc, oneshot},
    task::{spawn_blocking, spawn_local},
};

use super::{QUEUED_BYTES, Session};
use crate::{CALL_WINDOW, micros};

/// A call's replies leave in parts of at most this size.
const PART_BYTES: usize = 64 << 10;
/// The most that one answer may have of a round's replies, or of one revision's changes.
const LONGEST_ANSWER_BYTES: usize = 96 << 20;
/// An edge's client has given up on a call that is this old, and may have gone on elsewhere.
const OLDEST_CALL: Duration = Duration::from_secs(7);
/// A confirmation counts for no more reads, since consensus adds them up.
const MOST_READS: u64 = 1 << 16;

const UNKNOWN: Status = Status::constant(
    Code::Unimplemented,
    "tidewater: this edge's source does not know that request; upgrade the members first",
);
const REVISION_TOO_LONG: Status = Status::constant(
    Code::Unavailable,
    "tidewater: a revision is too large for an edge; watch it on a member or a replica",
);

/// The bytes that a call may still send.
pub struct Window {
    bytes: Cell<usize>,
    widened: Notify,
}

/// What an answer takes of its session's queue.
pub fn queued_bytes(answer: &Answer) -> usize {
    match &answer.outcome {
        Some(Outcome::Part(bytes) | Outcome::Page(proto::Page { changes: bytes, .. })) => {
            bytes.len().min(QUEUED_BYTES)
        }
        _ => 0,
    }
}

impl Session {
    /// Those of one message share their confirmation, and proposals where they can.
    pub(super) fn take_all(self: &Rc<Self>, questions: Vec<proto::Question>) {
        let (mut gatherings, mut confirming, mut reads) = (Vec::new(), Vec::new(), 0);
        for question in questions {
            let (id, since) = (question.id, Duration::from_micros(question.since));
            match question.ask {
                Some(Ask::Confirm(count)) => {
                    confirming.push(id);
                    reads += count.min(MOST_READS) as usize;
                }
                Some(Ask::Propose(proto::Propose { proposal, .. })) => {
                    let bytes = proposal.len();
                    match Proposal::decode(proposal) {
                        Ok(it) => Gathering::of(id, it, bytes, since).add_to(&mut gatherings),
                        Err(_) => self.answer(Answer::new(id, Err(UNKNOWN))),
                    }
                }
                ask => self.take(id, ask, since),
            }
        }
        gatherings.into_iter().for_each(|it| self.propose(it));
        if !confirming.is_empty() {
            let (confirmed, session) = (self.node().confirm_for(reads), Rc::clone(self));
            spawn_local(async move {
                let outcome = confirmed.await.map(|()| Outcome::Done(true));
                (confirming.iter())
                    .for_each(|id| session.answer_applied(Answer::new(*id, outcome.clone())));
            });
        }
    }

    fn take(self: &Rc<Self>, id: u64, ask: Option<Ask>, since: Duration) {
        let session = Rc::clone(self);
        let done = |()| Outcome::Done(true);
        match ask {
            Some(Ask::Raise(raise)) => self.feeder.borrow_mut().raise(id, raise),
            Some(Ask::Lower(cover)) => self.feeder.borrow_mut().lower(id, cover),
            Some(Ask::MayRenew(asked)) => {
                let caller = asked.caller.unwrap_or_default().into();
                let allowed = async move {
                    session.await_confirmation().await?;
                    Backend::may_renew(session.node(), &caller, LeaseId(asked.lease)).await
                };
                return self.answer_later(id, async move { allowed.await.map(done) });
            }
            Some(Ask::LeaseTerms(leases)) => {
                return self.answer_later(id, async move { session.lease_terms(leases).await });
            }
            Some(Ask::ChosenGrant(request)) => {
                return self.answer_later(id, async move {
                    session.await_confirmation().await?;
                    let op =
                        Backend::chosen_grant(session.node(), Message::decode(request)?).await?;
                    Ok(Outcome::Proposal(
                        Proposal::of(Caller::Anonymous, [op]).encode(),
                    ))
                });
            }
            Some(Ask::Page(query)) => {
                return self.answer_later(id, async move { session.page(query.into()).await });
            }
            Some(Ask::Call(call)) => return self.start_call(id, call, since),
            _ => return self.answer(Answer::new(id, Err(UNKNOWN))),
        }
        self.wake.notify_one();
    }

    fn answer(&self, answer: Answer) {
        self.answer_showing(answer, self.node().history().head());
    }

    /// For what the node says only at the end of an entry.
    fn answer_applied(&self, answer: Answer) {
        self.answer_showing(answer, Revision(0));
    }

    fn answer_showing(&self, answer: Answer, revision: Revision) {
        self.feeder.borrow_mut().answer(answer, revision);
        self.wake.notify_one();
    }

    /// The same, once the link has room for it.
    async fn queue(&self, answer: Answer) {
        let room = self
            .queue_room
            .acquire_many(queued_bytes(&answer) as u32)
            .await;
        room.expect("it is never closed").forget();
        self.answer(answer);
    }

    fn answer_later(
        self: &Rc<Self>,
        id: u64,
        outcome: impl Future<Output = Result<Outcome, Status>> + 'static,
    ) {
        let session = Rc::clone(self);
        spawn_local(async move {
            let answer = Answer::new(id, outcome.await);
            match queued_bytes(&answer) {
                // Not behind those that wait for room.
                0 => session.answer(answer),
                _ => session.queue(answer).await,
            }
        });
    }

    /// On a new link, this node may lack what the edge's last source had applied.
    async fn await_confirmation(&self) -> Result<(), Status> {
        match self.is_confirmed.get() {
            true => Ok(()),
            false => self.node().confirm().await,
        }
    }

    fn propose(self: &Rc<Self>, gathering: Gathering) {
        let (overdue, timed_out) = oneshot::channel();
        let (node, session, parts) = (self.node(), Rc::clone(self), gathering.parts);
        let since = gathering.since.min(node.write_clock());
        let written = node.write_for_edge(gathering.proposal, since, overdue);
        spawn_local(async move {
            let applied = tokio::select! {
                applied = written => applied,
                Ok(()) = timed_out => Err(errors::TIMED_OUT),
            };
            let applied = match applied {
                Ok(applied) => applied,
                Err(status) => {
                    let fail = |id| session.answer(Answer::new(id, Err(status.clone())));
                    return parts.iter().for_each(|part| fail(part.id));
                }
            };
            let (mut ttls, mut left) = (applied.ttls.into_iter(), applied.replies.into_iter());
            for part in parts {
                let (mut replies, mut room) = (Vec::new(), LONGEST_ANSWER_BYTES);
                for reply in left.by_ref().take(part.commands) {
                    let finished = session.finish(reply, &mut room).await;
                    replies.push(finished.unwrap_or_else(|status| proto::Reply {
                        failure: Some(status.into()),
                        ..Default::default()
                    }));
                }
                let outcome = Outcome::Applied(proto::Applied {
                    ttls: ttls.by_ref().take(part.renewals).collect(),
                    replies,
                    revision: applied.revision.0,
                    lease_clock: micros(applied.lease_clock),
                });
                session.answer_applied(Answer::new(part.id, Ok(outcome)));
            }
        });
    }

    async fn finish(
        &self,
        reply: Result<Reply, Status>,
        room: &mut usize,
    ) -> Result<proto::Reply, Status> {
        let (reply, node) = (reply?, self.node());
        let (revision, has_failed_comparison) = (reply.revision.0, !reply.succeeded());
        let body = if reply.is_cheap() {
            reply.into_body(&**node.history())?
        } else {
            let (_turn, history) = (self.disk_reads.acquire().await, node.history().clone());
            let finished = spawn_blocking(move || reply.into_body(&*history)).await;
            finished.unwrap_or(Err(errors::TIMED_OUT))?
        };
        *room = (room.checked_sub(body.len())).ok_or(errors::APPLIED_BUT_TOO_LONG)?;
        if let cold @ [_, ..] = &body.cold()[..] {
            (node.load(cold.to_vec()).await).map_err(|_| errors::TIMED_OUT)?;
        }
        Ok(proto::Reply {
            failure: None,
            revision,
            body: body.into_bytes(),
            has_failed_comparison,
        })
    }

    async fn lease_terms(&self, leases: proto::Leases) -> Result<Outcome, Status> {
        self.await_confirmation().await?;
        let leases = Vec::from_iter(leases.ids.into_iter().map(LeaseId));
        let terms = Backend::lease_terms(self.node(), &leases)
            .await?
            .into_iter();
        let (ttls, deadlines) = terms
            .map(|it| it.map_or((0, 0), |it| (it.ttl, micros(it.deadline))))
            .unzip();
        Ok(Outcome::LeaseTerms(proto::LeaseTerms { ttls, deadlines }))
    }

    async fn page(&self, query: Query) -> Result<Outcome, Status> {
        self.await_confirmation().await?;
        let (history, after) = (self.node().history().clone(), query.after);
        let is_empty = query.after >= query.through;
        // Held until the link has room, so that few pages wait for it.
        let _turn = self.disk_reads.acquire().await;
        let page = match history.read_recent(&query) {
            Some(page) => page,
            None => {
                let long = Long {
                    changes: usize::MAX,
                    memory_bytes: LONGEST_ANSWER_BYTES,
                };
                let read = spawn_blocking(move || history.read_until(&query, long)).await;
                read.map_err(|_| errors::TIMED_OUT)??
            }
        };
        if page.through <= after && !is_empty {
            return Err(REVISION_TOO_LONG);
        }
        let out = changes::encode(&page.changes);
        drop(
            self.queue_room
                .acquire_many(out.len().min(QUEUED_BYTES) as u32)
                .await,
        );
        Ok(Outcome::Page(proto::Page {
            changes: out.into(),
            through: page.through.0,
        }))
    }

    fn start_call(self: &Rc<Self>, id: u64, call: proto::Call, since: Duration) {
        let method = Method::from_path(&call.method).filter(|it| it.kind() != MethodKind::Bidi);
        let age = self.node().write_clock().saturating_sub(since);
        let Some(method) = method.filter(|_| age < OLDEST_CALL) else {
            let status = method.map_or(UNKNOWN, |_| errors::REFUSED);
            return self.answer(Answer::new(id, Err(status)));
        };
        let (replies, chunks) = mpsc::channel(1);
        let candidacy = matches!(method, Method::Lock | Method::Campaign)
            .then(|| self.begin_candidacy(id, Revision(call.resumes)));
        let call = RelayedCall {
            candidacy,
            method,
            caller: call.caller.unwrap_or_default().into(),
            address: self.address,
            // A call may last, and must not keep the link's buffer.
            request: Bytes::copy_from_slice(&call.request),
            age,
            replies,
        };
        let window = Rc::new(Window {
            bytes: Cell::new(CALL_WINDOW),
            widened: Notify::new(),
        });
        let (session, own_window) = (Rc::clone(self), Rc::clone(&window));
        let task = spawn_local(async move {
            let outcome = session.run_call(id, call, chunks, &own_window).await;
            session.calls.borrow_mut().remove(&id);
            session.answer(Answer::new(id, outcome));
        });
        (self.calls.borrow_mut()).insert(id, (task.abort_handle(), window));
    }

    fn begin_candidacy(self: &Rc<Self>, id: u64, resumes: Revision) -> Box<Candidacy> {
        let ((joined, mut tokens), (abandon, abandoned)) =
            (mpsc::unbounded_channel::<Revision>(), oneshot::channel());
        self.candidates.borrow_mut().insert(id, abandon);
        let session = Rc::clone(self);
        spawn_local(async move {
            while let Some(token) = tokens.recv().await {
                session.answer(Answer::new(id, Ok(Outcome::Joined(token.0))));
            }
        });
        Box::new(Candidacy {
            resumes: Some(resumes).filter(|token| token.0 > 0),
            joined,
            abandoned,
        })
    }

    async fn run_call(
        &self,
        id: u64,
        call: RelayedCall,
        mut chunks: mpsc::Receiver<Result<Bytes, Status>>,
        window: &Window,
    ) -> Result<Outcome, Status> {
        (self.await_confirmation().await).map_err(|_| errors::REFUSED)?;
        self.source.front.relays.start(call);
        while let Some(mut chunk) = chunks.recv().await.transpose()? {
            while !chunk.is_empty() {
                let len = chunk.len().min(window.bytes.get()).min(PART_BYTES);
                if len == 0 {
                    window.widened.notified().await;
                    continue;
                }
                window.bytes.update(|bytes| bytes - len);
                self.queue(Answer::new(id, Ok(Outcome::Part(chunk.split_to(len)))))
                    .await;
            }
        }
        Ok(Outcome::Done(true))
    }

    pub(super) fn widen(&self, by: &proto::Window) {
        if let Some((_, window)) = self.calls.borrow().get(&by.call) {
            (window.bytes).update(|bytes| bytes.saturating_add(by.bytes as usize));
            window.widened.notify_one();
        }
    }

    pub(super) fn cancel(&self, id: u64) {
        if let Some(abandon) = self.candidates.borrow_mut().remove(&id) {
            _ = abandon.send(());
        }
        if let Some((task, _)) = self.calls.borrow_mut().remove(&id) {
            task.abort();
        }
    }
}
