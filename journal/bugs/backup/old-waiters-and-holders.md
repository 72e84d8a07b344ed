# Old waiters and holders got past a restore's guards

> Area: backup. Status: current. Result: The guards know a restored state even if its pause had no length.

**Found by** a tester's scripts on real processes. Each showed two jobs under one lock.

| Find | Cause | Fix | Test |
|---|---|---|---|
| `0.4/tools2-2`: `--hold-grants 0s` let old waiters win | The guards know a restored state by its hold | A hold of no length is saved as one that is over | `a_hold_of_no_length_grants_at_once_and_still_refuses_old_waiters` |
| `0.4/tools2-7`: waiters behind a key with a TTL of 610 s won | The guard ended ten minutes after the hold, but such a waiter reads only when that key expires | The ten minutes count from the end of the longest inherited lease | `old_waiters_are_refused_until_well_after_the_last_inherited_key_has_gone` |
| `0.4/tools2-4`: `restore --at` held grants for 60 s, though the archive had a later lock of 300 s | The hold went by the restored state alone | It also goes by the archive's last state. If that cannot be read, `--hold-grants` is required | `a_restore_to_an_earlier_time_waits_out_the_leases_at_the_archives_end` |

Saving a hold of 1 ms was weighed for the first. It would refuse grants until the first tick.

**Cost.** Without `--hold-grants`, `restore --at` rebuilds two states. Members that restore while the archive still grows may work out different holds, and then print different cluster ids.

**Left.** A cluster that an earlier release restored keeps the guards that it was made with.
