//! The Attach call: an instance's join, renewals and views on one stream. `attach.proto` has the rules.
//!
//! Renewals and the other requests are two lines that are served side by side, so that a session is
//! renewed while its views wait for admission.

mod join;
mod opening;

use std::{collections::VecDeque, pin::pin, rc::Rc, time::Instant};

use futures_util::{
    FutureExt, TryFutureExt,
    future::{LocalBoxFuture, OptionFuture},
};
use prost::Message;
use tidewater_flow::memory::{Held, Use};
use tidewater_wire::{
    Code, LeaseId, Status,
    attach::{AttachRequest, AttachResponse, MAX_UNANSWERED},
    errors,
};

use super::renewing::Renewing;
use crate::{
    call::{Call, Inbound, Outbound},
    front::connection::{
        placement::{MOVED, Placement},
        request_body::SHORT_REQUEST,
    },
    watches::views::Viewer,
};

const NO_ID: Status = Status::constant(Code::InvalidArgument, "tidewater: the request has no id");
const BOTH: Status = Status::constant(
    Code::InvalidArgument,
    "tidewater: a request may renew a lease or open views, but not both",
);

struct Stream<'a> {
    call: &'a Call,
    viewer: &'a Viewer,
    placement: Placement<'a>,
    renewing: Renewing<'a>,
    /// The ids of those.
    renewals: VecDeque<u64>,
    renewal_read_at: Instant,
    openings: VecDeque<LocalBoxFuture<'a, Result<(), Status>>>,
}

struct Closing(Rc<Viewer>);

impl Drop for Closing {
    fn drop(&mut self) {
        self.0.close();
    }
}

pub(super) async fn attach(
    call: &Call,
    mut inbound: Inbound,
    outbound: &Rc<Outbound>,
) -> Result<(), Status> {
    let viewer = Closing(Viewer::open(&call.connection, outbound, call.caller()?));
    let mut stream = Stream {
        call,
        viewer: &viewer.0,
        placement: Placement::new(&call.connection),
        renewing: Renewing::new(call),
        renewals: VecDeque::new(),
        renewal_read_at: Instant::now(),
        openings: VecDeque::new(),
    };
    let mut moved = pin!(call.connection.departure.moved.notified());
    let mut delivering = pin!(viewer.0.deliver());
    let mut reading = true;
    loop {
        let is_renewing = !stream.renewals.is_empty();
        let may_read = reading && stream.renewals.len() + stream.openings.len() < MAX_UNANSWERED;
        // A client that reads nothing has nothing renewed.
        let renewed = async {
            outbound.own_room().await;
            stream.renewing.advance().await;
        };
        // Reading comes last, so that a flood of requests cannot keep their answers waiting.
        tokio::select! {
            biased;
            () = &mut moved => return Err(MOVED),
            () = renewed, if is_renewing => stream.answer_renewal()?,
            Some(opened) = OptionFuture::from(stream.openings.front_mut()) => {
                stream.openings.pop_front();
                opened?;
            }
            never = &mut delivering => match never {},
            message = inbound.next(), if may_read => match message? {
                Some(message) => stream.take(message)?,
                // Half-closing leaves the views running.
                None => reading = false,
            },
        }
    }
}

impl Stream<'_> {
    fn take(&mut self, message: bytes::Bytes) -> Result<(), Status> {
        let (call, viewer, connection) = (self.call, self.viewer, &self.call.connection);
        let held = self.make_room(&message)?;
        let AttachRequest { id, open, lease } = AttachRequest::decode(message.clone())?;
        connection.usage.count(|it| it.calls += 1);
        if id == 0 {
            return Err(NO_ID);
        }
        if lease == 0 {
            let opening = opening::open(call, viewer, id, open.unwrap_or_default(), held);
            let opening = opening.inspect_err(move |_| call.trail.note_request(&message));
            self.openings.push_back(opening.boxed_local());
            return Ok(());
        }
        if open.is_some() {
            return Err(BOTH);
        }
        let previous = std::mem::replace(&mut self.renewal_read_at, Instant::now());
        connection.expect_next_renewal(self.renewal_read_at, self.renewal_read_at - previous);
        if self.renewal_read_at - previous < super::lease::PERIODIC_AFTER {
            call.shard().rounds.hurry_renewals();
        }
        connection.intake.note_session();
        connection.start.note_renewal();
        self.placement.note_renewal();
        self.renewing.push(LeaseId(lease));
        self.renewals.push_back(id);
        Ok(())
    }

    /// Counts what a request takes until it is answered, decoded.
    fn make_room(&self, message: &[u8]) -> Result<Held, Status> {
        let memory = &self.call.connection.memory;
        let bytes = message.len() + super::room_to_decode(self.call, message)?;
        match bytes <= SHORT_REQUEST {
            true => Ok(memory.hold(Use::Arriving, bytes)),
            false => memory.try_hold(Use::Arriving, bytes).ok_or(errors::REFUSED),
        }
    }

    /// The round wrote an entry after the renewal came, so the state is a linearizable read.
    fn answer_renewal(&mut self) -> Result<(), Status> {
        let (call, answer) = (self.call, self.renewing.first_answer());
        let ttl = answer.expect("it has advanced")?.0.value;
        let lease = self.renewing.pop();
        super::lease::note_holder(call, lease, ttl);
        self.viewer.answer(AttachResponse {
            answers: self.renewals.pop_front().expect("it has an answer"),
            ttl,
            ..AttachResponse::default()
        });
        self.placement.note_answer(ttl);
        // A move would leave a join's outcome unknown.
        match self.renewing.are_all(lease) && !call.has_proposed() {
            true => self.placement.decide(),
            false => Ok(()),
        }
    }
}
