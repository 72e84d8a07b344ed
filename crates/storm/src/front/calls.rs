//! A call's trip through a node.

use std::time::Duration;

use tidewater_flow::{
    freshness::AckDeadline,
    starts::{Waiting, shows_a_start_elsewhere},
};

use super::{Caller, WRITE};
use crate::{
    client::Act,
    setting::US,
    world::{Event, World},
};

/// Reading a socket, and decoding what came.
const READ: Duration = Duration::from_micros(18);
const LIST: Duration = Duration::from_micros(13);
const LIST_BYTES: f64 = 4200.0;
const LOG_BYTES: u64 = 250;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Grant,
    Put,
    /// So many reads, sent together.
    Lists(u32),
    Watch,
    Renewal,
    Health,
}

#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub connection: usize,
    pub kind: Kind,
    /// Tells the instance whether it still wants the answer.
    pub attempt: u32,
}

#[derive(Clone, Copy)]
pub enum Stage {
    Arrived,
    Read,
    Committed(AckDeadline),
    Applied(AckDeadline),
    Written(f64),
}

impl World {
    pub fn send(&mut self, call: Call) {
        let arrives = self.now + self.receive(self.node_of(call.connection));
        self.at(arrives, Event::Call(call, Stage::Arrived));
    }

    pub fn advance(&mut self, call: Call, stage: Stage) {
        let (id, node) = (call.connection, self.node_of(call.connection));
        let connection = &self.connections[id];
        let (shard, instance) = (connection.shard, connection.instance);
        match stage {
            _ if connection.is_closed || self.nodes[node].is_silent => {}
            Stage::Arrived => {
                let read = self.compute(shard, READ);
                self.at(read, Event::Call(call, Stage::Read));
            }
            Stage::Read => self.screen(call),
            Stage::Committed(round) => {
                let applied = match call.kind {
                    Kind::Lists(_) => self.now + self.apply_lag(node),
                    _ => self.apply(node),
                };
                self.at(applied, Event::Call(call, Stage::Applied(round)));
            }
            Stage::Applied(round) if call.kind == Kind::Renewal => {
                let shard = &mut self.shards[shard];
                shard.last_renewal = self.now - round.proposed;
                shard.slack.end_round(round, self.now);
                match round.is_fresh(self.now) {
                    true => self.answer(call),
                    false => self.execute(call),
                }
            }
            Stage::Applied(_) => self.answer(call),
            Stage::Written(bytes) => {
                let arrives = self.now + self.transmit(node, bytes, call.kind == Kind::Renewal);
                if matches!(call.kind, Kind::Lists(_)) && self.setting.memory.is_some() {
                    self.at(arrives, Event::ReplyLeft(id));
                }
                self.at(arrives, Event::Client(instance, Act::Answered(call)));
            }
        }
    }

    fn screen(&mut self, call: Call) {
        let id = call.connection;
        let connection = &mut self.connections[id];
        let shard = connection.shard;
        let scheduler = &mut self.shards[shard].scheduler;
        connection.heard = self.now;
        connection.has_called = true;
        connection.is_greeted = true;
        connection.has_begun |= call.kind == Kind::Renewal
            || connection.greeted.is_some_and(|at| {
                shows_a_start_elsewhere(&self.policy.flow, self.now - at, call.kind == Kind::Grant)
            });
        connection.has_begun &= self.policy.begun_go_first;
        if connection.has_begun && !self.policy.entrance && !connection.held.is_empty() {
            let place = connection.place.expect("it has been accepted");
            (scheduler.starts).join(place, Waiting::Begun, Caller::Instance(id));
        }
        if connection.is_admitted || matches!(call.kind, Kind::Renewal | Kind::Health) {
            return self.execute(call);
        }
        connection.held.push(call);
        if !self.policy.entrance {
            let line = match connection.has_begun {
                true => Waiting::Begun,
                false => Waiting::New,
            };
            let place = connection.place.expect("its handshake is done");
            scheduler.starts.join(place, line, Caller::Instance(id));
            self.wake(shard);
        } else if connection.held.len() == 1 {
            self.wait_at_entrance(shard, id);
        }
    }

    pub fn is_holding_calls(&self, id: usize) -> bool {
        !self.connections[id].held.is_empty()
    }

    /// The client has given up on the calls that wait here.
    pub fn cancel(&mut self, id: usize) {
        let connection = &mut self.connections[id];
        if !std::mem::take(&mut connection.held).is_empty() {
            let shard = &mut self.shards[connection.shard];
            (connection.place).inspect(|&place| shard.scheduler.starts.leave(place));
            shard.entrance.leave(id);
        }
    }

    pub(super) fn execute(&mut self, call: Call) {
        let connection = &mut self.connections[call.connection];
        connection.unanswered += u32::from(call.kind != Kind::Renewal);
        let shard = &self.shards[connection.shard];
        let (round, node) = (shard.slack.begin_round(self.now), shard.node);
        let logged = match call.kind {
            Kind::Watch | Kind::Health => return self.answer(call),
            // A read waits for what is committed, and so for no queue ahead of the log.
            Kind::Lists(_) => self.now,
            Kind::Grant | Kind::Put | Kind::Renewal => self.append(LOG_BYTES),
        };
        let committed = logged + self.quorum_trip(node);
        self.at(committed, Event::Call(call, Stage::Committed(round)));
    }

    fn answer(&mut self, call: Call) {
        let connection = &mut self.connections[call.connection];
        connection.unanswered -= u32::from(call.kind != Kind::Renewal);
        let shard = connection.shard;
        let (work, bytes) = match call.kind {
            Kind::Lists(count) => (count * LIST, f64::from(count) * LIST_BYTES),
            Kind::Renewal => (US, 100.0 + self.ride_along(call.connection)),
            _ => (US, 100.0),
        };
        let written = self.compute(shard, work + WRITE);
        if matches!(call.kind, Kind::Lists(_)) && !self.hold_reply(call, bytes as usize) {
            return;
        }
        self.at(written, Event::Call(call, Stage::Written(bytes)));
    }
}
