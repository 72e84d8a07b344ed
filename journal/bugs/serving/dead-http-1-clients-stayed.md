# Dead machines' HTTP/1 watches locked the returning fleet out

> Area: serving. Status: current. Result: Such a connection's silence counts while the kernel repeats packets and has had no acknowledgement for a second.

**Found by** the load check of 0.4.0, as `0.4/load-6`.

**How it showed.** A node had room for 640 connections. The machines of 500 HTTP/1 watchers lost power, and their key changed. Only 140 of 500 new clients got in, for 15 minutes.

**Cause.** HTTP/1 and WebSocket clients cannot be pinged, and were left to TCP's keepalive. That does not run while the kernel is repeating an event.

**Fix.** Such a connection's silence counts while the kernel repeats packets and has had no acknowledgement for a second. It then goes the way of an HTTP/2
connection: it is sent no events, is shed if the node is full, and is closed after 20 s. The new fleet is in after 5 s.

Closing as soon as the last acknowledgement is 15 s old would not do. That is true of any quiet connection just before its keepalive, so one lost packet would end it.

**Cost.** A system call each second for each quiet HTTP/1 connection with a call open.

**Test.** `a_dead_machine_that_is_owed_an_event_over_http_1_is_hung_up_on`.
