//! The Watch service. A stream is written only when its client has room, and mostly by the shard,
//! through its outlet.

use std::{pin::Pin, rc::Rc, time::Instant};

use futures_util::{FutureExt, future::OptionFuture};
use prost::Message;
use tidewater_watch::{Output, WatchSpec};
use tidewater_wire::{Status, pb, pb::watch_request::RequestUnion};
use tokio::time::{Sleep, sleep};

use super::watch_rights::Rights;
use crate::{
    call::{Call, InHand, Inbound, Outbound},
    front::{
        connection::{CHECK_EVERY, placement::MOVED, send_backlog::OVERDRAFT_CHECKS},
        scheduling::event_outbox::Purpose,
    },
    watches::{history_reads::NO_ROOM, subscription::Subscription},
};

/// Requests answered in one write, when a client sends many without waiting.
const REQUESTS_PER_TURN: usize = 64;
/// Each large value is a chunk of its own, and so many bytes of them share a write.
const BYTES_PER_TURN: usize = 64 << 10;

struct Stream<'a> {
    call: &'a Call,
    subscription: Subscription,
    /// Runs from the first watch that asks for periodic progress notices.
    progress_timer: Option<Pin<Box<Sleep>>>,
    reading: bool,
}

pub(super) async fn watch(
    call: &Call,
    mut inbound: Inbound,
    outbound: &Rc<Outbound>,
) -> Result<(), Status> {
    let (caller, memory) = (call.caller(), &call.connection.memory);
    let purpose = match call.is_patient {
        true => Purpose::WatchingPatiently,
        false => Purpose::Watching,
    };
    let mut stream = Stream {
        call,
        subscription: Subscription::open(&call.connection, caller, purpose),
        progress_timer: None,
        reading: true,
    };
    let outlet = stream.subscription.outlet(outbound);
    outbound.mark_as_flow();
    let mut moved = std::pin::pin!(call.connection.departure.moved.notified());
    let mut rights = Rights::new(call);
    loop {
        let is_confirmed = rights.are_confirmed();
        if is_confirmed {
            stream.subscription.rest(&outlet);
        }
        let (mut message, mut notice_due) = (None, false);
        tokio::select! {
            biased;
            () = &mut moved => return Err(MOVED),
            confirmed = rights.wait() => { confirmed?; Box::pin(rights.settle()).await? }
            next = inbound.next(), if stream.reading => message = Some(next?),
            Some(()) = OptionFuture::from(stream.progress_timer.as_mut()), if is_confirmed => notice_due = true,
            // Room comes first, so that no page of history is read for a client that takes nothing.
            ready = async { outbound.room().await; stream.subscription.ready().await }, if is_confirmed => ready?,
        }
        let mut requests = Vec::new();
        if !outbound.has_room() {
            if let Some(next) = message.take() {
                inbound.put_back(memory, next)?;
            }
            Box::pin(inbound.attend_during(memory, outbound.room())).await?;
            if stream.reading {
                message = inbound.next().now_or_never().transpose()?;
            }
        }
        while let Some(next) = message.take() {
            match next {
                Some(request) => requests.push(pb::WatchRequest::decode(request)?),
                // Half-closing leaves the watches running.
                None => stream.reading = false,
            }
            if stream.reading && requests.len() < REQUESTS_PER_TURN {
                message = inbound.next().now_or_never().transpose()?;
            }
        }
        let mut out = outlet.close();
        let mut creations = requests
            .iter()
            .filter_map(|it| match &it.request_union {
                Some(RequestUnion::CreateRequest(create)) => Some(create),
                _ => None,
            })
            .peekable();
        if creations.peek().is_some() {
            outlet.reader.borrow_mut().excuse();
            rights.check(creations).await?;
            let is_root = |caller| call.backend().auth().require_root(&caller).is_ok();
            outlet.may_slow_others.set(call.caller().is_ok_and(is_root));
        }
        let handled = requests.len();
        for request in requests {
            stream.handle(request, &mut out).await?;
        }
        if rights.are_confirmed() {
            stream.subscription.fill(&mut out);
            if stream.subscription.is_current() {
                outlet.reader.borrow_mut().note_current(Instant::now());
            }
        }
        if notice_due && rights.are_confirmed() {
            stream.subscription.notify_idle(&mut out);
            stream.start_progress_timer();
        }
        stream.subscription.require_no_withdrawal()?;
        if let Some(long) = outlet.send(out) {
            outlet.count_taken(long.len());
            Box::pin(inbound.attend_during(memory, send_long(call, *long, outbound))).await??;
        }
        if handled == REQUESTS_PER_TURN {
            tokio::task::yield_now().await;
        }
    }
}

