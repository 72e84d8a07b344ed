//! When a shard renews leases for a [longer TTL](tidewater_wire::lengthening).
//!
//! A longer TTL makes a dead holder's successor wait, so only what can cost a live holder its session
//! counts as strain: renewals that keep losing packets, or keep being slow. A line of new clients does
//! not, since renewals never wait in it. Nor does a failover or a pause, whose slow rounds end together.
//!
//! Only connections that renew are asked about their packets. Those of a fleet that has just lost power
//! lose every one, and say nothing of the living. But such a connection may carry only its answers, so
//! that a loss shows a whole renewal later. While a queue stands on the link, the machine's count of all
//! packets therefore serves too. The queue alone would not do, since a longer path looks the same.
//!
//! One client machine with a bad link can have any number of connections. Its losses count only if no
//! other machine renews here.

use std::{net::IpAddr, time::Duration};

use tidewater_wire::lengthening::LONGEST_LENGTHENED;

use crate::Tuning;

/// Signs of strain are weighed over this time.
const EVIDENCE: Duration = Duration::from_secs(2);
/// Longer TTLs relieve the strain, so they go on for this long after its last sign.
const AFTERMATH: Duration = Duration::from_secs(5);
/// Slower rounds leave a holder too few tries. No distance on Earth makes them so slow.
const STRAINED_ROUND: Duration = Duration::from_millis(750);
/// A connection is lossy if one in this many packets is sent again, and a shard if one in this many
/// connections is.
const LOSSY_ONE_IN: u32 = 6;
/// Fewer repeats on a connection, lossy connections or changes of host on a shard, or lossy looks in a row
/// at a link are chance. One event for a whole fleet can cost a quarter of its connections a packet each.
const LEAST_SIGNS: u32 = 3;

/// One shard's. Times are as in [`crate::freshness`].
#[derive(Debug, Default)]
pub struct Strain {
    until: Duration,
    /// When the first round ended of those that have all been slow, and when the last did.
    slow_rounds: Option<(Duration, Duration)>,
    /// The connections that have lately been looked at, and the lossy ones. Both fade.
    connections: f64,
    lossy: f64,
    /// How often one of those was of another host than the one before. It fades too.
    changes_of_host: f64,
    counted_at: Duration,
    last_host: Option<IpAddr>,
    last_lossy_host: Option<IpAddr>,
    several_hosts_until: Duration,
    machine: Sample,
    lossy_looks: u32,
}

/// What one connection or machine had been sent when it was last looked at.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    next_at: Duration,
    sent: u32,
    resent: u32,
}

impl Sample {
    /// `packets` gives all that have been sent, and how many of those were repeats. Returns the same since
    /// the last look, unless the `rest` after that is not over.
    fn look(
        &mut self,
        now: Duration,
        rest: Duration,
        packets: impl FnOnce() -> Option<(u32, u32)>,
    ) -> Option<(u32, u32)> {
        let (sent, resent) = (now >= self.next_at).then(packets)??;
        let next_at = now + rest;
        let last = std::mem::replace(
            self,
            Self {
                next_at,
                sent,
                resent,
            },
        );
        Some((
            sent.wrapping_sub(last.sent),
            resent.wrapping_sub(last.resent),
        ))
    }
}

fn is_lossy((sent, repeats): (u32, u32), one_in: u32) -> bool {
    repeats >= LEAST_SIGNS.max(sent / one_in)
}

impl Strain {
    pub fn lengthens(&self, now: Duration) -> bool {
        now < self.until
    }

    pub fn note_round(&mut self, took: Duration, now: Duration) {
        // A quiet shard's rounds can be far apart, and two slow ones then show nothing that lasts.
        let since = (self.slow_rounds)
            .filter(|&(_, last)| now < last + took + AFTERMATH)
            .map_or(now, |(first, _)| first);
        self.slow_rounds = (took >= STRAINED_ROUND).then_some((since, now));
        // A round that was already out when the first ended may have waited for the same outage.
        if self.slow_rounds.is_some() && now >= since + took.max(EVIDENCE) {
            self.until = now + AFTERMATH;
        }
    }

    /// Call it before each round, with the link's standing `queue` and the machine's packets.
    pub fn note_link(
        &mut self,
        queue: Duration,
        now: Duration,
        packets: impl FnOnce() -> Option<(u32, u32)>,
    ) {
        let one_in = LOSSY_ONE_IN * LOSSY_ONE_IN;
        let is_lossy = match queue >= Tuning::DEFAULT.crowded {
            true => (self.machine.look(now, EVIDENCE / 8, packets)).map(|it| is_lossy(it, one_in)),
            false => Some(false),
        };
        if let Some(is_lossy) = is_lossy {
            self.lossy_looks = (self.lossy_looks + 1).min(LEAST_SIGNS) * u32::from(is_lossy);
            if self.lossy_looks == LEAST_SIGNS {
                self.until = now + AFTERMATH;
            }
        }
    }

