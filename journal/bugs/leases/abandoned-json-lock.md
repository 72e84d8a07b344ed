# A JSON Lock call whose client had hung up took the lock

> Area: leases. Status: current. Result: While a lasting call is open and hyper is not reading, the socket itself looks for a hang-up (`Socket::report_hang_ups`).

**Find:** front-4, by the tester of the front end.

**How it showed.** A waiter sent a newline after its request over HTTP/1, as a chunk of its own or after the body, and later closed its
socket. Its key stayed in line, took the lock, and held it for as long as its session lived. An abandoned watch stayed open likewise.

**Cause.** hyper does not read while it holds any byte that nobody has taken, so it never saw the end of the socket.

**Fix.** While a lasting call is open and hyper is not reading, the socket itself looks for a hang-up (`Socket::report_hang_ups`). It sees one
at once, or within 50 ms if unread bytes are ahead of it. A call with one request also drops whatever follows that, so a WebSocket's Close gets through.

**Cost.** A client that shuts only its sending side loses such a call, as it already did without the extra bytes.

**Test.** `TestJSONWaiterLeavesTheLineWhateverFollowedItsRequest`.
