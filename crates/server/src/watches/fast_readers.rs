//! Tells write credit when the shard's fast readers fall behind. [`tidewater_flow::credit::readers`]
//! has the rules. Other streams cost this nothing but a count of their bytes.

use std::{
    cell::RefCell,
    collections::HashMap,
    rc::{Rc, Weak},
    time::Instant,
};

use tidewater_flow::credit::{
    Tuning,
    readers::{Heads, Readers},
};
use tokio::{task::spawn_local, time::sleep};

use super::direct_delivery::Outlet;
use crate::front::{connection::Connection, shard::Shard};

const TUNING: &Tuning = &Tuning::DEFAULT;

thread_local! {
    /// One task judges the shard's fast readers, for as long as it has any.
    static FAST: RefCell<Option<Vec<Weak<Outlet>>>> = const { RefCell::new(None) };
}

impl Outlet {
    /// Counts bytes of events that are on their way.
    #[inline]
    pub fn count_taken(&self, bytes: usize) {
        if self.reader.borrow_mut().take(bytes, TUNING, Instant::now) {
            self.enlist();
        }
    }

    #[cold]
    fn enlist(&self) {
        FAST.with_borrow_mut(|fast| {
            let fast = fast.get_or_insert_with(|| {
                spawn_local(judge_while_any(Rc::clone(&self.connection.shard)));
                Vec::new()
            });
            if !fast.iter().any(|it| it.ptr_eq(&self.itself)) {
                fast.push(self.itself.clone());
            }
        });
    }
}

/// Whose writes wait for a connection's watches.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Slows {
    Nobody,
    Itself,
    Node,
}

async fn judge_while_any(shard: Rc<Shard>) {
    let mut heads = Heads::starting_at(shard.hub.borrow().head(), Instant::now());
    let mut judged = HashMap::<*const Connection, (Rc<Connection>, Slows)>::new();
    loop {
        sleep(TUNING.part_time()).await;
        let (now, hub) = (Instant::now(), shard.hub.borrow());
        let due = heads.note(hub.head(), TUNING, now);
        let is_fleet_starting = shard.scheduling.gauges().brief_hold >= TUNING.tolerated / 2;
        let earlier = std::mem::take(&mut judged);
        let mut fast = FAST.take().unwrap_or_default();
        fast.retain(|outlet| {
            let Some(outlet) = outlet.upgrade() else {
                return false;
            };
            let reader = &mut *outlet.reader.borrow_mut();
            if !reader.is_fast(TUNING, now) {
                return false;
            }
            let (owner, is_late) = hub.lags(outlet.stream, due);
            let is_held = owner.due.held.get().is_some() && outlet.outbound.has_room();
            let is_outrun = reader.judge(is_late, now) && !is_held && !is_fleet_starting;
            let slows = if !is_outrun {
                Slows::Nobody
            } else if outlet.may_slow_others.get() && reader.is_worth_waiting_for(TUNING, now) {
                Slows::Node
            } else {
                Slows::Itself
            };
            let connection = &outlet.connection;
            let entry = judged.entry(Rc::as_ptr(connection));
            let (_, most) = entry.or_insert_with(|| (Rc::clone(connection), slows));
            *most = slows.max(*most);
            true
        });
        for (_, (gone, _)) in earlier.iter().filter(|(key, _)| !judged.contains_key(key)) {
            gone.is_outrun.set(false);
        }
        for (connection, slows) in judged.values() {
            connection.is_outrun.set(*slows != Slows::Nobody);
        }
        let readers = Readers {
            fast: judged.len(),
            outrun: judged.values().filter(|it| it.1 == Slows::Node).count(),
        };
        shard.server.credit.set_readers(shard.index, readers);
        if fast.is_empty() {
            return;
        }
        FAST.set(Some(fast));
    }
}
