# The Rust client kept a connection that it had dialled and did not want

> Area: clients. Status: current. Result: A search that ends now drops the connections that its dials had reported and nobody had read.

**Found by** repeating the libraries' tests. `lock_waits_that_time_out_in_an_outage_leave_nothing_behind` failed in 3 of 106 runs on a crowded machine, with one task more than at rest.

A dial reports its connection through a channel, which is read only during a search. If the search ended just after a dial had succeeded, the report stayed there.
Its connection was then open and idle, and took a place on a node, until the client's next search.

The first guess was that the test counted its tasks before the session had opened its stream. That was wrong: a plain session's stream has no task.

The first fix emptied the channel at the search's end. In 619 runs with a print at that line, it dropped 29 connections, and no run was left with a task too many. The test is unchanged.

That left a gap: a dial that is running on another thread when it is aborted can still report. So the channel is now replaced, and a late report is dropped as it is sent.

**Test.** `a_search_that_ends_closes_the_connections_that_nobody_took`, with the report before the end and after it.
