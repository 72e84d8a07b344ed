//! One call, as a handler sees it, whether it came by gRPC or through the JSON gateway.

pub(crate) mod audit_trail;
mod full;
mod inbound;
mod long_work;
mod metadata;
mod outbound;
mod outcome;
mod pacing;
mod running;
mod unencoded;
mod unshared;

use std::{
    cell::{Cell, OnceCell},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use http::{HeaderMap, header::AUTHORIZATION};
use tidewater_flow::{credit, freshness::Fresh};
use tidewater_state::{Auth, Body, Caller, Command, Op, Reply, State};
use tidewater_wire::{Code, Method, MethodKind, Revision, Status, errors, pb};
use tokio::time::Instant;

pub(crate) use full::FullCall;
pub(crate) use inbound::{Inbound, Received};
pub(crate) use metadata::MetadataNames;
pub(crate) use outbound::{Answer, Outbound, finish};
pub(crate) use running::Running;
pub(crate) use unencoded::{InHand, Piped, Unencoded};

use self::audit_trail::{AuditedWrite, Trail};
use crate::{
    auth::{Shown, backup_role, cluster_time},
    backend::{Backend, Candidacy, Read},
    front::{
        client_profile::ClientProfile,
        connection::{Connection, request_body::SHORT_REQUEST},
        shard::Shard,
    },
    server::Server,
};

pub(crate) const OVERDUE: Status =
    Status::constant(Code::DeadlineExceeded, "context deadline exceeded");

pub(crate) struct Call {
    pub connection: Rc<Connection>,
    pub method: Method,
    /// The `token` or `authorization` metadata, as it was sent.
    pub token: Option<Bytes>,
    on_gateway: bool,
    /// The client would rather fail than wait for an election.
    pub require_leader: bool,
    /// When the client stops waiting. One that is paused or cut off cannot say so itself.
    pub deadline: Option<Instant>,
    /// By [`Backend::write_clock`].
    came_at: Duration,
    pub client: ClientProfile,
    /// A Watch call whose events may wait for a renewal's answer.
    pub is_patient: bool,
    /// Found once, so that a long call outlives its token's few minutes.
    caller: OnceCell<Caller>,
    has_proposed: Cell<bool>,
    unshared: Cell<Option<Box<unshared::Unshared>>>,
    /// Only a Lock or Campaign call from an edge has one.
    pub candidacy: Cell<Option<Box<Candidacy>>>,
    pub trail: Trail,
}

impl Call {
    pub fn new(
        connection: Rc<Connection>,
        method: Method,
        headers: &HeaderMap,
        names: &MetadataNames,
    ) -> Result<Self, Status> {
        connection.shard.server.generation.check_request(headers)?;
        let profile = || match names.are_gateways {
            true => ClientProfile::WEB,
            false => ClientProfile::of(headers),
        };
        // A proxy's connection carries many clients, and only streams are treated by their own.
        let client = match (*connection.client.get_or_init(profile), method.kind()) {
            (first, MethodKind::Unary) => first,
            _ => profile(),
        };
        let deadline = metadata::timeout(headers)?.map(|timeout| Instant::now() + timeout);
        let token = headers
            .get(&names.token)
            .or_else(|| headers.get(AUTHORIZATION));
        let require_leader = headers.get(&names.require_leader);
        connection.open_calls.update(|calls| calls + 1);
        connection.usage.count(|it| it.calls += 1);
        Ok(Self {
            came_at: connection.arrival.date(),
            connection,
            method,
            token: token.map(|value| Bytes::copy_from_slice(value.as_bytes())),
            on_gateway: names.are_gateways,
            require_leader: require_leader.is_some_and(|value| value == "true"),
            deadline,
            client,
            is_patient: method == Method::Watch && metadata::is_patient(headers),
            caller: OnceCell::new(),
            has_proposed: Cell::new(false),
            unshared: Cell::new(None),
            candidacy: Cell::new(None),
            trail: Trail::default(),
        })
    }

    /// A renewal must never be an upload: its stream is not read while it is full, and would keep the grant.
    pub fn max_message_bytes(&self) -> usize {
        match self.method {
            Method::LeaseKeepAlive => SHORT_REQUEST / 2,
            Method::Push => tidewater_wire::pushes::MOST_REQUEST_BYTES,
            _ => self.server().config.limits.max_message_bytes(),
        }
    }

    /// A stream whose client has just logged in for it, and so has been served by some node.
    pub fn follows_login(&self) -> bool {
        self.client.logs_in_for_streams
            && matches!(self.method, Method::LeaseKeepAlive | Method::Watch)
            && self.token.as_ref().is_some_and(|token| !token.is_empty())
    }

    pub fn is_overdue(&self) -> bool {
        self.deadline.is_some_and(|at| at <= Instant::now())
    }

    /// Refuses a write whose client has probably given up, and may have written again elsewhere.
    /// Otherwise returns the time of the check, by [`Backend::write_clock`].
    pub fn require_timely(&self) -> Result<Duration, Status> {
        let now = self.backend().write_clock();
        match self.shard().pauses.may_have_delayed(self.came_at, now) {
            true => Err(errors::REFUSED),
            false if self.is_overdue() => Err(OVERDUE),
            false => Ok(now),
        }
    }

    pub fn shard(&self) -> &Rc<Shard> {
        &self.connection.shard
    }

    pub fn server(&self) -> &Arc<Server> {
        &self.shard().server
    }

    pub fn backend(&self) -> &dyn Backend {
        self.shard().backend()
    }

    pub fn header(&self, revision: Revision) -> Option<pb::ResponseHeader> {
        Some(self.shard().header(revision))
    }

    /// Who is calling. What they may do is for the state to say. It may take the state's lock.
    pub fn caller(&self) -> Result<Caller, Status> {
        let Some(known) = self.caller.get() else {
            return self.caller_anew();
        };
        (self.connection.credentials).require_protection(&self.backend().auth())?;
        Ok(known.clone())
    }

    /// As [`Call::caller`], but the token must still be good, and this counts as a use of it. For
    /// each request of a stream that asks for something new.
    pub fn caller_anew(&self) -> Result<Caller, Status> {
        let auth = self.backend().auth();
        let found = self.identify_by(&auth)?;
        self.connection.usage.note_caller(&found);
        backup_role::confine(&auth, &found, self.method)?;
        self.caller.get_or_init(|| found.clone());
        Ok(found)
    }

    /// Returns once this node knows every right that was granted or withdrawn before now.
    pub async fn confirm_rules(&self) -> Result<(), Status> {
        if self.backend().auth().enabled() {
            Box::pin(self.shard().confirm()).await?;
        }
        Ok(())
    }

    /// As [`Call::caller`], even if they may make no such call.
    pub fn identify(&self) -> Result<Caller, Status> {
        match self.caller.get() {
            Some(known) => Ok(known.clone()),
            None => self.identify_by(&self.backend().auth()),
        }
    }

    fn identify_by(&self, auth: &Auth) -> Result<Caller, Status> {
        let shown = Shown {
            token: self.token.as_ref(),
            on_gateway: self.on_gateway,
        };
        let found = self
            .connection
            .credentials
            .identify(shown, auth, || cluster_time(self.backend()))?;
        if let Some(claims) = self.connection.credentials.take_token_to_report() {
            self.server().token_uses.report(claims);
        }
        Ok(found)
    }

    /// A token may come from a node that is further on, or have ended while this one was paused.
    /// Catches up before such a one is judged.
    pub async fn catch_up_with_token(&self) -> Result<(), Status> {
        let may_have_ended = self.token.is_some() && self.backend().excess_staleness().is_some();
        if may_have_ended || !self.knows_token() {
            Box::pin(self.shard().confirm()).await?;
        }
        Ok(())
    }

    /// Whether the call has no token, or one that this node can accept as it stands.
    fn knows_token(&self) -> bool {
        let (credentials, backend) = (&self.connection.credentials, self.backend());
        (self.token.as_ref()).is_none_or(|token| {
            credentials.recognises(token, &backend.auth(), || cluster_time(self.backend()))
        })
    }

    pub async fn require_root(&self, serializable: bool) -> Result<(), Status> {
        self.read(serializable, |state, caller| {
            state.auth().require_root(caller)
        })
        .await?;
        self.trail.note_begun();
        Ok(())
    }

    pub fn current_header(&self) -> Option<pb::ResponseHeader> {
        self.header(self.backend().revision())
    }

    /// Runs `read` on this node's state. Unless it is `serializable` and authentication is off, the
    /// state first catches up with everything that was committed before the call.
    pub async fn read<T>(
        &self,
        serializable: bool,
        read: impl FnOnce(&State, &Caller) -> Result<T, Status>,
    ) -> Result<T, Status> {
        self.catch_up(serializable).await?;
        self.read_now(read).await
    }

    /// The answer to a `read` that this backend's state cannot give.
    pub async fn read_elsewhere(&self, read: Read<'_>) -> Result<Option<(Revision, Body)>, Status> {
        let pending = self.backend().read_elsewhere(read, &|| self.caller());
        match pending {
            Some(found) => found.await,
            None => Ok(None),
        }
    }

    async fn catch_up(&self, serializable: bool) -> Result<(), Status> {
        match serializable {
            true => self.confirm_rules().await,
            false => self.shard().confirm().await,
        }
    }

    async fn read_now<T>(
        &self,
        read: impl FnOnce(&State, &Caller) -> Result<T, Status>,
    ) -> Result<T, Status> {
        let caller = self.caller()?;
        self.backend().read(|state| read(state, &caller)).await
    }

    /// As [`Call::read`], on a worker and a snapshot, so that neither the shard nor apply waits.
    pub async fn read_slowly<T: Send + 'static>(
        &self,
        serializable: bool,
        read: impl FnOnce(&State, &Caller) -> Result<T, Status> + Send + 'static,
    ) -> Result<T, Status> {
        let (found, turn) = self.read_on_worker(serializable, read).await?;
        turn.finish();
        Ok(found)
    }

    /// The most keys that the comparisons of `txn` over ranges look at.
    pub fn keys_compared(&self, txn: &pb::TxnRequest) -> usize {
        // Few transactions have any, and the rest do not wait for the state's lock.
        let ranges = tidewater_state::compared_ranges(txn);
        if ranges.is_empty() {
            return 0;
        }
        let state = self.backend().state();
        let keys: usize = ranges.iter().map(|range| state.count(range)).sum();
        // Apply stops there. Counting on would make one request weigh more than any can.
        keys.min(state.max_reach())
    }

    /// What `op` takes of the node's write credit.
    pub fn weigh(&self, op: &Op) -> u64 {
        let compared = match op {
            Op::Push(push) => self.backend().state().count(&push.range()),
            _ => op.txn().map_or(0, |txn| self.keys_compared(txn)),
        };
        let kept = op.kept_bytes(|| self.backend().state());
        credit::weight(
            op.encoded_len() + kept.min(credit::MOST_KEPT_BYTES),
            compared,
        )
    }

    /// Returns the caller once `op` may be proposed: it is valid, allowed, and has had its turn.
    pub async fn admit_write(&self, op: &Op) -> Result<Caller, Status> {
        self.connection.usage.count(|it| it.writes += 1);
        tidewater_state::validate(op, &self.server().config.limits.requests)?;
        // Apply checks again. This keeps what it would deny out of the log and off the network.
        let caller = match self.authorize(op) {
            Ok(caller) => caller,
            // This node may not yet know of a right that has been granted.
            Err(_) => {
                self.confirm_rules().await?;
                self.authorize(op)?
            }
        };
        // A stock client repeats this refusal 100 times, and each try would be synced on every node.
        if self.is_known_to_refuse(op) {
            // This node may not yet know that the mode is over.
            Box::pin(self.shard().confirm()).await?;
            if self.is_known_to_refuse(op) {
                return Err(errors::READ_ONLY);
            }
        }
        if let Some(turn) = self.pace(&caller, op)? {
            turn.await;
        }
        Ok(caller)
    }

    /// Whether read-only mode refuses `op`. No write waits for the state's lock to learn that.
    fn is_known_to_refuse(&self, op: &Op) -> bool {
        !op.suits_read_only() && (self.backend().try_state()).is_some_and(|it| it.is_read_only())
    }

    /// Checks, commits and applies `op` on the caller's behalf.
    pub async fn write(&self, op: Op) -> Result<Fresh<Reply>, Status> {
        let caller = self.admit_write(&op).await?;
        if self.backend().is_loading() {
            // Here a value that is still on disk delays this call. In apply it delays all.
            Box::pin(self.backend().prefetch(|state| state.cold_for([&op]))).await?;
        }
        if self.connection.is_outrun.get() {
            Box::pin(self.wait_for_own_watches()).await;
        }
        let weight = self.weigh(&op);
        let since = self.require_timely()?;
        self.trail.note_begun();
        let audited = AuditedWrite::begin(self, &caller, &op);
        let (rounds, flow) = (&self.shard().rounds, &self.connection.writes);
        let command = Command { caller, op };
        let written = rounds.write(flow, command, weight, since, None);
        let reply = self.proposing(written).await;
        AuditedWrite::end(audited, &reply);
        reply.inspect_err(|status| self.note_refusal(status))
    }

    /// Slows a client that writes faster than it reads the events.
    async fn wait_for_own_watches(&self) {
        let tuning = credit::Tuning::DEFAULT;
        let until = Instant::now() + tuning.longest_pause;
        while self.connection.is_outrun.get() && Instant::now() < until {
            tokio::time::sleep(tuning.part_time()).await;
        }
    }

    fn authorize(&self, op: &Op) -> Result<Caller, Status> {
        let (backend, caller) = (self.backend(), self.caller()?);
        // A backend without leases leaves that to apply.
        let may_renew = |lease| {
            (backend.full_node()).map_or(Ok(()), |node| node.state().may_renew(&caller, lease))
        };
        (backend.auth()).authorize(&caller, op, &may_renew)?;
        Ok(caller)
    }

    /// Does what work a reply has left, on a worker if that may take long.
    pub async fn body(&self, reply: Reply) -> Result<Body, Status> {
        let body = if reply.is_cheap() {
            reply.into_body(&**self.backend().history())?
        } else {
            // Its snapshot has been taken, so it does not stand in line with those that have none.
            Box::pin(async {
                let _turn = self.connection.heavy_reads.acquire().await;
                self.finish_on_worker(reply).await
            })
            .await?
        };
        self.loaded(body).await
    }

    pub async fn loaded(&self, body: Body) -> Result<Body, Status> {
        let cold = body.cold();
        if !cold.is_empty() {
            self.backend().load(cold).await?;
        }
        Ok(body)
    }

    /// The reply under this node's header.
    pub async fn answer(&self, reply: Reply) -> Result<Answer, Status> {
        let header = self.shard().header(reply.revision);
        Ok(Answer::with_header(header, self.body(reply).await?))
    }

    /// Commits `op` and answers with its reply, which is all that most writes do.
    pub async fn commit(&self, op: Op) -> Result<Answer, Status> {
        self.answer(self.write(op).await?.value).await
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.connection.open_calls.update(|calls| calls - 1);
    }
}
