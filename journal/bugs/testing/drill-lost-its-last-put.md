# The drill counted a put that it never sent as unacknowledged

> Area: testing. Status: current. Result: a put that falls due as the run ends is dropped.

A drill on starved cores reported 1 of 170 background puts as unacknowledged, yet listed no failed call. Only one path counts a failure without noting its cause: a put that finds no room among those in flight.

At the end of a run, `Background::finish` tells the pacing threads to stop, and then takes all the room to wait for the last answers. A thread that had just woken for a put then found none, and counted it. On a quiet machine that would be `FAILED` for a sound cluster.

The thread now looks again whether it was told to stop. The gap is a few instructions wide, and no test forces it.
