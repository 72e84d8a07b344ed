//! An edge's side of health, the lease clock, write credit and the topology.
//!
//! An edge has no part in consensus, and so no [`Core`](crate::Core). But it is judged like a replica,
//! by the same monitors and the same table, and it sends the same load report and listing.

use std::time::Duration;

use rand::SeedableRng;
use tidewater_flow::credit::Grant;
use tidewater_flow::placement::Reading;
use tidewater_wire::NodeId;

use crate::clock::Loads;
use crate::context::Context;
use crate::feed::gossip::TopologyGossip;
use crate::health::{LAGGING, LagMonitor, LinkMonitor, Report, Symptom};
use crate::proto::Load;
pub use crate::proto::{EdgeAdvice, EdgeReport};
use crate::voter::grants::Grants;
use crate::{Config, Limits, Listing, Profile, Seed, Topology};

pub struct EdgeMonitor {
    cx: Context,
    lag: LagMonitor,
    /// Only for its count of missed beats.
    beats: LinkMonitor,
    next_beat: Duration,
    loads: Loads,
    gossip: TopologyGossip,
    grants: Grants,
    voters: u32,
    source: Option<NodeId>,
    is_lost: bool,
    is_current: bool,
    /// When it last was current.
    current_at: Option<Duration>,
}

/// What an edge measures of its way to the log.
#[derive(Clone, Copy, Debug, Default)]
pub struct EdgeSigns {
    /// The node that now feeds it.
    pub source: Option<NodeId>,
    /// How long ago it heard from any node that could, if it knows of one.
    pub unheard_for: Option<Duration>,
    /// How long ago it asked for its last confirmed read, if it has had one.
    pub staleness: Option<Duration>,
    /// How long its reads take to be confirmed, apart from its source's own lag.
    pub round_trip: Duration,
    /// The part of that which is spent behind its feed.
    pub backlog: Duration,
    /// How long its oldest renewal has waited for the log.
    pub renewal_wait: Duration,
}

impl EdgeMonitor {
    pub fn new(
        profile: Profile,
        heartbeat: Duration,
        election_timeout: Duration,
        now: Duration,
    ) -> Self {
        let id = NodeId(profile.member);
        let config = Config {
            id,
            member: id,
            boot: id.0,
            seed: Seed {
                secret: [0; _],
                time: Duration::ZERO,
            },
            heartbeat,
            election_timeout,
            is_election_timeout_fixed: false,
            replica: true,
            trusts_disk: false,
            limits: Limits::default(),
        };
        let cx = Context::new(config, SeedableRng::seed_from_u64(id.0), now);
        let mut gossip = TopologyGossip::default();
        gossip.profile = Some(profile);
        Self {
            loads: Loads::new(&cx.timing),
            cx,
            lag: LagMonitor::default(),
            beats: LinkMonitor::default(),
            next_beat: now,
            gossip,
            grants: Grants::default(),
            voters: 1,
            source: None,
            is_lost: false,
            is_current: false,
            current_at: None,
        }
    }

    /// Call it more often than once a heartbeat.
    pub fn observe(&mut self, callers_now: Duration, signs: EdgeSigns) {
        self.loads.note_pause(self.cx.advance(callers_now).pause);
        let (now, timing) = (self.cx.now, &self.cx.timing);
        let former = std::mem::replace(&mut self.source, signs.source);
        if former.is_some() && former != signs.source {
            self.loads.note_moved(now);
        }
        // Only to date the move: an edge is listed with each report.
        self.gossip.take_listing_turn(&self.cx, signs.source);

        let staleness = signs.staleness.unwrap_or(Duration::MAX);
        let lapsed_for = (self.current_at.filter(|_| !self.is_current)).map(|at| now - at);
        self.is_current = staleness < timing.health.current_for
            && timing.health.lets_replica_serve(staleness, lapsed_for);
        self.current_at = self.is_current.then_some(now).or(self.current_at);
        // One that is only between sources is stale through the last one's fault.
        let silence = timing.replica.source_silent_after;
        self.is_lost = self.current_at.is_some()
            && signs.source.is_none()
            && signs.unheard_for.is_none_or(|it| it >= silence)
            && staleness >= silence + timing.health.read_probe_gap;

        if callers_now >= self.next_beat {
            let heartbeat = self.cx.config.heartbeat;
            self.next_beat = callers_now + heartbeat;
            self.beats.beat(callers_now, heartbeat, &[], None);
        }
        // One that is paused again and again lags, though it is prompt whenever it looks.
        let stutters = self.beats.missed_beats() >= timing.election.late_beats;
        self.lag.link = signs.round_trip.max(LAGGING * u32::from(stutters));
        self.lag.apply = signs.backlog;
        let queued = (signs.renewal_wait).saturating_sub(self.grants.usual_sync() * 2);
        self.lag.note_renewal_delay(now, queued, &timing.health);
        self.lag.observe(now, self.is_current, &timing.health);
        self.loads.observe(now, &self.lag, self.is_current);
    }

