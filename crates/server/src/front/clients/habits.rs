//! What a shard's clients watch, and what kind they are, for `tidewater profile`.

use tidewater_wire::operatorpb::{HabitsResponse, WatchedRange};

use super::Clients;

impl Clients {
    pub async fn habits(&self) -> HabitsResponse {
        let mut habits = HabitsResponse::default();
        self.for_each_slot(|_, connection| {
            match connection.and_then(|connection| connection.client.get()) {
                Some(client) if client.rotates => habits.rotating_connections += 1,
                Some(client) if client.has_declared => habits.library_connections += 1,
                _ => {}
            }
        })
        .await;
        let (hub, views) = (self.shard.hub.borrow(), self.shard.views.borrow());
        habits.watches = hub.audiences().map(|(_, watches)| watches).sum();
        habits.views = views.total_views() as u64;
        let sample = WatchedRange::sample(hub.audiences().chain(views.audiences()));
        habits.ranges.extend(sample.map(|(range, watches)| {
            let (key, range_end) = range.clone().into_wire();
            WatchedRange {
                key,
                range_end,
                watches,
            }
        }));
        habits
    }
}
