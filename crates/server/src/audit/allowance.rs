//! How fast one kind of record may be written, and who is left out past that.
//!
//! Files of bounded size alone would let a flood rotate the evidence away in seconds. So bytes come
//! from a bucket that holds a quarter of the kind's share, and gains half of the share in an hour.
//! Three quarters of the share are always kept, which is therefore an hour at the least.
//!
//! The bucket's lower half is a reserve for clients that have had few records lately. So one who
//! floods a kind does not hide what others do meanwhile. Half of the reserve is only for users that
//! have had few records on all their hosts together, so a whole fleet cannot hide them either.
//! Half of the rest is only for hosts that were quiet before the last tally. Those that begin to flood
//! seem so at first, so only half of what that part holds is given out until the next tally.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

const HOUR: Duration = Duration::from_hours(1);
/// What one client may take from the reserve between two tallies.
const RESERVED_RECORDS: u32 = 10;
/// Past this many, clients are counted together and get nothing from the reserve.
const MAX_CLIENTS: usize = 1024;
/// A tally names this many.
const NAMED_CLIENTS: usize = 8;

pub(super) type Client = (Option<Arc<str>>, IpAddr);

pub(super) struct Allowance {
    capacity: f64,
    bytes: f64,
    filled_at: Instant,
    clients: BTreeMap<Client, Counts>,
    /// The clients that came to the reserve more often than they may before the last tally.
    loud: BTreeSet<Client>,
    /// The level down to which other clients may draw until the next tally.
    quiet_floor: f64,
    dropped_of_others: u64,
    /// How often each user has come to the reserve since the last tally.
    users: BTreeMap<Option<Arc<str>>, u32>,
    /// The same for the time before it.
    users_before: BTreeMap<Option<Arc<str>>, u32>,
}

#[derive(Default)]
struct Counts {
    /// How often it has come to the reserve.
    asked: u32,
    dropped: u64,
}

impl Allowance {
    pub fn new(share_bytes: u64, now: Instant) -> Self {
        let capacity = share_bytes as f64 / 4.0;
        Self {
            capacity,
            bytes: capacity,
            filled_at: now,
            clients: BTreeMap::new(),
            loud: BTreeSet::new(),
            quiet_floor: Self::quiet_floor(capacity, capacity),
            dropped_of_others: 0,
            users: BTreeMap::new(),
            users_before: BTreeMap::new(),
        }
    }

    fn loud_floor(capacity: f64) -> f64 {
        capacity * 3.0 / 8.0
    }

    fn quiet_floor(capacity: f64, bytes: f64) -> f64 {
        let lowest = capacity / 4.0;
        lowest.midpoint(bytes.clamp(lowest, Self::loud_floor(capacity)))
    }

    /// Takes `bytes`, if `client` may have them.
    pub fn admits(&mut self, bytes: usize, client: impl FnOnce() -> Client, now: Instant) -> bool {
        let hours = (now - self.filled_at).div_duration_f64(HOUR);
        self.bytes = (self.bytes + 2.0 * self.capacity * hours).min(self.capacity);
        self.filled_at = self.filled_at.max(now);
        let left = self.bytes - bytes as f64;
        if left < self.capacity / 2.0 {
            let client = client();
            let is_for_user = self.count_if_quiet(&client.0) && left >= 0.0;
            let floor = match self.loud.contains(&client) {
                true => Self::loud_floor(self.capacity),
                false => self.quiet_floor,
            };
            let is_for_host = self.counts(client).is_some_and(|counts| {
                counts.asked = counts.asked.saturating_add(1);
                counts.asked <= RESERVED_RECORDS && left >= floor
            });
            if !is_for_host && !is_for_user {
                return false;
            }
        }
        self.bytes = left;
        true
    }

    pub fn note_dropped(&mut self, client: Client, records: u64) {
        match self.counts(client) {
            Some(counts) => counts.dropped += records,
            None => self.dropped_of_others += records,
        }
    }

    pub fn is_tally_wanted(&self) -> bool {
        !self.clients.is_empty() || !self.users_before.is_empty()
    }

    /// The clients that lost the most since the last tally, then all others together.
    pub fn tally(&mut self) -> Vec<(Option<Client>, u64)> {
        self.users_before = std::mem::take(&mut self.users);
        let loud = self
            .clients
            .iter()
            .filter(|(_, its)| its.asked > RESERVED_RECORDS);
        self.loud = loud.map(|(client, _)| client.clone()).collect();
        self.quiet_floor = Self::quiet_floor(self.capacity, self.bytes);
        let clients = std::mem::take(&mut self.clients).into_iter();
        let mut losses: Vec<_> = clients.map(|(it, its)| (Some(it), its.dropped)).collect();
        losses.sort_by_key(|&(_, dropped)| std::cmp::Reverse(dropped));
        let unnamed = losses.split_off(losses.len().min(NAMED_CLIENTS));
        let others: u64 = unnamed.iter().map(|(_, dropped)| dropped).sum();
        losses.push((None, others + std::mem::take(&mut self.dropped_of_others)));
        losses.retain(|&(_, dropped)| dropped > 0);
        losses
    }

