# A takeover dropped history that a survivor had

**Found by** a tester's script on real processes (`0.4/takeover-15`).

**How it showed.** The founder had the best log, and was still fetching history. Afterwards an old watch got "compacted", though the other survivor had had every change.

**Cause.** The others set their history aside unread, and a node fetches history only while it serves.

**Fix.** Before it draws a plan, the command has the future founder fetch its gaps from each other survivor, two seconds at a call. Letting the others keep their segments was weighed, but their newest changes are in no segment.

**Cost.** The takeover waits for that, for up to 30 s. What has not arrived by then is dropped as before, since an outage costs more than a list.

**Test.** `TestFounderFetchesTheHistoryThatOnlyAnotherSurvivorHas`.
