# `register` cut a server's stop short

> Area: discovery. Status: current. Result: The rest of the job gets 30 s after its first process has died.

**Found by** a test of the commands on real processes (0.4/clients6-6, 0.4/clients6-7). 0.4.0 has both.

| How it showed | Cause | Fix |
|---|---|---|
| A server that a script had started without `exec` got SIGTERM twice, and SIGKILL after 1 s | The signal killed the shell, and the supervisor took the server for a leftover | If a forwarded SIGTERM kills the first process, the rest get 30 s |
| SIGHUP during `--stop-delay` stopped the service at once | A second wait for signals took any for a second stop | The delay is one branch of the one loop |

**Cost.** A child that ignores SIGTERM, under a script that does not, now delays the end of `register` or `watch` by 30 s. An unbounded wait, as `lock` has, would never end.

**Tests.** `a_server_that_a_plain_script_started_finishes_its_stop` and `a_hangup_during_the_stop_delay_is_passed_on_and_stops_nothing`. Both fail without the fix.
