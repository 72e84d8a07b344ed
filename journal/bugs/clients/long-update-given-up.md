# A Rust client gave up a long update of its views

> Area: clients. Status: current. Result: A confirmation is waited for as long as a response keeps arriving.

**Found by** a relay that passed 50 KB a second. A change of 900 KB took 33 s to reach a view on `Attach`, and 19 s on a watch.

The request that confirms the views stood behind the update. After 10 s the client took its stream for mute, left the node, and had
the whole update sent again. It now waits while pieces of an unfinished response come. Whole short responses do not count, so a node
that delivers changes and confirms nothing is still left.

**Test:** `library::attached::a_long_update_on_a_narrow_link_is_not_given_up`.