    /// As in [`Core::report_front_end`](crate::Core::report_front_end).
    pub fn report_front_end(&mut self, lag: Duration, has_clients: bool) {
        (self.lag).note_front_end(self.cx.now, lag, &self.cx.timing.health);
        if has_clients {
            self.loads.note_clients(self.cx.now);
        }
    }

    pub fn report_clients(&mut self, reading: Reading) {
        self.gossip.set_reading(reading);
    }

    pub fn report_written(&mut self, weight: u64) {
        self.grants.note_written(&self.cx, weight);
    }

    pub fn health(&self) -> Report {
        (self.lag.symptoms(self.cx.now))
            .with(Symptom::NotCurrent, !self.is_current)
            .with(Symptom::OutOfReach, self.is_lost)
    }

    pub fn has_served(&self) -> bool {
        self.current_at.is_some()
    }

    pub fn grant(&self) -> Grant {
        self.grants.grant(&self.cx, self.voters)
    }

    pub fn topology(&self) -> &Topology {
        self.gossip.topology()
    }

    /// For its source.
    pub fn report(&mut self) -> EdgeReport {
        let (cx, health) = (&self.cx, self.health());
        let load = Load {
            writers: self.grants.writes_much(cx.now).into(),
            ..self.loads.sum(cx.now, health)
        };
        let listing =
            (self.gossip.own_listing(cx, &self.lag, self.has_served())).map(|it| Listing {
                is_edge: true,
                is_serving: self.is_current,
                last_move: Some(self.gossip.last_move(cx)),
                write_demand: self.grants.meter.demand(cx.now),
                ..it
            });
        self.stamp(load, listing)
    }

    /// For a source that it has left, which would otherwise take its silence for a death.
    pub fn farewell(&self) -> EdgeReport {
        self.stamp(Load::default(), None)
    }

    fn stamp(&self, load: Load, listing: Option<Listing>) -> EdgeReport {
        EdgeReport {
            id: self.cx.config.id.0,
            load: Load {
                boot: self.cx.config.boot,
                sent_ms: self.cx.now.as_millis() as u64,
                ..load
            },
            listing,
        }
    }

    pub fn take_advice(&mut self, advice: EdgeAdvice) {
        (self.grants.latest, self.grants.fleet_size) = (advice.grant, advice.fleet_size);
        self.voters = advice.voters;
        if let Some(topology) = (advice.topology).filter(|it| self.gossip.is_news(&self.cx, it)) {
            (self.gossip).adopt(&self.cx, topology, &mut self.lag, &mut self.grants);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Shedding;

    const MS: Duration = Duration::from_millis(1);

    /// Whom an edge sends away as it gives up a source that has been silent for 1.5 s.
    fn shedding_between_sources(unheard_for: Option<Duration>) -> Shedding {
        let mut monitor = EdgeMonitor::new(Profile::default(), 100 * MS, 1000 * MS, Duration::ZERO);
        for beat in 0..=15 {
            let signs = EdgeSigns {
                source: (beat < 15).then_some(NodeId(0)),
                unheard_for,
                staleness: Some(beat * 100 * MS),
                ..EdgeSigns::default()
            };
            monitor.observe(beat * 100 * MS, signs);
        }
        monitor.health().shedding()
    }

    #[test]
    fn an_edge_sends_starts_away_only_once_it_has_lost_every_source() {
        assert_eq!(shedding_between_sources(Some(100 * MS)), Shedding::Nobody);
        assert_eq!(shedding_between_sources(Some(1500 * MS)), Shedding::Starts);
        assert_eq!(shedding_between_sources(None), Shedding::Starts);
    }
}
