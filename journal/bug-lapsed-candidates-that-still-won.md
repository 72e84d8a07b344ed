# A lapsed candidate still won with an empty or a very long value

**Found by** the checks of known bugs and of locks (`0.4/M7`, `0.4/locks-9`).

**How it showed.** A candidate of etcd's Go `Election` lost its lease while it waited. Its deciding read came back empty, so it led beside the next candidate.

**Cause.** [The check on that read](bug-lapsed-candidate.md) had two exceptions. It took a key with an empty value for a `Mutex`'s, to spare `ErrSessionExpired`.
And it took a page of history that had stopped before a revision of over 4 MiB for proof that the revision made no candidate.

**Fix.** A revision that is too long to read counts as a candidate's, unless the prefix is plainly no queue.

Only the transaction that made the key tells a `Mutex` from an `Election`, and history does not keep it.
The first fix failed both, so that `Mutex.Lock` no longer returned `ErrSessionExpired`. The check of that change objected (`0.4/locks3-4`).
Now the state remembers one revision: the last at which anything but a `Mutex` put such a key with an empty value, or at which a checkpoint was loaded. Only a later key is spared.

**Cost.** With an earlier key, a lapsed `Mutex.Lock` still fails with a gRPC error that has the text of `ErrSessionExpired`, and is not that value. It failed before too, and still holds nothing.

**Tests.** `TestOnlyARecipesWaiterThatStillHasItsKeyWins`, `TestLapsedCandidateWithAnEmptyValueDoesNotWinAfterARestart` and `TestLapsedCandidateWithAVeryLongValueDoesNotWin`.

## Why some of that stays (0.4/J28)

A `Mutex` and an `Election` send the same deciding read, and their keys can be the same. It must fail for the `Election`, or that wins wrongly. It must pass for the `Mutex`, since no error from a server equals `ErrSessionExpired`.
Only the transaction that made the key tells them apart, and a waiter may send the read any time after its key has gone. So the node would have to remember every ended token for good. With bounded memory some lapsed `Mutex` must get the safe answer, which is the error.
The one revision that it does remember could be saved in checkpoints, which would spare more of them after a restart. That was not tried. It takes more than a field: a state that an import or a restore builds has no such revision, and relies on the load to assume the worst. A value that is too low would let a lapsed candidate win.

A reply that is ended half-way [cannot have a better code](bug-deadline-inside-a-reply.md).