    /// A renewal has come on the connection of `last`, from `host`, which has been sent these `packets`.
    /// Returns those since the last look, if it was time for another.
    pub fn note_renewal(
        &mut self,
        last: &mut Sample,
        host: IpAddr,
        now: Duration,
        packets: impl FnOnce() -> Option<(u32, u32)>,
    ) -> Option<(u32, u32)> {
        let lately = last.look(now, EVIDENCE / 2, packets)?;
        let passed = now.saturating_sub(std::mem::replace(&mut self.counted_at, now));
        let kept = (-passed.div_duration_f64(EVIDENCE)).exp();
        self.connections = self.connections * kept + 1.0;
        let is_lossy = is_lossy(lately, LOSSY_ONE_IN);
        self.lossy = self.lossy * kept + f64::from(is_lossy);
        let differs = |last: &mut Option<_>| last.replace(host).is_some_and(|it| it != host);
        let has_changed = is_lossy && differs(&mut self.last_lossy_host);
        self.changes_of_host = self.changes_of_host * kept + f64::from(has_changed);
        if differs(&mut self.last_host) {
            self.several_hosts_until = now + LONGEST_LENGTHENED;
        }
        let least = f64::from(LEAST_SIGNS);
        if self.lossy >= least.max(self.connections / f64::from(LOSSY_ONE_IN))
            && (self.changes_of_host >= least || now >= self.several_hosts_until)
        {
            self.until = now + AFTERMATH;
        }
        Some(lately)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn host(number: usize) -> IpAddr {
        IpAddr::from((number as u32).to_be_bytes())
    }

    /// Lets `clients` renew in turn, one each 10 ms, for `millis`. The first `lossy` lose half their packets.
    fn renew(strain: &mut Strain, from: u32, millis: u32, clients: usize, lossy: usize) {
        renew_from(host, strain, from, millis, (clients, lossy));
    }

    fn renew_from(
        host_of: impl Fn(usize) -> IpAddr,
        strain: &mut Strain,
        from: u32,
        millis: u32,
        (clients, lossy): (usize, usize),
    ) {
        let mut samples = vec![Sample::default(); clients];
        for (turn, at) in (from..from + millis).step_by(10).enumerate() {
            let (client, sent) = (turn % clients, 10 * (1 + turn / clients) as u32);
            let packets = || Some((sent, u32::from(client < lossy) * sent / 2));
            strain.note_renewal(&mut samples[client], host_of(client), at * MS, packets);
        }
    }

    #[test]
    fn lost_packets_lengthen_within_a_second_and_that_ends_with_them() {
        let mut strain = Strain::default();
        renew(&mut strain, 0, 10_000, 300, 0);
        assert!(!strain.lengthens(10_000 * MS));
        renew(&mut strain, 10_000, 500, 300, 300);
        assert!(strain.lengthens(10_500 * MS));
        renew(&mut strain, 10_500, 7000, 300, 0);
        assert!(!strain.lengthens(17_500 * MS));
    }

    #[test]
    fn a_few_lossy_clients_lengthen_nobodys_lease_however_often_they_renew() {
        for (clients, lossy) in [(1, 1), (300, 15)] {
            let mut strain = Strain::default();
            renew(&mut strain, 0, 3000, 300, 0);
            renew(&mut strain, 3000, 60_000, clients, lossy);
            assert_eq!(strain.until, Duration::ZERO, "{lossy} of {clients}");
        }
    }

    #[test]
    fn one_lossy_host_lengthens_only_if_no_other_renews() {
        for (lossy_hosts, lossy, lengthens) in [(1, 100, false), (2, 100, true), (1, 200, true)] {
            let mut strain = Strain::default();
            let host_of = |client| {
                host(if client < lossy {
                    client % lossy_hosts
                } else {
                    client
                })
            };
            renew_from(host_of, &mut strain, 0, 2000, (200, 0));
            renew_from(host_of, &mut strain, 2000, 20_000, (200, lossy));
            assert_eq!(strain.until > Duration::ZERO, lengthens, "{lossy_hosts}");
        }
    }

    #[test]
    fn a_queue_on_the_link_lengthens_only_if_packets_are_lost_too() {
        for (queue_ms, resent, lengthens) in [(30, 100, true), (30, 10, false), (0, 100, false)] {
            let mut strain = Strain::default();
            for look in 0..4 {
                let packets = || Some((1_000_000 + 1000 * look, resent * look));
                strain.note_link(queue_ms * MS, look * 300 * MS, packets);
            }
            assert_eq!(strain.lengthens(900 * MS), lengthens);
        }
    }

    #[test]
    fn a_burst_that_costs_every_connection_a_packet_or_two_lengthens_nothing() {
        let (mut strain, mut samples) = (Strain::default(), [Sample::default(); 200]);
        for turn in 0..2000 {
            let (now, renewals) = (turn * 10 * MS, 1 + turn / 200);
            let packets = || Some((3 * renewals, 2 * renewals));
            strain.note_renewal(&mut samples[turn as usize % 200], host(0), now, packets);
            // Each 5 s, it fills the link for 300 ms.
            let queue = u32::from(turn % 500 < 30) * 50 * MS;
            strain.note_link(queue, now, || Some((turn * 100, turn * 20)));
        }
        assert_eq!(strain.until, Duration::ZERO);
    }

    #[test]
    fn rounds_that_stay_slow_lengthen_and_those_of_one_outage_do_not() {
        let mut strain = Strain::default();
        // All began in an outage of 6 s, and took 3 s to work off.
        for began in (0..6000).step_by(30) {
            let ended = 6000 + began / 2;
            strain.note_round((ended - began) * MS, ended * MS);
        }
        strain.note_round(5 * MS, 9000 * MS);
        for ended in [10_000, 30_000, 50_000] {
            strain.note_round(1000 * MS, ended * MS);
        }
        assert_eq!(strain.until, Duration::ZERO);
        strain.note_round(1000 * MS, 52_700 * MS);
        assert!(strain.lengthens(57_000 * MS) && !strain.lengthens(58_000 * MS));
    }
}
