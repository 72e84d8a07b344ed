//! Which calls are recorded as they end, and as what.

mod requests;
mod writes;

use std::{cell::Cell, sync::Arc};

use bytes::Bytes;
use prost::Message;
use tidewater_state::Caller;
use tidewater_wire::{KeyRange, Method, Status, errors, pb};

pub(crate) use self::writes::AuditedWrite;
use super::Call;
use crate::{
    audit::{Event, Kind, Outcome},
    front::connection::Connection,
};

/// What a call's record will need.
#[derive(Default)]
pub(crate) struct Trail {
    /// It is decoded again only if there is a record to make.
    request: Cell<Option<Bytes>>,
    has_begun: Cell<bool>,
    has_ended: Cell<bool>,
}

impl Trail {
    pub fn note_request(&self, request: &Bytes) {
        self.request.set(Some(request.clone()));
    }

    /// The caller has the right, and from here on the call may have its effect.
    pub fn note_begun(&self) {
        self.has_begun.set(true);
    }
}

/// Call it as soon as the outcome is known, which may be long before the client takes the reply.
/// Only the first time counts.
#[inline]
pub(crate) fn end_call(call: &Call, error: Option<&Status>) {
    let request = call.trail.request.take();
    let is_routine = error.is_none() && requests::kind_of(call.method).is_none();
    if !call.trail.has_ended.replace(true) && !is_routine {
        record_call(call, request, error.unwrap_or(&Status::OK));
    }
}

fn record_call(call: &Call, request: Option<Bytes>, status: &Status) {
    let has_begun = call.trail.has_begun.get();
    let outcome = Outcome::of(status, has_begun);
    let kind = match (requests::kind_of(call.method), outcome) {
        (_, Outcome::Denied(_)) => Kind::Denials,
        (None, _) => return,
        (Some(kind), _) if has_begun => kind,
        // It only listed them.
        _ if call.method == Method::Alarm => return,
        (Some(kind), Outcome::Ok) => kind,
        // The node turned it away unread.
        _ if request.is_none() => return,
        // Anyone can send a call that fails before their rights are looked at.
        _ => Kind::Denials,
    };
    let event = event(call, kind, request.as_ref());
    call.server().audit.record(&event, outcome, |line| {
        if let Some(request) = request {
            // One that cannot be decoded has failed for that reason, and has no details.
            let _ = requests::describe(call, request, line);
        }
    });
}

/// A backup may take minutes, and has given data away even if its node dies meanwhile.
pub(crate) fn note_backup_start(call: &Call) {
    call.trail.note_begun();
    let event = event(call, Kind::Backups, None);
    call.server().audit.record(&event, Outcome::Started, |_| {});
}

/// A watch that is refused or withdrawn does not end its call with that status.
pub(crate) fn note_denied_watch(
    connection: &Connection,
    caller: Option<&Caller>,
    range: &KeyRange,
    status: &Status,
) {
    let outcome = Outcome::of(status, false);
    if !outcome.is_denial() {
        return;
    }
    // A user who may make no such call has just been identified. Anyone else is a stranger.
    let confined =
        || (connection.credentials.latest_user()).filter(|_| status.is(&errors::PERMISSION_DENIED));
    let event = Event {
        kind: Kind::Denials,
        user: caller.map_or_else(confined, name_of),
        address: connection.credentials.address,
        call: Method::Watch.name(),
    };
    let (key, range_end) = range.clone().into_wire();
    connection
        .shard
        .server
        .audit
        .record(&event, outcome, |line| {
            line.range(&key, &range_end);
        });
}

fn event(call: &Call, kind: Kind, request: Option<&Bytes>) -> Event {
    Event {
        kind,
        user: user_of(call, request),
        address: call.connection.credentials.address,
        call: call.method.name(),
    }
}

fn user_of(call: &Call, request: Option<&Bytes>) -> Option<Arc<str>> {
    if call.method != Method::Authenticate {
        let caller = call.identify().ok()?;
        // A call that was allowed may itself have ended its token.
        let is_valid = call.trail.has_begun.get()
            || call.backend().auth().require_valid_token(&caller).is_ok();
        return name_of(&caller).filter(|_| is_valid);
    }
    let name = pb::AuthenticateRequest::decode(request?.clone()).ok()?.name;
    // A name that is no user's may be a password in the wrong field.
    call.backend().auth().has_user(&name).then(|| name.into())
}

fn name_of(caller: &Caller) -> Option<Arc<str>> {
    match caller {
        Caller::Token { user, .. } | Caller::Certificate { user } => Some(Arc::clone(user)),
        Caller::Anonymous | Caller::Server => None,
    }
}
