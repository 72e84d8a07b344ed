# Instances mistook whose key it was

> Area: clients. Status: current. Result: Only a restore lets an instance take back a key with its value.

**Found by** the tests of the libraries and of discovery on real processes: 0.4/python-10, 0.4/discovery-26, 0.4/clients2-6, 0.4/gorust-8, 0.4/python-14, 0.4/discovery-17 and 0.4/clients2-8.

| How it showed | Cause | Fix |
|---|---|---|
| An old instance took a newer one's key that had the same value | A rule for restores applied to every new session | It applies only in a cluster with another id, to keys that were the instance's at its last look |
| A start yielded to an old instance that woke during it | Any put since the lease's grant counted as newer | The start takes the key once, unless an attempt went unanswered, as Go did |
| `drain --undo` listed a replaced process | Go and Rust treated listing and record apart | A listing is not put while another process has the record |
| After a restore, an instance that left or failed stayed listed | It deleted only under its own lease, which the restore had changed | In another cluster it also deletes keys that have its values |

**What failed.** At first an old session's look at the restored cluster counted as the last look. It found the keys under another lease, so the instance took itself for replaced, and did not take them back. Such a look now ends the session.

**Cost.** Leaving takes one more read, so in an outage it waits even if the session is lost. An instance that first meets a restored cluster as it leaves can delete a newer one's key with the same value, which that one puts again.

**Left.** On a narrow link Java repeated its first write behind copies of a slow list (0.4/clients2-4), and then still yielded. That was [fixed with it](downloads-began-again.md).

## What a test of these fixes found

**0.4/fix7-8.** An instance that began to fail between the backup and the restore was listed for 60 s. It deleted only a listing that it had at its last look. Whoever has the record now counts the listing as its own, and the script gives 0 s. The test is `an_instance_that_has_failed_since_the_backup_is_unlisted`.

**0.4/fix7-7.** An instance that slept through a restore took a newer one's key with the same value. A restored key's version is 1, but so is that of a newer key that came after it had expired. Its revision is compacted after a restore, but not after a takeover.
Its lease tells them apart. A cluster numbers the leases that it grants in order, and gives inherited ones random ids. So a key whose lease is within 2^40 of the instance's new one has been put since the restore, and is left alone. That needs nothing new of the nodes.
One inherited lease in four million is so near, and its instance is `Replaced` until it expires. Matching the 20 bits that a renamed lease keeps was weighed: it fails for a backup from before the instance's last session. The cost is one more read in Rust after a restore.
The tests are `newer instance after a restore` and `an_instance_that_sleeps_through_a_restore_leaves_its_id_to_a_newer_one`.

**0.4/fix13-7 is open.** An instance that first meets a restored cluster as it leaves deletes a newer one's key with the same value. It has no lease there to compare with.
The attempt was to delete only during the hold, when no newer instance can start, and to know the hold by an inherited lease having more than its TTL left. It spared the newer key, but `leaving after a restore` then failed in Rust, Go and Python under a real hold: a node never reports more than the TTL.
Going by the 20 bits that a renamed lease keeps would leave a stopped instance listed through the hold whenever the backup is older than its session, which is worse than a moment's absence. The node would have to say that it holds grants.

**0.4/clients6-4.** A session that had lived through `import --keep-sessions` kept etcd's cluster id for life. Rust, Go and Java then took any later replacement for a restore, and ended the session. It now has the id of the cluster that last renewed it. Python ends its lease in any other cluster. The test is `newer instance beside a kept session`.

## Tests

`TestRuleOfRegistrations` in all four languages; `restored_clients.rs`; and a test in Rust and in Go that a replaced instance leaves the listing to whoever has the record.
