# A registration that nobody finds, and a leader that is no session

**`register api http://host:80` printed `registered`,** and the resolver skipped the instance. Parsing URLs would have left `10.0.0.256:80` as it was, and a warning is not read under a service manager. So `register` refuses what the resolver cannot parse. Build `d0e4c37` allowed any value, which `--raw` still does; the changelog has the upgrade step.

**A key without a lease was given as an election's leader** when it was the oldest. Skipping to the next key would be wrong too: that candidate is still waiting, and does not believe that it leads. So there is no leader, in the resolver, both libraries and the commands. The Leader and Observe calls still answer as etcd's do.
