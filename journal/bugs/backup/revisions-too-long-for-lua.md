# Revisions of 16 digits made Lua's watches skip changes

> Area: backup. Status: current. Result: The revision counts 100,000 a second from 2024.

**Found by** playing APISIX's etcd client after an import (public-1).

**How it showed.** An import or a restore jumped to the time in microseconds, about 1.8 × 10¹⁵. That is below 2⁵³, which was
all that [the design](../../import-and-restore.md) had checked. But lua-cjson writes 14 digits, so it rounded a watch's start to the nearest
hundred. Half of the watches began past the next change, with no error.

**The budget.** A jump must be a function of the time alone, or restoring an older file after a newer one lowers tokens. So 10¹⁴ is
a rate times a lifetime.

| Clock | Lasts | Outcome |
|---|---|---|
| Milliseconds since 1970 | 3,000 years | The target fleet's 3,000 writes a second overtake it |
| 10,000 a second since 1970 | Until 2286 | A fleet of 400,000 overtakes it |
| Microseconds since 2024 | Until 2027 | Too short |
| The backup's revision, and a million for each second of its age | | A backup of yesterday jumps further than one of an hour ago, so restoring them in that order lowers tokens |
| **100,000 a second since 2024** | Until 2055 | Chosen. A fleet of a million writes 75,000 a second. Only the average since the last restore counts |

After 2055 revisions go on rising, with 15 digits.

**Clusters that are ahead of that clock.**

- A backup with 16 digits goes on by microseconds, as before. Tokens must rise, so such a cluster cannot be cured for Lua.
- A backup whose revision was past the clock when it was taken goes on from its revision and a million for each second of its age.
- That rule has the fault of the table's fourth row. After `--min-revision 50000000000000`, restoring a backup of 20 s ago and then a new one
  lowered tokens by 19 million. So a cluster whose epoch was ahead of the clock keeps that lead, and its jump again depends on the time alone.
  The rule by age is left for a cluster that outran its own epoch's count.
- A file says nothing of a later restore by format 3. `--min-revision` takes the operator's word for that, and for wrong clocks.
  Treating every older backup as if it had 16 digits was considered; it would have spread the bug to clusters that never had it.

**The first entry's jump** is a tenth of what it was, to stay below the next epoch. The state now records the epoch's time, and
only such a state jumps by the new rule, so old logs replay as they did. Telling the two by the size of the revision was the first
idea, but an import by format 3 under a clock that was reset also has a small one.

**Cost.** The clock covers an average of 100,000 revisions a second, not a million. One epoch used twice gains 50,000 revisions for each
second between the two first starts, not 500,000.

**Tests.** `revisions_keep_to_fourteen_digits_until_2055`, `revisions_rise_after_a_cluster_that_was_ahead_of_the_clock`,
`after_min_revision_each_later_restore_goes_further_whichever_backup_it_takes`.