    /// For a tally's own lines, which are never refused.
    pub fn charge(&mut self, bytes: usize) {
        self.bytes = (self.bytes - bytes as f64).max(0.0);
    }

    /// Counts a record of `user`, and says whether it has had few, now and before the last tally.
    fn count_if_quiet(&mut self, user: &Option<Arc<str>>) -> bool {
        if self.users.len() >= MAX_CLIENTS && !self.users.contains_key(user) {
            return false;
        }
        let records = self.users.entry(user.clone()).or_default();
        *records = records.saturating_add(1);
        (*records).max(self.users_before.get(user).copied().unwrap_or(0)) <= RESERVED_RECORDS
    }

    fn counts(&mut self, client: Client) -> Option<&mut Counts> {
        let has_room = self.clients.len() < MAX_CLIENTS || self.clients.contains_key(&client);
        has_room.then(|| self.clients.entry(client).or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{audit::Kind, config::AuditConfig};

    const RECORD_BYTES: usize = 250;

    fn client(number: u32) -> Client {
        (None, IpAddr::from(number.to_be_bytes()))
    }

    #[test]
    fn a_whole_fleet_behind_one_address_may_log_in_and_leave_at_once() {
        let (now, total) = (Instant::now(), AuditConfig::DEFAULT_MAX_BYTES);
        let mut allowance = Allowance::new(Kind::Sessions.share_of(total), now);
        assert!((0..80_000).all(|_| allowance.admits(RECORD_BYTES, || client(1), now)));
    }

    #[test]
    fn an_hour_of_flood_fits_in_what_is_kept_and_hides_nobody_else() {
        const SHARE: u64 = 16 << 20;
        let start = Instant::now();
        let (mut allowance, mut written) = (Allowance::new(SHARE, start), 0);
        for now in (0..720).map(|tally| start + Duration::from_secs(5 * tally)) {
            let admits = |_: &_| allowance.admits(RECORD_BYTES, || client(1), now);
            written += (0..1000).filter(admits).count() * RECORD_BYTES;
            assert!(allowance.admits(RECORD_BYTES, || client(2), now));
            allowance.tally();
        }
        assert!((SHARE / 2..SHARE / 4 * 3).contains(&(written as u64)));
    }

    #[test]
    fn an_hour_of_flood_from_a_whole_fleet_hides_no_quiet_user() {
        let start = Instant::now();
        let mut allowance = Allowance::new(1 << 20, start);
        let user = |name: &str, host| (Some(name.into()), client(host).1);
        for now in (0..720).map(|tally| start + Duration::from_secs(5 * tally)) {
            for host in 0..2 * MAX_CLIENTS as u32 {
                allowance.admits(RECORD_BYTES, || user("fleet", host), now);
            }
            assert!(allowance.admits(RECORD_BYTES, || user("quiet", 0), now));
            allowance.tally();
        }
    }

    #[test]
    fn an_hour_of_flood_from_many_hosts_hides_no_quiet_host_of_the_same_user() {
        let start = Instant::now();
        let mut allowance = Allowance::new(1 << 20, start);
        for tally in 0..720 {
            let now = start + Duration::from_secs(5 * tally);
            for host in (0..2 * RESERVED_RECORDS).flat_map(|_| 1..=100) {
                allowance.admits(RECORD_BYTES, || client(host), now);
            }
            // Until the first tally, every host may be one that floods.
            assert!(allowance.admits(RECORD_BYTES, || client(0), now) || tally == 0);
            allowance.tally();
        }
    }

    #[test]
    fn a_tally_names_the_worst_and_counts_all() {
        let mut allowance = Allowance::new(1 << 20, Instant::now());
        (0..5000).for_each(|number| allowance.note_dropped(client(number), 1));
        allowance.note_dropped(client(7), 99);
        let tally = allowance.tally();
        assert_eq!(tally.len(), NAMED_CLIENTS + 1);
        assert_eq!(tally[0], (Some(client(7)), 100));
        assert_eq!(tally.iter().map(|(_, count)| count).sum::<u64>(), 5099);
        assert_eq!(allowance.tally(), []);
    }
}
