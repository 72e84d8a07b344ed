# Where a put's time goes on separate machines

**The question, written before the machines were borrowed.** In a blip of 40,000 real Go clients on five voters of 4 cores, with disks
of 125 MiB/s and 3,000 operations a second, a put takes 47 to 61 ms at the median. Two round trips and a capped sync should take 9.
Which stage has the rest: syncs that wait behind checkpoints and history, shards that wait for a core, or the network? One machine cannot
say, since its loopback has no tunnel and its cores are not withheld. The smallest cluster that shows it is the main job's: 5 voters and 20 fleet machines.
