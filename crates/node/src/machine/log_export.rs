//! Exports committed log entries for a continuous backup, and replays them on a backup's state.
//!
//! An exported entry holds only what changes the state. As in a snapshot, the secret that signs
//! login tokens is left out, so the holder of a backup cannot log in to the running cluster.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tidewater_consensus::{Committed, Content, Membership, TermNonces};
use tidewater_state::{AuthOp, Op, Proposal, State};
use tidewater_wire::{
    Code, LogIndex, NodeId, Status, Term,
    operatorpb::{LogEntry, LogPosition, LogStep, ReadLogResponse},
};

use super::{Image, Store, commit::log};

/// The caller's position is not in this node's log, and never will be.
pub const LOG_DISCONTINUED: Status = Status::constant(
    Code::OutOfRange,
    "tidewater: this node's log does not continue from that position",
);
/// This node has yet to apply or write the entries.
pub const LOG_BEHIND: Status = Status::constant(
    Code::Unavailable,
    "tidewater: this node's log has not reached that position",
);

/// The entry at which an export ends.
#[derive(Clone)]
pub struct ExportEnd {
    term_nonces: TermNonces,
    position: LogPosition,
    state_hash: u64,
}

impl Store {
    /// The last applied entry.
    pub fn export_end(&self) -> ExportEnd {
        let Image { point, mut state } = self.capture();
        state.forget_token_secret();
        ExportEnd {
            position: LogPosition {
                cluster: self.cluster.0,
                lineage: point.membership.lineage,
                term: point.position.term.0,
                index: point.position.index.0,
                term_nonce: point.term_nonces.nonce(point.position.term),
            },
            term_nonces: point.term_nonces,
            state_hash: state.hash(),
        }
    }

    /// Keeps the entries that `archive` lacks, up to a limit. `after` must be in this node's log.
    pub fn hold_log_for(&self, archive: u64, after: LogPosition) {
        (self.log_holds).hold_for_archive(archive, LogIndex(after.index));
    }

    /// About `max_bytes` of the entries from `after` to `end`, or none without `after`. The caller
    /// fills in the reply's times. `end` must be current: an `after` beyond it is of another history.
    pub fn export_log(
        &self,
        after: Option<LogPosition>,
        end: &ExportEnd,
        max_bytes: usize,
    ) -> Result<ReadLogResponse, Status> {
        let mut last = after.unwrap_or(end.position);
        // The lineage is not known before the first entry is applied.
        if end.position.index == 0 {
            return Err(LOG_BEHIND);
        }
        if (last.cluster, last.lineage) != (end.position.cluster, end.position.lineage)
            || last.term_nonce != end.term_nonces.nonce(Term(last.term))
            || last.index > end.position.index
        {
            return Err(LOG_DISCONTINUED);
        }
        let mut entries = Vec::new();
        if last != end.position {
            let holds = |at: LogPosition| self.log.term(LogIndex(at.index)) == Some(Term(at.term));
            // Apply can run ahead of the disk, which may then still hold a deposed leader's entries.
            // Two logs agree up to any entry whose term they share.
            if !holds(end.position) {
                return Err(LOG_BEHIND);
            }
            if !holds(last) {
                return Err(LOG_DISCONTINUED);
            }
            let (from, through) = (LogIndex(last.index).next(), LogIndex(end.position.index));
            let read = log::read(&self.log, from, through, max_bytes).map_err(unreadable)?;
            // The log may have been trimmed since the check above.
            if read.first().is_none_or(|entry| entry.index != from) {
                return Err(LOG_DISCONTINUED);
            }
            for entry in read {
                (last.term, last.index) = (entry.term.0, entry.index.0);
                entries.push(export(Committed::decode(&entry).map_err(unreadable)?)?);
            }
            last.term_nonce = end.term_nonces.nonce(Term(last.term));
        }
        let (taken_over_from, earlier_predecessors) = match after {
            None => self.taken_over_from().map_err(unreadable)?,
            Some(_) => Default::default(),
        };
        Ok(ReadLogResponse {
            last: Some(last),
            entries,
            state_hash: (last == end.position).then_some(end.state_hash),
            taken_over_from,
            earlier_predecessors,
            ..ReadLogResponse::default()
        })
    }
}

