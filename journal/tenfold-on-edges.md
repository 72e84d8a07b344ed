# 400,000 instances on edges

> Area: performance. Status: current. Result: Not yet run.

**The question, written before the machines were borrowed.** Edges keep every promise with a few thousand clients on one machine, which cannot hold more than about 100,000.
Do 400,000 start, and keep their sessions through a failover, on 240 cores of edges? What is full first: an edge's link, shards or feed, a source, or the voters' apply? And do 30 full replicas do as well on the same machines?

The smallest cluster that can say has five voters and a coordinator of 8 cores, the 240 cores, and 80 machines of 3 cores for the generators.
