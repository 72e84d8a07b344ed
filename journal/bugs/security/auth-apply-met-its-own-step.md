# `auth apply` failed on its own step

> Area: security. Status: current. Result: a step is repeated until it is answered, and "already done" after an unanswered attempt counts as done.

On starved cores, a first `auth apply` once ended with `cannot add the user billing: user name already exists`.

After a step with an unknown outcome, the command read the rules again and took the steps that were left. But an unanswered call can take effect after that read, and the second attempt then fails. A step that took effect before the read was also missing from the output.

The other suspect was a client or node that repeats a write which has taken effect. 3,034 `role add` calls with new names, while leaders were paused in turn, gave one unknown outcome and no "already exists".

Each step is now repeated by itself, and the rules are read once. The test holds a step back in a relay, breaks the connection, and delivers the step just before its repeat.
