//! Which builds this one speaks to.
//!
//! It shares a cluster only with the last release and later builds, so no message asks what its receiver
//! understands. What is logged or stored still goes by the cluster's format, which may be any: a peer of
//! the last release could pass it on to an older one, and a node may go back until the format has risen.

/// The newest format of 0.5.0, the oldest version that can be upgraded node by node.
const OLDEST_PEER_FORMAT: u32 = 6;
/// That of 0.3.0. A cluster that has been restored or taken over may return on the release that it last
/// ran, and must still find its successor.
const OLDEST_STRANGER_FORMAT: u32 = 3;

/// Both ends log a refusal, so it says "one end" and not "this node".
const TOO_OLD: &str = "one end runs a build older than 0.5.0 (format 6), which cannot share a \
     cluster with a build newer than that: upgrade every member and replica to 0.5.0 first, or stop \
     all nodes and start them all on the newer build. See docs/upgrading.md";

/// Judges a peer at the handshake, by the newest format that it knows. A stranger's call names no
/// cluster, and carries neither entries nor votes.
pub(super) fn check_peer(
    peer_format: u32,
    cluster_format: u8,
    is_strangers_call: bool,
) -> Result<(), String> {
    let oldest = match is_strangers_call {
        true => OLDEST_STRANGER_FORMAT,
        false => OLDEST_PEER_FORMAT,
    };
    if peer_format < oldest {
        Err(TOO_OLD.into())
    } else if peer_format < cluster_format.into() {
        Err("the cluster has moved to a newer format than one end knows: upgrade it".into())
    } else {
        Ok(())
    }
}
