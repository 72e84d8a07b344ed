# Why a burst's instances begin in doubt

> Area: clients. Status: current. Result: A start that waited in line counts its lease and its views from before the wait. That is true and brief, so it stays.

In a burst of 40,000 Go instances, 27,886 logged "the session is in doubt" and 21,762 "the views are stale", though none was lost.

A node keeps a newcomer's first calls in line. The client knows only that the lease was granted, and the ranges were read, after it *sent* them.
So a wait of over 6.4 s brings a session of 8 s that is already in doubt, and one of over 10 s brings stale views.
The last was ready after 26 s. If they were admitted evenly, that is 75% and 62% of the fleet, against the 70% and 54% that were counted.
The fleet's warnings were not timed, so some may have other causes.

With one instance whose first calls were held for 12 s, both warnings came with the answers. The session was renewed and the views
confirmed within 5 ms, before `Join` returned. 0.5.0 does the same.

| Option | Verdict |
|---|---|
| Count from the answer | Unsafe. The client cannot tell a wait in line from an answer that was slow on its way back |
| Have the node say how long the call waited | Sound, but a change of protocol for all four libraries |
| Drop the warnings of a session that was never sound | It would change the count and nothing else, and hide a start that stays in doubt |
