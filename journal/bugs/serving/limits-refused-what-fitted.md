# The quota and limits refused what fitted, and rules kept what they should have dropped

> Area: serving. Status: current. Result: A request is judged by its net effect.

**Found by** the storage check (storage-12) and the access check (access-10, access-11, access-12, access-19, access-23, access-24).

| Find | Cause | Fix |
|---|---|---|
| storage-12: a full quota refused a transaction that shrank the store | Only its puts were counted | What it deletes is set against them, for limits too |
| access-10: a prefix at its limit of leases refused to move a key to a new lease | Leases that lost their last key were not subtracted | They are |
| access-23: a session of over 32 keys could not rewrite them under a full quota | Every put counted as a new key | Only those that are not yet on the lease do |
| access-11: a new user was charged for a deleted namesake's leases | The owners kept the name | Deleting a user forgets them |
| access-24: a lowered permission left the right to write | Only the first of an import's repeats was replaced | All are |
| access-12: lowering a rate blocked a tenant for minutes | The bucket kept its level, and drained at the new rate | The level is scaled down with the rate |
| access-19: `user passwd` said that it had given a password to a user who can have none | Apply ignores that change, as etcd does | The node refuses it |

The first five change what apply decides, so they act only on proposals that name the rules of format 3. An older log replays as it did.

Cost: a request whose puts alone do not fit looks at the keys that it deletes. That counts as work for replay.

A full disk has [a rule of its own](../storage/transaction-on-a-full-disk.md).

**Tests:** the last four in `crates/state/tests/state/tenants.rs` and
`lowering_a_permission_that_an_import_repeated_lowers_every_copy`, each under both rules;
`a_lowered_rate_is_not_charged_for_what_the_old_one_allowed`; `TestUserWithoutAPasswordIsNotToldThatItWasChanged`;
`TestLogOfTheLastReleaseReplaysByItsOwnRules`.
