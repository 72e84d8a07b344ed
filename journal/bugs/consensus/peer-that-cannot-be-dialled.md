# No snapshot came from a peer that could not be dialled (core-15)

> Area: consensus. Status: current. Result: If the dial fails and the peer's own control link is alive, the caller asks on that link to be called back (`peer/callback.rs`).

**Found by** the core tester's script (core-15).

**How it showed.** A voter needed a snapshot, and the only other one up could dial out but not be dialled. The two were a connected majority, and committed nothing.

**Cause.** Consensus works over a link that either end has dialled, but a call needed a connection from the caller.

**Fix.** If the dial fails and the peer's own control link is alive, the caller asks on that link to be called back (`peer/callback.rs`). That covers history, values and hashes too.

**Cost.** Each such call first waits for its own dial to fail, for up to 4 s. It needs format 3, since an older release closes a link on a frame that it does not know. A node that is still enrolling or repairing its log has no links, and must dial.

**Test.** `a_snapshot_comes_from_the_only_peer_though_it_cannot_be_dialled`.
