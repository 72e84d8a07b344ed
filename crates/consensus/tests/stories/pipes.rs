//! Connections that are slow, late or unable to carry a large message. Each keeps its order.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::{Lane, Message};
use tidewater_wire::NodeId;

use crate::cluster::*;

/// How long a connection that carries nothing lasts before it is dialled again.
const REDIAL: Duration = Duration::from_millis(3500);

#[derive(Clone, Copy)]
pub enum Pipe {
    Perfect,
    BytesPerSecond(u32),
    /// So many bytes a second, shared by all the sender's bulk connections that are busy.
    Shared(u32),
    Late(Duration),
    /// A message of more bytes blocks the connection, and is lost with all that follows it.
    Narrow(usize),
    /// A message of more bytes resets the connection, which is dialled again at once.
    Resetting(usize),
}

#[derive(Default)]
struct Connection {
    /// Each with when its first and its last byte arrive.
    queue: VecDeque<(Duration, Duration, Bytes)>,
    blocked_until: Duration,
}

pub struct Pipes<F> {
    /// From the sender to the receiver.
    between: F,
    connections: BTreeMap<(u64, u64, Lane), Connection>,
}

impl<F: Fn(u64, u64) -> Pipe> Pipes<F> {
    pub fn new(between: F) -> Self {
        Self {
            between,
            connections: BTreeMap::new(),
        }
    }

    pub fn run(&mut self, cluster: &mut Cluster, time: Duration) {
        for _ in 0..time.as_millis() {
            cluster.run(MS);
            let now = cluster.now;
            for (from, to, bytes) in std::mem::take(&mut cluster.in_flight) {
                self.send(from, to, bytes, now);
            }
            for (&(from, to, lane), Connection { queue, .. }) in &mut self.connections {
                while let Some((.., bytes)) = queue.pop_front_if(|(_, last, _)| *last <= now) {
                    cluster.in_flight.push((from, to, bytes));
                }
                let is_under_way = queue.front().is_some_and(|(first, ..)| *first < now);
                if is_under_way && lane == Lane::Bulk && now.as_millis().is_multiple_of(100) {
                    cluster.core(to).handle_trickle(NodeId(from));
                }
            }
        }
    }

    /// What is queued arrives so many times sooner, as when every link gains room.
    pub fn hasten(&mut self, now: Duration, times: u32) {
        let sooner = |at: Duration| at.min(now) + at.saturating_sub(now) / times;
        for (first, last, _) in self.connections.values_mut().flat_map(|it| &mut it.queue) {
            (*first, *last) = (sooner(*first), sooner(*last));
        }
    }

    fn send(&mut self, from: u64, to: u64, bytes: Bytes, now: Duration) {
        let lane = Message::decode(bytes.clone()).unwrap().lane();
        let others =
            (self.connections).range((from, 0, Lane::Control)..=(from, u64::MAX, Lane::Bulk));
        let is_busy = |it: &Connection| it.queue.back().is_some_and(|(_, last, _)| *last > now);
        let sharers = 1 + others
            .filter(|(key, it)| key.1 != to && is_busy(it))
            .count() as u32;
        let connection = self.connections.entry((from, to, lane)).or_default();
        let free_at = connection.queue.back().map_or(now, |(_, last, _)| *last);
        let (first, last) = match (self.between)(from, to) {
            _ if now < connection.blocked_until => return,
            Pipe::Narrow(most) if bytes.len() > most => {
                return connection.blocked_until = now + REDIAL;
            }
            Pipe::Resetting(most) if bytes.len() > most => return,
            Pipe::Perfect | Pipe::Narrow(_) | Pipe::Resetting(_) => (now, now),
            Pipe::Shared(_) if lane == Lane::Control => (now, now),
            Pipe::Shared(rate) => (
                free_at,
                free_at + SECOND * bytes.len() as u32 * sharers / rate,
            ),
            Pipe::Late(delay) => (now + delay, now + delay),
            Pipe::BytesPerSecond(rate) => (free_at, free_at + SECOND * bytes.len() as u32 / rate),
        };
        connection.queue.push_back((first, last, bytes));
    }
}
