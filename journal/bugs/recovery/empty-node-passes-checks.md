# Health checks passed on a node that had nothing (0.4/upgrade-1, 0.4/upgrade-4)

> Area: recovery. Status: current. Result: No check under `/readyz` passes on a member before it has caught up once.

**Found by** following the manual's procedures on real processes.

**How it showed.** Three disks were replaced in turn, each once `/readyz/history` passed on the last. It passed 0.1 s after each start, and the store was lost. Separately, `/readyz/serializable_read` passed on a cut-off node that refused every read, because authentication was on.

**Cause.** Each check looked for a sign of trouble, and passed without one. An empty node has no gap in its history, no alarm and no learner's role. The history check also passed once its wait had merely been given up: after 5 s of silence, 10 s of failure, on a full disk, or if most voters would have waited. The read check knew of the refusal, and returned it as a remark.

**Fix.** No check under `/readyz` passes on a member before it has caught up once. `/readyz/history` needs a positive fact: the node has served, with its vote, and with no gap and no history held only in memory. `/readyz` as a whole keeps the excuses, since load balancers go by it, and `?verbose` says when it uses one.

`status`, `/health`, the gRPC check and systemd's notice already needed the node to serve. `rollout.sh` goes by `/readyz`, and replaces no disk. None of them changed.

**Not chosen.** Failing only until the node has its vote would have left the excuses, so a slow peer could still cost the history.

**Cost.** The manual said both that the check allows the next replacement, and that it never fails on a majority. Where most members lack history those contradict, so the second now holds for `/readyz` only. A member with no room for all of the history never passes, just as it fails `status`.

**Left.** A pod that `rollout.sh 1` holds back gets the new image if something else evicts it. That is from reading, and the manual now says so.

**Tests.** `every_disk_can_be_replaced_as_soon_as_the_last_passes_its_history_check`, `a_node_that_has_not_caught_up_passes_no_check_of_readiness` and `it_answers_nobody_by_rules_that_may_have_changed`, which used to wait for the false pass. All three fail on `bc9ab468`.
