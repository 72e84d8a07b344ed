# etcd's Go `Campaign` told a lapsed candidate that it had won (X10)

> Area: leases. Status: current. Result: The read by which a lapsed candidate would win fails.

**How it showed.** B waits behind A in `concurrency.Election`. B's lease ends, C lines up, and A resigns. Both B and C are told that
they lead. Pausing B for its TTL is enough. etcd does the same.

**Cause.** The client wins when a read of "the newest key created before mine" is empty. It never looks at its own key again.

**Fix.** That read names the candidate's token, less one, so the node looks for the key. If the read is empty and no key under the
prefix has that token, the node reads that one revision from history. If it created a candidate's key, the read fails.

| Option | Outcome |
|---|---|
| Fail every empty read of that form whose token has no key | It also fails a program that asks for the entry before a deleted one in any other list |
| Ask history, and answer if the revision is compacted | A standby waits for days, and its watch outlives compaction. The usual lapsed candidate would still win |
| Remember ended tokens in the state | It needs a format, costs every expiry in a blip, and must forget at some point too |
| **Ask history, and fail if it cannot say** | Chosen. The error is "compacted", or Unavailable while the node fetches history. A prefix whose oldest key is no contender's is spared |

A key with an empty value is taken for a `Mutex`, which checks its own key afterwards and returns `ErrSessionExpired`. Programs compare
with that error, and no error from the server equals it.

**Tokens that an import skipped.** A candidate that lined up on etcd after its snapshot was still told that it had won, in two ways. The
check for waiters from a lost history knew only the newer of an import's two skipped spans, which showed with `--hold-grants=0s`. And that
check ends after ten minutes, when history answered that the token had made no key. A skipped token now counts as a compacted one.

**Cost.** A waiter's read makes one more search of the tree. Only a read without a live key goes to history. Apply is unchanged.

**Left.** A `Campaign` with an empty value. A lapsed `Mutex` whose token is compacted gets "compacted" in place of `ErrSessionExpired`.

**Tests:** `tests/go/front/lapsed_test.go`.
