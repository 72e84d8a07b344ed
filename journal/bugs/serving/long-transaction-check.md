# Checking a long transaction took deletions times puts

> Area: serving. Status: current. Result: Puts are sorted once, and deletions looked up in them.

**Find:** api-6, by the tester of the API.

**How it showed.** With `--max-txn-ops` raised, a transaction of 50,000 deletions and 50,000 puts stopped its shard for 30 s, and
sessions on that shard expired.

**Cause.** `Writes::of_branch` tested each put against every deletion before it.

**Fix.** It sorts a branch's puts once, and looks each deletion up in them. It accepts the same transactions, and costs nothing.

**Test.** `a_long_transaction_of_deletions_and_puts_is_checked_without_pairing_them`, in `crates/state/tests/state/limits.rs`.
