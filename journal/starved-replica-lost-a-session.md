# A failure that was not traced: a starved replica's client gave up

`TestExpiryResumesWhenMostNodesAreNoLongerInTrouble/die` failed once on `20fdc373`, while other programs shared its cores. The test is unchanged.

A replica that ran for 0.1 s in every 1.3 s took five such turns, 6 s, to answer a renewal. The others took two at most. Its client gave up a second before the answer, which was a success, so the cluster had not ended the lease.

It did not repeat. `bc9ab468` and a later build each passed 36 cases of 36 beside other clusters, and 12 of 12 beside eight busy loops on two cores. So load was not shown to be the cause, and a regression is not ruled out.