/// An entry's grace, in the place of its first proposal. An uploader of 0.5.0 keeps those bytes, and
/// would drop a new field of the entry. No proposal has this field.
#[derive(Message)]
struct GraceStep {
    #[prost(uint64, tag = "1000")]
    millis: u64,
}

fn export(entry: Committed) -> Result<LogEntry, Status> {
    let mut steps = Vec::new();
    for batch in entry.batches {
        match batch.content {
            Content::Payload(payload) => steps.push(LogStep {
                proposal: without_secrets(payload)?,
                membership: None,
            }),
            Content::Membership(membership) => steps.push(LogStep {
                proposal: Bytes::new(),
                membership: Some(membership.encode().into()),
            }),
            Content::Refused(_) => {}
        }
    }
    if let millis @ 1.. = entry.grace.as_millis() as u64 {
        let step = LogStep {
            proposal: GraceStep { millis }.encode_to_vec().into(),
            membership: None,
        };
        steps.insert(0, step);
    }
    Ok(LogEntry {
        term: entry.position.term.0,
        advance_ms: entry.advance.as_millis() as u64,
        date_seconds: entry.date.map(|date| date.as_secs()),
        date_has_stepped: entry.date_has_stepped,
        sole_clock: entry.sole_clock,
        date_is_disputed: entry.date_is_disputed,
        founded_micros: entry.seed.map(|seed| seed.time.as_micros() as u64),
        steps,
    })
}

fn without_secrets(payload: Bytes) -> Result<Bytes, Status> {
    let mut proposal = Proposal::decode(payload.clone()).map_err(unreadable)?;
    let mut had_secret = false;
    for command in &mut proposal.commands {
        if let Op::Auth(change) = &mut command.op
            && let Some(AuthOp::Enable(secret) | AuthOp::RotateSecret(secret)) = &mut change.op
        {
            *secret = Bytes::new();
            had_secret = true;
        }
    }
    Ok(if had_secret {
        proposal.encode()
    } else {
        payload
    })
}

/// Does to `state` what [`Applier`](super::Applier) did with the entry, and keeps no history.
pub fn replay_exported(state: &mut State, lineage: u64, entry: LogEntry) -> Result<(), Status> {
    if let Some(time) = entry.founded_micros.map(Duration::from_micros) {
        state.begin_lineage(lineage, &[]);
        state.date_restore(time);
        state.skip_towards(time);
    }
    let first = entry.steps.first().map(|step| step.proposal.clone());
    let grace = GraceStep::decode(first.unwrap_or_default()).map_err(unreadable)?;
    state.pass_time(
        Duration::from_millis(entry.advance_ms),
        Duration::from_millis(grace.millis),
    );
    state.set_date(entry.date_seconds.map(Duration::from_secs));
    let mut changes = Vec::new();
    for step in entry.steps.into_iter().skip((grace.millis > 0).into()) {
        if let Some(membership) = step.membership {
            let membership = Membership::decode(&membership).map_err(unreadable)?;
            let published = Vec::from_iter(state.members().iter().map(|member| NodeId(member.id)));
            for id in published
                .into_iter()
                .filter(|id| !membership.has_member(*id))
            {
                state.remove_member(id);
            }
            continue;
        }
        let proposal = Proposal::decode(step.proposal).map_err(unreadable)?;
        let terms = proposal.terms();
        for lease in proposal.renewals {
            state.renew(lease, terms);
        }
        for command in proposal.commands {
            // The cluster refused the same commands.
            let _ = state.apply(command, terms, false, &mut changes);
            changes.clear();
        }
    }
    while state.expire_some(&mut changes, &mut None) > 0 {
        changes.clear();
    }
    Ok(())
}

fn unreadable(error: impl std::fmt::Display) -> Status {
    Status::new(
        Code::Internal,
        format!("tidewater: cannot read a log entry: {error}"),
    )
}
