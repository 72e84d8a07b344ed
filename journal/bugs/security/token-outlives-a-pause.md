# A node that woke from a pause took a token that had ended (core-66)

> Area: security. Status: current. Result: A node whose state may be old catches up before it takes a token.

**Found by** a test of `5bd4815` on real processes (core-66).

**How it showed.** A put waited in a paused node's socket, with a token that had ended meanwhile. It was written as the node woke. That node then reported the token as in use, and it worked on every node again.

**Cause.** A node catches up before it judges a token that it does not know. It knew this one, by the lease clock of before its pause.

**Fix.** It also catches up first whenever its state is older than a current node's may be.

**Cost.** One confirmation for each call with a token, just after a pause of over 3 s.

**Test.** `a_node_that_wakes_takes_no_token_that_ended_while_it_was_paused`.

## Left open

core-63 has since [gone with the dated tokens](../../oldest-peer.md).

- **core-63.** A node that restarts within a TTL of an upgrade from 0.1.0 refuses the tokens that were dated by the wall clock, until their use is reported. It cannot tell when the format rose.
  Taking dates after every start would let a wrong clock revive old tokens for the life of the cluster. A note in the state would do, and was not built.
- **core-68.** A client that renews its certificate and comes back at another node, under a name of its own, counts as lost. So expired connections are closed ever more slowly, as in K38.
  Counting any newer certificate as a return was rejected: one operator's polling would then disconnect a whole fleet whose certificates had expired unrenewed. Nodes would have to share returns.
