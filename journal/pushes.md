# Pushes: configuration that is changed whole, signed and undone

> Area: operations. Status: current. Result: One log command makes a push and its record, so the author and the old values are the server's word.

**Problem.** In a trial with 300 keys, a loop of `put` took 56 s and `render` reloaded five mixed configurations. Nothing said who had changed a key, and putting
the old keys back silently overwrote a later fix. History lasts four hours, so it cannot carry an undo.

| Design | Verdict |
|---|---|
| Nested transactions from the command, with the record as one more put | No server change, and works on etcd. But the pusher must be able to write its own record, so it can name any author, and erase the trail. 10,000 values of 256 B are also twice `--max-request-bytes` |
| The front end builds that transaction, and proposes it as the server | Rights and users' limits would be checked before the log, and not in it. A push could land after its author's rights were withdrawn |
| **A command of its own, in format 7** | Chosen. The state checks the caller, reads the old values and writes the record. It reuses the transaction's plan, limits and writer |

- **The condition covers the whole prefix,** not only the keys that change. With a condition for each key, two rivals that change different files both succeed, and leave a mixture of their folders.
  Leased keys are left out of it, or a prefix with registrations could never be pushed.
- **A repeat is recognised by an id in the record's key.** The condition alone is not enough: after a push that only adds keys, and their deletion, it holds again.
- **`revert` compares values, not revisions.** Otherwise undoing the newest push would count as an edit, and block the undoing of the one before.
- **Records lie outside tenants' prefixes,** or watchers would get them. So they escape tenants' limits, and are capped together at an eighth of the quota. Dropping the oldest
  instead would let one tenant erase everybody's trail.
- **The limit is the same for old values as for new,** since an undo is a push. See [the bug](bugs/operations/push-too-large-to-undo.md).
- `render` already read every key at one revision, and needed no change.
