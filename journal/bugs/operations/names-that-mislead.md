# A registration that nobody finds, and a leader that is no session

> Area: operations. Status: current. Result: `register` warns, and a key without a lease is no leader.

**`register api http://host:80` printed `registered`,** and the resolver skipped the instance. Parsing URLs would have left `10.0.0.256:80` as it was. The first fix refused such a value unless `--raw` was given, since a warning is seldom read under a service manager. But build `d0e4c37` documented any value, and a unit that no longer starts after an upgrade is an outage. So `register` announces the value, and warns on standard error and in its JSON. It refuses only beside the flags for a record, which no older unit has.

**A key without a lease was given as an election's leader** when it was the oldest. Skipping to the next key would be wrong too: that candidate is still waiting, and does not believe that it leads. So there is no leader, in the resolver, both libraries and the commands. The Leader and Observe calls still answer as etcd's do.
