# Deferred clients were not counted as waiting

> Area: testing. Status: current. Result: `tidewater_connections_waiting` now includes those that a slow node defers, which ends a race in five tests of a full link.

**Found by** repeating `TestFullLinkKeepsAClientWhoseCallWasCancelled` on a busy machine. In 1 run of 11, the gauge never reached 90 of its 120 clients.

**Cause.** A slow node [defers](../../slow-nodes.md) a newcomer for up to 1.8 s before it joins the line, and the gauge counted only the line. At 39 starts a second, 70 of the 120 were always being deferred.
The gauge could pass 90 only for some 0.6 s, while the first 120 stood in line together, and never if their dials were spread over that long. An operator saw too few as well.

**Fix.** The gauge counts them. Placement still goes by the line alone. The tests also wait until someone stands in the line, as they did before. 20 runs of 20 then passed, beside seven other copies of these tests.

**The other margins** of `TestFullLinkAdmitsInOrderAndLosesNothing` come from the link's delay and a window of 5, which give 35 to 41 starts a second. A moved session overtook at least 108 newcomers, where it must overtake over 90.
A newcomer overtook at most 19, of 90 allowed.

**Not traced.** In one run of that test, newcomers' puts were refused. Seven busy loops of another test were on the same cores, so the node may rightly have stopped. Its logs were not kept.
