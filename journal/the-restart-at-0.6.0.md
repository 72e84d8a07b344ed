# The restart on separate machines, at 0.6.0

> Area: performance. Status: current. Result: Not yet measured.

**The question, written before the machines were borrowed.** Since [the last runs](the-restart-with-one-window-and-attach.md), a join takes one commit, slow nodes defer to quick ones, and credit follows the fleet's size.
None of that has met 40,000 real clients on a real network. Do both kinds still get through a blip, a burst, a power cut with a dark machine and two silent voters, and how do they compare with 0.5.0 on the same machines?
It takes the main job's 25 machines, whose queues, cold disks and withheld cores set those times.
