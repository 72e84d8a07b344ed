# The C++ client gave up its watch behind a proxy that renames it

> Area: clients. Status: current. Result: The client is recognised by how it asks for a watch.

**Finds:** K13 and X8, from [the journal](../../watch-positions.md) and the documents.

**How it showed.** etcd-cpp-apiv3's `watch(key, revision)` returns nothing if `created` names a revision before its start. The node sends the
revision before the start, unless the user agent is that client's. A proxy that replaces the user agent hid that.

**Cause.** No one stamp suits all: npm's etcd3 resumes from the revision after it.

**Fix.** The two also ask differently. The C++ client always asks for previous values and never for notices, and npm's always asks for notices.
So a gRPC watch that is asked for in the first way, by a user agent that names no gRPC library, is stamped with its start. The C++ client keeps
it, jetcd resumes from that revision itself, and Go's client ignores it. This comes from reading those clients' sources.

**Cost.** Behind such a proxy, a program that asks in that way and resumes by hand from after `created` would skip one revision. On etcd it skips its whole backlog.

**Left, with no fix in the server.**

- A proxy that calls itself `grpc-go`, or sends no user agent. Its bytes are those of a Go or Rust program that is promised the revision before
  its start, and the two need different answers. Events inside `created` would suit both, but Go's and npm's clients drop them.
- A watch goes silent with no error behind Traefik's HTTP routers, with etcd3gw, or on a dead node without keepalives. In the first two the node has ended the
  stream, and the proxy or library hides that. In the third there is no node to speak. Cancelling each watch first would get through the proxy, but
  ends Go's watches for good, which today resume.
- Some libraries never resume, with any server.

**Test.** `TestCppClientKeepsItsWatchBehindAProxyThatRenamesIt`. `tests/known-bugs/created_depends_on_the_user_agent.py` shows what is left.
