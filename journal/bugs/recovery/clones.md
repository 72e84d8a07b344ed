# A block-level clone gave two majorities (members-12, K6)

> Area: recovery. Status: current. Result: A node away from its member's URLs asks there first.

What this entry calls impossible has since been fixed: see [bare-majority.md](../../bare-majority.md).

**Found by** a review of the known limits (K6), and a test of membership on real processes (members-12).

**How it showed.** The network was split into {n1, n2} and {n3, a clone of n2}. Both sides let a client create the same key.

**Cause.** The clone has its original's incarnation and birthmark, and passed the survey by waiting 3 s. A peer that heard both only logged it.

**Fix.**

- A node that is not at its member's peer URLs first asks there, and waits while its own incarnation answers. If nothing does, it needs answers from a majority of the voters without itself, or a membership that has moved it. So it never starts on a minority's side. A member that `member update` has moved, or whose old URL still leads to it, starts as before.
- A peer that hears two runs of one incarnation drops the messages of both, from about a second after the second appears until one falls silent.

**What cannot be fixed.** Take a clone at the same URL, as with a restored virtual machine, that only n3 reaches, and let n3 reach neither n1 nor the original. Then n3 and the clone hold and hear exactly what n3 and n2 would after a power cut that left n1 dark, and those must serve (P8). A machine's serial number in the birthmark would tell most clones, but would also take the vote from a volume that moves with its pod. A clone at another URL that starts while its original is cut off from everyone is taken for a move, and is ignored together with its original by each peer that later hears both.

**Cost.** A voter that was moved without `member update` does not start beside a bare majority by itself. At first it then had no way out, since `member update` needed its vote (disks-23, found by a test of this fix). Nothing that it can see tells it from the clone above, so the way out is the operator's word, `--member-moved`. It also asks the URLs in its flags, so that two moved voters hear each other. A cloned member counts as down while both run.

**Tests.** `node::a_voter_away_from_its_urls_needs_a_majority_without_it_or_an_update`, and `mesh::tests::two_runs_of_one_incarnation_are_both_ignored_until_one_stops`.
