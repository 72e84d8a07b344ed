# Two founding records after a wipe: listed, but already fixed

> Area: recovery. Status: current. Result: It was already fixed, and now has a test.

**Found by** reading [the entry on identity](../../identity.md) (`0.4/J27`). It says that two records can arise if the founder that drew one is wiped as another copies it.

That was true when it was written. Since `74ef37d6`, each founder publishes which incarnations it has seen, and a record is drawn only when all have seen the same. A founder that is copying a wiped one's record still shows that one's incarnation, so the new incarnation waits for it, and then copies the record too.

**Test.** `identity::founders_never_hold_two_records_however_wipes_and_answers_interleave` runs the real founding under 2,000 seeds. Answers are gathered one by one, while founders restart or are wiped. Over 100 of those runs copy a record whose only holder has been wiped, and none has two records. It fails without that comparison. No product code changed.
