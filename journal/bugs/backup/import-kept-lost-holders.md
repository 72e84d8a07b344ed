# An import let two clients hold a lock without end

> Area: backup. Status: current. Result: An import ends sessions as a restore does: new lease ids, leased keys created again, and a hold.

**How it showed (K10).** A session from before etcd's snapshot took a lock after it. The import kept the session and lacked the key.
The holder went on renewing while another client got the lock.

**Cause.** Keeping sessions was the default, and is safe only if the operator has stopped every writer. Nothing asked whether they had.

**Fix.** An import ends sessions as a restore does: new lease ids, leased keys created again, and a hold. `--keep-sessions` is the
operator's word that nobody wrote after the snapshot.

A restore compacts everything before its jump. An import keeps history, so the keys' new revisions needed a place:

| Option | Outcome |
|---|---|
| Compact, as a restore does | Every watcher lists again, and the history is lost, to protect only the leased keys |
| Change each key's lease in place | A token that ended after the snapshot matches again |
| Create the keys again before the jump | etcd may have used those revisions |
| Create them between the two jumps, which then formed one span | Reads at those revisions fail, and a wiped member fills them in as empty: a silent gap |
| **The same, with two spans** | Chosen. A watcher gets one put for each leased key, and no deletion |

**Cost.** A careful move from etcd needs one more flag. Without it, nothing is granted for the snapshot's longest TTL, and at least a minute.

**Tests.** `an_import_ends_sessions_and_tokens_and_keeps_history`, `changes_between_an_imports_two_jumps_stay_readable`.