/// Sends messages that are encoded as the client takes them.
async fn send_long(call: &Call, out: Output, outbound: &Outbound) -> Result<(), Status> {
    call.shard().load().events_sent.add(out.event_count());
    let unclaimed = out.unencoded_address().filter(|_| !out.has_claim());
    let (len, budget) = (out.len(), &call.server().memory);
    let overstayed = async {
        sleep(CHECK_EVERY * OVERDRAFT_CHECKS.into()).await;
        while !unclaimed.is_some_and(|address| budget.is_overdrawn_by((address, len))) {
            sleep(CHECK_EVERY).await;
        }
        call.shard().load().slow_clients_closed.add(1);
    };
    match outbound.pass_unencoded(out) {
        Some(out) => tokio::select! {
            biased;
            () = send_chunks(call, out, outbound) => return Ok(()),
            () = overstayed => {}
        },
        // The gateway has the records now, and cannot end half a message.
        None => tokio::select! {
            biased;
            () = outbound.room() => return Ok(()),
            () = overstayed => call.connection.close(),
        },
    }
    Err(NO_ROOM)
}

async fn send_chunks(call: &Call, mut out: Output, outbound: &Outbound) {
    let (_in_hand, mut sent) = (InHand::new(&out, &call.connection.memory), 0);
    let turns = &call.shard().long_sends;
    if out.len() > BYTES_PER_TURN {
        turns.turn().await;
        outbound.room().await;
    }
    loop {
        out.limit_steps(outbound.chunk_bytes());
        let (own, shared) = out.take_chunk();
        sent += own.len() + shared.len();
        outbound.send_framed(own, shared);
        outbound.set_mid_message(!out.is_empty());
        if out.is_empty() {
            return;
        }
        if sent < BYTES_PER_TURN && outbound.has_room() {
            continue;
        }
        sent = 0;
        outbound.room().await;
        turns.next_turn().await;
        // Other streams may have taken the room meanwhile.
        outbound.room().await;
    }
}

impl Stream<'_> {
    async fn handle(&mut self, request: pb::WatchRequest, out: &mut Output) -> Result<(), Status> {
        match request.request_union {
            Some(RequestUnion::CreateRequest(create)) => {
                let spec = WatchSpec::from(&create).for_client(self.call.client.resumption);
                self.create(&spec, out).await?;
            }
            Some(RequestUnion::CancelRequest(cancel)) => {
                self.subscription.cancel(cancel.watch_id, out)
            }
            Some(RequestUnion::ProgressRequest(_)) => self.subscription.request_progress(),
            // A request from a newer client. etcd ignores it too.
            None => {}
        }
        Ok(())
    }

    async fn create(&mut self, spec: &WatchSpec, out: &mut Output) -> Result<(), Status> {
        // Running watches outlive their token, but a new one needs it to be good.
        match self.call.caller_anew() {
            Ok(caller) => self.subscription.identify(caller),
            Err(status) => {
                self.subscription.refuse_stranger(spec, status, out);
                return Ok(());
            }
        }
        let following = self.subscription.follow(spec).await?;
        let head = self.subscription.catch_up();
        if spec.start.is_some_and(|start| start.previous() > head) {
            // The client may have come from a node that is further on. If the reply named this
            // node's revision, a client that resumes from it would see events twice. A node that
            // cannot confirm ends its streams anyway.
            let _ = Box::pin(self.call.shard().confirm()).await;
            self.subscription.catch_up();
        }
        self.subscription.create(spec, following, out);
        if spec.wants_progress() && self.progress_timer.is_none() {
            self.start_progress_timer();
        }
        Ok(())
    }

    fn start_progress_timer(&mut self) {
        // The jitter keeps streams that opened together from reporting together.
        let interval = self.call.server().config.limits.watch_progress_interval;
        let jittered = interval.mul_f64(rand::random_range(1.0..1.1));
        self.progress_timer = Some(Box::pin(sleep(jittered)));
    }
}
