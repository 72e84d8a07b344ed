# A takeover gave up on a lender that was busy with the founder itself

> Area: backup. Status: current. Result: History is lent only after the pledges, and the lending before the plan is deleted.

[A takeover borrowed history](takeover-dropped-a-survivors-history.md) in two ways: before the plan if all survivors ran, and otherwise after the pledges. The first way had two bugs.

| Id | How it showed | Cause |
|---|---|---|
| `0.4/takeover-15` | At a load average of 130, its script lost all history in 5 runs of 6 on 0.5.0 | A node sends history to one caller at a time. The founder's own background fetch held that turn, so the takeover's three tries were refused within 0.3 s. No part had arrived whole by then, so it concluded that there was nothing to fetch |
| `0.4/fix12-8` | The last change was not lent, and so all history was dropped | A running survivor lends only what it has applied. After a restart its log may not say that its last entry is committed |

The first guess for `takeover-15` was the limit of 30 s. The founder's debug log showed the refusals instead.

The script also has a race of its own. It kills the only voters that have the last put, and counts on the founder having fetched that change first. If it has not, no survivor has it, and "compacted" is the right answer. With a lease grant in place of that put, 0.5.0 lost history in 2 runs of 5, and the fix in none of 5 beside them.

| Option | Outcome |
|---|---|
| Count a refusal as progress, and lend after the pledges too if a survivor has entries that it has not applied | Two more rules, and two waits of 30 s. The second half was written, and dropped when the first bug was traced |
| **Always lend after the pledges** | Nothing else fetches then, and the plan shows which entries are committed. Chosen |

That deletes one call between nodes, two fields of their report, and the command's count of vain tries.

**Cost.** If the founder lacks history, the takeover now always waits while the lenders read their folders, and the whole 30 s for one that dies after its pledge. A takeover whose founder has all history is unchanged.

**Left.** A lender's last entries count as committed only if some survivor has applied a later entry of the same term. If the lead has changed since, they cannot be told from a deposed leader's. Comparing them with the founder's log was the first idea, but a founder that lacks those changes has trimmed those entries or never had them.

**Tests.** `TestFounderFetchesAChangeThatItsLenderDoesNotKnowToBeCommitted` fails on 0.5.0. The simulator now runs the lending after the pledges, which it never did, with survivors that crash. Its founder waits for a lender without a limit.
