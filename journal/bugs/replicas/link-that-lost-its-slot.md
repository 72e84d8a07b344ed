# A replica never served again after a second link in its name

> Area: replicas. Status: current. Result: When a slot's link closes, so do the links that it ousted.

**Found by** the second recorded check of the core (`0.4/core2-2`).

**How it showed.** A cut of 6 s as the replica dialled, or a clone of it that ran for 5 s, left it refusing every call until it was restarted.

**Cause.** A newer link takes the older one's slot. When the newer closed, the slot stayed empty. The older was still pinged, so its peer never dialled again, and no voter dials a replica.

**Fix.** When a slot's link closes, so do the links that it ousted. Giving the slot back was not built: messages were lost meanwhile, and only a closed link tells both ends so.

**Test.** `a_peer_is_up_again_after_another_link_in_its_name_has_come_and_gone`.
