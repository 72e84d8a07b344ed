//! Which builds this one shares a cluster with.
//!
//! Folders of every format open, so a cluster of this build may be in any format. But this build never
//! speaks to a build that knows less than format 3, and has no code for doing so.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tidewater_wire::NodeId;

/// The newest format of 0.3.0 (commit d0e4c37), the oldest version that can be upgraded node by node.
const OLDEST_PEER_FORMAT: u32 = 3;
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// Both ends log a refusal, so it says "one end" and not "this node".
const TOO_OLD: &str = "one end runs a build older than 0.3.0 (format 3), which cannot share a \
     cluster with a build newer than that";
const WAY_TO_UPGRADE: &str = "upgrade every member and replica to d0e4c37 first (version 0.3.0), \
     or stop all nodes and start them all on the newer build. See docs/upgrading.md";

/// Judges a peer at the handshake, by the newest format that it knows.
pub(super) fn check_peer(peer_format: u32, cluster_format: u8) -> Result<(), String> {
    if peer_format < cluster_format.into() {
        Err("the cluster has moved to a newer format than one end knows: upgrade it".into())
    } else if peer_format < OLDEST_PEER_FORMAT {
        Err(format!("{TOO_OLD}: {WAY_TO_UPGRADE}"))
    } else {
        Ok(())
    }
}

/// Drops what a 0.3.0 peer sends while the cluster is in format 1.
///
/// That peer may also be linked to nodes of 0.1.0, which would stop at the entries that this build
/// proposes. The handshake cannot tell: it does not name the cluster's format, and this node's own
/// membership may be from before an upgrade. But each consensus message starts with that format.
///
/// The link answers each with this build's format, or the cluster would wait for that for ever.
pub(super) struct Format1Filter {
    cluster_format: Arc<AtomicU8>,
    warned_at: Option<Instant>,
}

impl Format1Filter {
    /// `None` if nothing from this peer can ever need dropping.
    pub fn for_peer(peer_format: u32, cluster_format: &Arc<AtomicU8>) -> Option<Self> {
        (peer_format == OLDEST_PEER_FORMAT && cluster_format.load(Relaxed) <= 1).then(|| Self {
            cluster_format: Arc::clone(cluster_format),
            warned_at: None,
        })
    }

    pub fn drops(&mut self, peer: NodeId, message: &[u8]) -> bool {
        let drops = message.first() == Some(&1) && self.cluster_format.load(Relaxed) <= 1;
        if drops && (self.warned_at).is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
            self.warned_at = Some(Instant::now());
            tracing::warn!(
                %peer,
                "ignoring a peer of version 0.3.0, because the cluster is still in format 1 and may \
                 have nodes of 0.1.0: {WAY_TO_UPGRADE}"
            );
        }
        drops
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_d0e4c37_peer_is_ignored_until_either_end_knows_that_the_cluster_has_left_format_1() {
        let (cluster_format, peer) = (Arc::new(AtomicU8::new(1)), NodeId(2));
        assert!(Format1Filter::for_peer(4, &cluster_format).is_none());
        let mut filter = Format1Filter::for_peer(3, &cluster_format).unwrap();
        assert!(filter.drops(peer, &[1, 0]));
        assert!(!filter.drops(peer, &[2, 0]));
        cluster_format.store(2, Relaxed);
        assert!(!filter.drops(peer, &[1, 0]));
        assert!(Format1Filter::for_peer(3, &cluster_format).is_none());
    }
}
