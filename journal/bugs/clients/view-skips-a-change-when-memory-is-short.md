# A view lacked changes after a moment of low memory, and said that it was current

> Area: clients. Status: current. Result: A delivery that throws puts the watch's revision back, so the changes come again.

**Found by** a test that deleted 20,000 keys while a request had most of a Java service's heap (0.4/clients5-2). 20 s later the store had 1 key, and the view 2,383 at the same revision, not stale.

**Cause.** `Feed.deliver` moved the watch's revision before `Mirror.apply` had run. That threw `OutOfMemoryError` half-way, gRPC ended the stream, and the watch resumed after the change. Later confirmations vouched for the view.

**Fix.** A delivery that throws puts the watch's revision back, so the changes come again. The mirror keeps a batch until all of it is applied, and a snapshot finishes it first. A new list replaces the keys only once it is whole. Giving the watch up was considered and not tried: that needs memory just when there is none.

Python's `View._apply` also moved its revision with each event. It now decodes the whole batch first, and moves the revision last. Go and Rust end the process when memory runs out.

**Cost.** A Java view that lists again keeps its old keys until the new ones are sorted. Python holds a decoded batch.

**Tests.** `ViewTest.changeWhoseDeliveryFailedComesAgain`, `MirrorTest.failureHalfWayLeavesOneRevisionsKeys` and `test_a_view_takes_no_half_of_a_revision` plant the error. Each failed before the fix.
