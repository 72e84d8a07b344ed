# A lapsed candidate still won with an empty or a very long value

> Area: leases. Status: current. Result: A revision that is too long to read counts as a candidate's, unless the prefix is plainly no queue.

**Found by** the checks of known bugs and of locks (`0.4/M7`, `0.4/locks-9`).

**How it showed.** A candidate of etcd's Go `Election` lost its lease while it waited. Its deciding read came back empty, so it led beside the next candidate.

**Cause.** [The check on that read](lapsed-candidate.md) had two exceptions. It took a key with an empty value for a `Mutex`'s, to spare `ErrSessionExpired`.
And it took a page of history that had stopped before a revision of over 4 MiB for proof that the revision made no candidate.

**Fix.** A revision that is too long to read counts as a candidate's, unless the prefix is plainly no queue.

Only the transaction that made the key tells a `Mutex` from an `Election`, and history does not keep it.
The first fix failed both, so that `Mutex.Lock` no longer returned `ErrSessionExpired`. The check of that change objected (`0.4/locks3-4`).
Now the state remembers one revision: the last at which anything but a `Mutex` put such a key with an empty value, or at which a checkpoint was loaded. Only a later key is spared.

**Cost.** With an earlier key, a lapsed `Mutex.Lock` still fails with a gRPC error that has the text of `ErrSessionExpired`, and is not that value. It failed before too, and still holds nothing.

**Tests.** `TestOnlyARecipesWaiterThatStillHasItsKeyWins`, `TestLapsedCandidateWithAnEmptyValueDoesNotWinAfterARestart` and `TestLapsedCandidateWithAVeryLongValueDoesNotWin`.

## More are spared (0.4/J28, 0.4/locks3-4)

One campaign with an empty value, under any name, spoilt the error of every earlier `Mutex`. So did each load of a checkpoint.

**Fix.** The state remembers each of the last 1,024 such revisions, and a checkpoint saves the last of them. An import, a restore or a takeover, and a checkpoint without that field, take every earlier revision for one.

**Cost.** Up to 8 KiB of memory, and one field in a checkpoint, which is not hashed and which older builds skip.

**Tests.** `TestLapsedMutexIsSparedBesideACampaignWithAnEmptyValue` and `TestOnlyALapsedMutexIsSparedAfterACheckpoint` fail without it. `no_candidate_with_an_empty_value_is_ever_taken_for_a_mutex` guards the safe side.

## Why the rest stays

Both recipes wait in one function, which sends the same calls for either, and returns nil or a call's error. After nil the `Election` wins, with no further call. After an error the `Mutex` returns that error, and none from a server equals `ErrSessionExpired`.
So no reply is right for both, and the node must know which transaction made the key. Take two runs that differ only in that, with a waiter that is paused until its key has gone and its token is compacted.
A node that tells them apart keeps something of every ended token for good, which compaction is there to prevent. With bounded memory and disk some lapsed `Mutex` gets the safe answer, which is the error.

Within the retained history two cases are left: a later campaign with an empty value followed by a load, and over 1,024 such campaigns. Only a mark in history's own records would cover those, and that was not tried.

A reply that is ended half-way [cannot have a better code](../serving/deadline-inside-a-reply.md).
