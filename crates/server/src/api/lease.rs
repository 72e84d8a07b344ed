//! The Lease service.
//!
//! An acknowledgement is written only while it is fresh (see `tidewater_flow::freshness`). One that has been
//! held up, by an election or by a client that was not reading, is earned again first, unless no slack
//! would be enough.

use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes, BytesMut};
use prost::Message;
use tidewater_flow::{freshness::Fresh, memory::Use};
use tidewater_state::{Caller, GRANT_LAPSED, Op, Reply, State};
use tidewater_wire::{LeaseId, Revision, Status, errors, frame, pb};

use super::renewing::Renewing;
use crate::{
    call::{Answer, Call, Inbound, Outbound},
    front::connection::placement::Placement,
};

/// What a renewal in progress takes.
const PENDING_BYTES: usize = 320;
/// Renewals in progress on one connection. Past this, or its share of memory, each stream is read one renewal at a time.
const MAX_PENDING: usize = 16_384;
/// What a grant or an acknowledgement takes besides its header, at the most.
const ACKNOWLEDGEMENT_BYTES: usize = 22;
/// A renewal that comes later than this after the last answer was sent by a timer.
pub(super) const PERIODIC_AFTER: Duration = Duration::from_millis(100);

/// Returns when the answer is fresh and `outbound` is clear, so send it without waiting.
pub(super) async fn grant(
    call: &Call,
    request: pb::LeaseGrantRequest,
    outbound: &Outbound,
) -> Result<Answer, Status> {
    let Fresh {
        value: reply,
        mut window,
    } = commit_grant(call, request).await?;
    let header = call.header(reply.revision);
    let granted: pb::LeaseGrantResponse = call.body(reply).await?.decode()?;
    note_holder(call, LeaseId(granted.id), granted.ttl);
    while !outbound.is_clear(ACKNOWLEDGEMENT_BYTES) || !call.shard().rounds.is_fresh(window) {
        if outbound.is_clear(ACKNOWLEDGEMENT_BYTES) && !window.may_repeat() {
            return Err(errors::TIMED_OUT);
        }
        Box::pin(outbound.clear(ACKNOWLEDGEMENT_BYTES)).await;
        let renewed = call.shard().rounds.renew(LeaseId(granted.id)).await;
        window = renewed
            .ok()
            .filter(|ttl| ttl.value > 0)
            .ok_or(errors::TIMED_OUT)?
            .window;
    }
    Ok(pb::LeaseGrantResponse { header, ..granted }.into())
}

/// A grant of an id that the client chose must not land after the client has given up, asked
/// elsewhere, and seen that lease end.
async fn commit_grant(call: &Call, request: pb::LeaseGrantRequest) -> Result<Fresh<Reply>, Status> {
    if request.id == 0 {
        return call.write(Op::LeaseGrant(request)).await;
    }
    loop {
        let grant = call.backend().chosen_grant(request).await?;
        match call.write(grant).await {
            Err(status) if status.is(&GRANT_LAPSED) && !call.is_overdue() => {}
            outcome => return outcome,
        }
    }
}

pub(super) async fn revoke(call: &Call, request: pb::LeaseRevokeRequest) -> Result<Answer, Status> {
    call.commit(Op::LeaseRevoke(request)).await
}

pub(super) async fn time_to_live(
    call: &Call,
    request: pb::LeaseTimeToLiveRequest,
) -> Result<Answer, Status> {
    let read = move |state: &State, caller: &Caller| state.time_to_live(caller, &request);
    let reply = match request.keys {
        true => Box::pin(call.read_slowly(false, read)).await,
        false => call.read(false, read).await,
    };
    call.answer(reply?).await
}

pub(super) async fn list(call: &Call, _: pb::LeaseLeasesRequest) -> Result<Answer, Status> {
    let reply = Box::pin(call.read_slowly(false, State::list_leases));
    call.answer(reply.await?).await
}

/// Answers each renewal in order, and goes on answering after the client stops sending.
pub(super) async fn keep_alive(
    call: &Call,
    mut inbound: Inbound,
    outbound: &Outbound,
) -> Result<(), Status> {
    call.identify()?;
    let mut pending = Renewing::new(call);
    let mut placement = Placement::new(&call.connection);
    let (mut reading, mut is_repeat) = (true, false);
    let memory = &call.connection.memory;
    let mut held = memory.hold(Use::Renewals, 0);
    let mut answered_at = Instant::now();
    let mut read_at = answered_at;
    while reading || pending.len() > 0 {
        let waiting = pending.len() > 0;
        held.resize(pending.len() * PENDING_BYTES);
        let full = waiting
            && (call.connection.renewals.get() >= MAX_PENDING
                || !memory.has_room(Use::Renewals, 0));
        let first_answer = async {
            outbound.clear(ACKNOWLEDGEMENT_BYTES).await;
            pending.advance().await;
        };
        // Reading comes last, so that a flood of renewals cannot keep their answers waiting.
        tokio::select! {
            biased;
            () = first_answer, if waiting => {
                let (mut answers, mut answered) = (BytesMut::new(), None);
                let mut room = outbound.clear_for(ACKNOWLEDGEMENT_BYTES);
                while let Some(outcome) = pending.first_answer() {
                    let (ttl, revision) = outcome?;
                    if room == 0 || !call.shard().rounds.is_fresh(ttl.window) {
                        if std::mem::replace(&mut is_repeat, true) && !ttl.window.may_repeat() {
                            outbound.send_framed(answers, Bytes::new());
                            return Err(errors::TIMED_OUT);
                        }
                        // Those behind it would go stale as they waited, and each need a round more.
                        pending.start_over();
                        break;
                    }
                    let lease = pending.pop();
                    is_repeat = false;
                    acknowledge(call, lease, ttl.value, revision, &mut answers);
                    answered = Some(lease);
                    placement.note_answer(ttl.value);
                    room -= 1;
                    if room == 0 {
                        break;
                    }
                }
                call.connection.release_events();
                outbound.send_framed(answers, Bytes::new());
                answered_at = Instant::now();
                // A client that repeats a renewal while it waits would never have none pending.
                if let Some(lease) = answered && reading && pending.are_all(lease) {
                    placement.decide()?;
                }
            }
            message = inbound.next(), if reading && !full => match message? {
                Some(message) => {
                    let request = pb::LeaseKeepAliveRequest::decode(message)?;
                    if !waiting && answered_at.elapsed() < PERIODIC_AFTER {
                        call.shard().rounds.hurry_renewals();
                    }
                    let previous = std::mem::replace(&mut read_at, Instant::now());
                    call.connection.expect_next_renewal(read_at, read_at - previous);
                    call.connection.usage.count(|it| it.calls += 1);
                    placement.note_renewal();
                    pending.push(LeaseId(request.id));
                }
                None => reading = false,
            },
        }
    }
    Ok(())
}

/// Notes a grant or a renewal, unless it found the lease gone.
pub(super) fn note_holder(call: &Call, lease: LeaseId, ttl: i64) {
    if ttl > 0 {
        call.connection.usage.note_lease(lease, ttl);
        call.shard().load().note_holder(ttl);
    }
}

fn acknowledge(call: &Call, lease: LeaseId, ttl: i64, revision: Revision, out: &mut BytesMut) {
    note_holder(call, lease, ttl);
    let response = pb::LeaseKeepAliveResponse {
        header: call.header(revision),
        id: lease.0,
        ttl,
    };
    let len = response.encoded_len();
    out.reserve(frame::PREFIX_LEN + len);
    out.put_slice(&frame::prefix(len));
    response.encode_raw(out);
}
