# The test of slowed writers let its first reader go stale

> Area: testing. Status: current. Result: It creates both readers' watches in turn.

`TestWritersAreNotSlowedForLongByReadersThatStayBehind` failed 3 of 5 runs on busy cores, waiting for a limit. It created one stream's 4,000 watches, and then the other's. A stream counts as having kept up for 8 s after it was last seen to. If the second took longer than that, only one reader was outrun, and one slows nobody else.

With 2 ms of sleep after each watch, the old order failed 2 of 2 runs, and the new one passed 2 of 2.
