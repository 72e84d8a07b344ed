# The memory limit was read once

> Area: serving. Status: current. Result: The server reads the limit every 2 s, off its event loops.

**Found by** changing a stand-in control group's limit between 2 and 8 GiB under a running node (public-8). The quota did not move.
Kubernetes resizes pods in place, so a shrunken node would be killed before it refused a write.

**Fix.** The server reads the limit every 2 s, off its event loops. All three figures that came from it now follow: the default quota,
the number of connections and the room for watches. The quota already travelled in each proposal, so apply is unchanged.

The quota is now computed when it is read, from two atomics. If the apply thread and the reader each stored it, one could overwrite the
other's newer figure.

**Limit.** A smaller limit takes away no data and no watch. A node that already holds more than fits can still be killed.
