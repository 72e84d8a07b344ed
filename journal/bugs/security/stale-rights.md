# Rights were checked once, or against a copy that was behind

> Area: security. Status: current. Result: With authentication on, a node confirms that it is current first.

**Found by** the access check (access-1, access-2, access-3, access-6, access-7, access-8, access-17), the recorded check (record-2),
and reading (K37).

| Finds | How it showed | Fix |
|---|---|---|
| access-6, access-7, record-2 | A node that lagged honoured a withdrawn right, or denied a granted one | While authentication is on, `Call::confirm_rules` comes before every read, renewal, Lock call and turn of new watches |
| K37 | A node that was cut off did so for as long as the cut lasted | It answers no reads while authentication is on, and Status and `/readyz` say so |
| access-2, access-3 | An ended token went on renewing and opening watches; renewals did not keep a token alive | Each renewal and new watch checks and uses the token again |
| access-1 | A backup that had waited held data from after its caller lost the right | The right is checked before each message |
| access-8 | A waiter that could no longer write was granted the lock | Both rights are checked at each look at the line |
| access-17 | After `auth disable`, an open stream from beyond loopback renewed any lease | A known caller is checked for that too |

The cause was one: `Call` found its caller once, and judged it by the node's own rules without asking whether those were current.

**What cannot be had.** A cut-off node cannot know whether a right was withdrawn, so it cannot both honour every withdrawal and answer serializable reads. Withdrawals win while
authentication is on. A node that has not yet heard of `auth enable` still answers serializable reads.

Cost, with authentication on: a serializable read, a renewal, a Lock call and a turn of new watches each wait for one more round of
confirmation, which a shard's calls share. A stream of renewals under a `jwt` ends at the token's TTL, as with etcd.

**Tests:** `tests/go/front/rights_test.go`. access-17 shares the mechanism that `TestEndedTokenOpensNoWatchAndRenewsNoLease` shows.

## A regression: front-21

Refusing only the new watch broke etcd's Go client, which keeps one stream for all its watches and logs in only for a new stream. One
TTL after its first watch it could open no other, and wait for no `Mutex`. (etcd 3.7.5 does that too.) The stream now ends with
Unavailable, so the client logs in and resumes. Test: `TestGoClientOpensWatchesAfterItsStreamsTokenHasEnded`.
