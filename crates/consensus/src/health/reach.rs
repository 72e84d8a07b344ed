//! Whether this voter can reach a majority right now, and whether others are served while it is not.
//!
//! [`LinkMonitor`](super::LinkMonitor) judges the last three seconds, which suits the choice of a
//! leader. A client that is starting cannot wait that long, so this monitor judges the newest probes.
//!
//! ```text
//!                          a majority's echoes    this node's reads    a peer's reads
//! an ordinary election     prompt                 wait                 wait            no symptom
//! cut off, or all down     none                   wait                 unknown         out of reach
//! a very late link         late                   late                 confirmed       out of reach
//! no path to the leader    prompt                 wait                 confirmed       bypassed
//! ```
//!
//! Everything is counted in heartbeats at which this node was awake, so its own pauses do not count.

use std::collections::BTreeMap;

use tidewater_wire::NodeId;

/// A peer is very late once this many probes wait for it. At the default heartbeat that is 400 ms,
/// which is more than distance explains.
const VERY_LATE_PROBES: u64 = 4;
/// A peer is silent once this many heartbeats have brought no echo from it.
const SILENT_BEATS: u64 = 5;
/// A node is bypassed after this many heartbeats in which a peer was served and it was not. A peer's
/// word outlasts its leader by three heartbeats and its path, so an election does not get this far.
const BYPASSED_BEATS: u32 = 10;
/// A lossy link is out of reach only now and then, so a node stays outdone for this many heartbeats.
const OUTDONE_BEATS: u32 = 10;

#[derive(Default)]
pub struct ReachMonitor {
    peers: BTreeMap<NodeId, Peer>,
    /// The number of this node's last probe.
    sent: u64,
    /// A peer has said since the last heartbeat that its reads are being confirmed.
    is_peer_served: bool,
    bypassed_beats: u32,
    is_out_of_reach: bool,
    /// For how many more heartbeats the node counts as outdone.
    outdone_beats: u32,
}

struct Peer {
    /// The number of the newest probe that the peer has echoed.
    answered: u64,
    /// The number of this node's last probe when that echo came.
    heard_at: u64,
}

/// What the other monitors have found at a heartbeat.
#[derive(Clone, Copy)]
pub struct Findings {
    /// One of this node's own reads has just been confirmed.
    pub is_served: bool,
    pub are_links_late: bool,
    pub are_others_well_linked: bool,
}

impl ReachMonitor {
    pub fn note_echo(&mut self, from: NodeId, number: u64) {
        if let Some(peer) = self.peers.get_mut(&from).filter(|_| number <= self.sent) {
            (peer.answered, peer.heard_at) = (peer.answered.max(number), self.sent);
        }
    }

    pub fn note_served_peer(&mut self, from: NodeId) {
        self.is_peer_served |= self.peers.contains_key(&from);
    }

    /// Judges the other `voters`, just before they are sent the probe with this `number`.
    pub fn beat(&mut self, number: u64, voters: &[NodeId], findings: Findings) {
        let sent = number - 1;
        self.peers.retain(|peer, _| voters.contains(peer));
        for &voter in voters {
            self.peers.entry(voter).or_insert(Peer {
                answered: sent,
                heard_at: sent,
            });
        }
        let is_silent = self.lacks_majority(|peer| sent - peer.heard_at >= SILENT_BEATS);
        // Where most voters' links are late, there is no better place for their clients.
        let is_very_late = findings.are_others_well_linked
            && self.lacks_majority(|peer| sent - peer.answered >= VERY_LATE_PROBES);
        self.bypassed_beats = match findings.is_served {
            true => 0,
            false => (self.bypassed_beats).saturating_add(self.is_peer_served.into()),
        };
        // A follower needs only its leader, however many of the other voters are silent.
        self.is_out_of_reach = match is_silent {
            true => !findings.is_served,
            false => is_very_late,
        };
        self.outdone_beats = match (findings.are_links_late, self.is_out_of_reach) {
            (false, _) => 0,
            (true, true) => OUTDONE_BEATS,
            (true, false) => self.outdone_beats.saturating_sub(1),
        };
        (self.sent, self.is_peer_served) = (number, false);
    }

    /// Whether a majority is silent, or very late while it answers half of the other voters promptly.
    pub fn is_out_of_reach(&self) -> bool {
        self.is_out_of_reach
    }

    /// Whether the links have stayed worse than another voter's, and have lately been out of reach.
    pub fn is_outdone(&self) -> bool {
        self.outdone_beats > 0
    }

    /// Whether other voters have long been served while this one was not.
    pub fn is_bypassed(&self) -> bool {
        self.bypassed_beats >= BYPASSED_BEATS
    }

    fn lacks_majority(&self, is_lost: impl Fn(&Peer) -> bool) -> bool {
        let voters = self.peers.len() + 1;
        let lost = self.peers.values().filter(|peer| is_lost(peer)).count();
        voters - lost <= voters / 2
    }
}
