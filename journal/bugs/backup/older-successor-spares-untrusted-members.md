# The successor of a takeover that 0.4.0 made spares lost members that it does not trust

> Area: backup. Status: current. Result: Open: such a successor cannot be told from a clone.

**Found by** a tester's script on real processes (`0.4/fix19-1`). It is open.

**How it showed.** A takeover was made on 0.4.0. The successor was upgraded, and revoked the lost members' certificates or was given peer TLS. They returned, and both clusters granted one lock.

**Cause.** Only a takeover that is declared real [calls nodes that it does not trust](revocation-kept-the-old-site-alive.md). A plan of 0.4.0 never is. That release has `--no-rehearsal`, but does not record it. It spares revoked members too. It did stop plain ones, since it dialled a plain URL without TLS, so that case is a regression.

**Why no rule can stop them and spare production.** Take two histories.

1. Two of three voters are lost. The third takes over on 0.4.0, is upgraded, and is given peer TLS. The two return.
2. The whole cluster is cloned at the same addresses, and the clones serve. The same steps are taken on them. Then the third clone reaches production while its own original is down.

The plan of 0.4.0 has two marks. `is_rehearsal` needs `--rehearsal`, which neither run was given, and `may_be_copy` is false for any node that has served where it runs. So the successor's folder holds the same in both histories. The two callees hold the same too, and in both they cannot reach the founder's original. Whatever stops them in the first history stops production in the second. Waiting does not help, since the original may stay down for any time. Believing an untrusted answer does not either, since that answer is the same in both. Revocation in place of peer TLS changes nothing in this. Only a new statement by the operator could tell the two apart.

The second history was run on real processes, once with each build:

| The clone runs | It calls untrusted nodes | Production |
|---|---|---|
| 0.4.0 | At plain URLs | Stopped |
| b09b9d6e | Yes | Stopped |
| 646830ef | No | Went on |

A clone that trusts production does stop it in that history, as the manual says. That was not extended to clones that certificates keep apart from it.

**What changed.** A plain lost member hung up on the TLS handshake, which passed for silence. The successor now greets it without TLS, tells it nothing, and logs the warning that a bad certificate gets. That is no fix.

**Test.** `tests/known-bugs/takeover/successor_of_an_older_takeover.py` shows the bug, and requires the warning.
