//! The memory that lists hold until they have left, under the shipping budget.

use tidewater_flow::memory::{Account, Use};

use super::Call;
use crate::{
    client::Act,
    setting::MS,
    world::{Event, World},
};

impl World {
    /// Holds `bytes` for the reply to `call`. If there is no room, its client is told to repeat it.
    pub(super) fn hold_reply(&mut self, call: Call, bytes: usize) -> bool {
        let connection = &mut self.connections[call.connection];
        let Some(purse) = &self.shards[connection.shard].purse else {
            return true;
        };
        let memory = connection.memory.get_or_insert_with(|| Account::new(purse));
        if let Some(held) = memory.try_hold(Use::Replies, bytes) {
            connection.replies.push_back(held);
            return true;
        }
        let repeat = Event::Client(connection.instance, Act::Repeat(call));
        let hint = MS.mul_f64(self.between(150.0, 1150.0));
        self.outcome.replies_refused += 1;
        self.at(self.now + hint, repeat);
        false
    }

    pub fn release_reply(&mut self, connection: usize) {
        self.connections[connection].replies.pop_front();
    }
}
