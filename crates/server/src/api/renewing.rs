//! The renewals of one stream that have been read and not yet answered, in order.
//!
//! Each passes three stages: it is read, its caller's right is checked, and it is in a round. Without
//! authentication the check is immediate, so a renewal is only a place in a queue.

use std::collections::VecDeque;

use futures_util::{
    FutureExt, StreamExt,
    future::{LocalBoxFuture, OptionFuture},
    stream::FuturesOrdered,
};
use prost::Message;
use tidewater_flow::freshness::Fresh;
use tidewater_host::uptime;
use tidewater_wire::{LeaseId, Revision, Status, pb};

use crate::{call::Call, counted::Counted, front::rounds::Renewal};

pub(super) struct Renewing<'a> {
    call: &'a Call,
    /// All of them. Each counts against the connection.
    leases: VecDeque<(LeaseId, Counted<'a>)>,
    /// The first of those.
    in_rounds: VecDeque<Renewal>,
    /// The next.
    checking: FuturesOrdered<LocalBoxFuture<'a, Renewal>>,
}

impl<'a> Renewing<'a> {
    pub fn new(call: &'a Call) -> Self {
        Self {
            call,
            leases: VecDeque::new(),
            in_rounds: VecDeque::new(),
            checking: FuturesOrdered::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.leases.len()
    }

    pub fn are_all(&self, lease: LeaseId) -> bool {
        self.leases.iter().all(|(other, _)| *other == lease)
    }

    /// It is not renewed until [`Renewing::advance`] is awaited.
    pub fn push(&mut self, lease: LeaseId) {
        let connection = &self.call.connection;
        let packets = || connection.packets().map(|it| (it.sent, it.resent));
        let mut strain = self.call.shard().rounds.strain.borrow_mut();
        let sample = &mut connection.losses.borrow_mut();
        let host = connection.credentials.address.ip();
        if let Some((sent, resent)) = strain.note_renewal(sample, host, uptime(), packets) {
            (self.call.server().placing.meter.lock()).note_packets(sent, resent);
        }
        let counted = Counted::among(&connection.renewals);
        self.leases.push_back((lease, counted));
    }

    /// Sends all on their way, and returns once the first has an answer. Safe to cancel.
    pub async fn advance(&mut self) {
        let (call, rounds) = (self.call, &self.call.shard().rounds);
        let begun = self.in_rounds.len() + self.checking.len();
        for &(lease, _) in self.leases.range(begun..) {
            if self.checking.is_empty() && !call.backend().auth().enabled() {
                let checked = call.caller_anew().map(drop);
                self.in_rounds.push_back(join(call, lease, checked));
            } else {
                let checked = check(call, lease).map(move |checked| join(call, lease, checked));
                self.checking.push_back(checked.boxed_local());
            }
        }
        loop {
            let first = OptionFuture::from(self.in_rounds.front().map(Renewal::round_ended));
            let checked = tokio::select! {
                biased;
                Some(renewal) = self.checking.next(), if !self.checking.is_empty() => Some(renewal),
                Some(()) = first => None,
            };
            match checked {
                Some(renewal) => self.in_rounds.push_back(renewal),
                None if self.first_answer().is_some() => return,
                // All at once, or each that a round has left unanswered would need one of its own.
                None => (self.in_rounds.iter_mut()).for_each(|it| it.rejoin_if_unanswered(rounds)),
            }
        }
    }

    pub fn first_answer(&self) -> Option<Result<(Fresh<i64>, Revision), Status>> {
        Some(match self.in_rounds.front()?.answer()? {
            Ok((ttl, _)) if ttl.value == tidewater_state::NOT_RENEWED => {
                Err(tidewater_wire::errors::READ_ONLY)
            }
            answer => answer,
        })
    }

    /// Takes the first, which has been answered.
    pub fn pop(&mut self) -> LeaseId {
        self.in_rounds.pop_front();
        self.leases.pop_front().expect("it has an answer").0
    }

    /// Has every one renewed again from the start.
    pub fn start_over(&mut self) {
        self.in_rounds.clear();
        self.checking = FuturesOrdered::new();
    }
}

fn join(call: &Call, lease: LeaseId, checked: Result<(), Status>) -> Renewal {
    match checked {
        Ok(()) => call.shard().rounds.join_renewals(lease),
        Err(status) => Renewal::failed(lease, status),
    }
}

async fn check(call: &Call, lease: LeaseId) -> Result<(), Status> {
    call.confirm_rules().await?;
    let caller = call.caller_anew()?;
    let allowed = call.backend().may_renew(&caller, lease).await;
    allowed.inspect_err(|_| {
        let request = pb::LeaseKeepAliveRequest { id: lease.0 };
        call.trail.note_request(&request.encode_to_vec().into());
    })
}
