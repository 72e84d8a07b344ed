# The restart on separate machines, after riding events and the clients' budget

> Area: performance. Status: current. Result: The question is asked, and the runs are to come.

**The question, written before the machines were borrowed.** Events now ride on renewals under pressure, and our clients wait in silence and move from a budget.
On one machine each cuts packets or dials. Do they shorten the tunnel's queue and the time to ready of 40,000 real clients, and does a burst stop feeding itself?
What is the bottleneck then? Only the main job's 25 machines have that queue and those withheld cores.
