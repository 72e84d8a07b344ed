# The drill passed a store whose views could not be read

> Area: testing. Status: current. Result: An update that cannot be applied fails the check of views.

**Found by** a relay that told the fleet of `drill --start attach` one kind of lie in each run.

| Lie | Checks that failed |
|---|---|
| One bit of a value | Lists; views after every response |
| One update left out | Views after every response |
| An answer at an earlier revision | Stale reads; views after every response |
| Longer TTLs | Early expiry; one leader at a time |
| A malformed update | None |

The instance took the last for a broken connection, moved, and was sent its views again. It would have done the same for a key that the
node wrongly took for known, which is how a fault in resuming shows.

**Test:** `check::tests::a_view_that_skips_states_may_show_no_wrong_or_earlier_one`.
