# What a watch tells its client about its place

> Area: watches. Status: current. Result: Reply headers are chosen so that each stock client resumes without a gap.

Stock clients keep their own place, and resume from it. Each reads our replies in its own way.

| Client | After `created` with revision R | After a progress notice | Resumes |
|---|---|---|---|
| Go 3.7.5 | R, only for a watch from now | R + 1, and hands the program an empty response | Yes |
| jetcd | The later of R and its start | R, and calls the listener | Yes |
| etcd3 (npm) | R + 1 | R + 1. It always asks for them. | Yes |
| etcd-cpp-apiv3 | Gives the watch up if R is before its start | Ignores it | No |

These come from reading each client's source.

## The stamp on `created`

etcd sends the store's revision, so jetcd and npm skip a backlog if the connection then breaks. We sent start − 1. The C++ client's README loop then saw 0 of 20 changes, with no error.

| Option | Outcome |
|---|---|
| The start itself | Suits C++ and jetcd. npm would skip one revision. |
| Hold `created` back and put the first events in it | npm does not look for events there. |
| etcd's stamp, and ours for the user agents that need it | A client that is not on the list, or is behind a proxy that renames it, silently loses events. |
| **Ours, and etcd's for `grpc-c++`** | Chosen. No one stamp suits all, and a stamp that is too low costs at most a repeat, in every client read but this one. |

With it the real C++ client saw 20 of 20, and jetcd and npm still pass the broken catch-up. What is left: [some proxies](bugs/clients/cpp-client-behind-a-proxy.md) that replace the user agent bring the C++ fault back, and etcd's own `TestWatchResumeAfterDisconnect` expects its stamp.

## A quiet watch and compaction

etcd does not compact by default. We keep 4 hours, so a Go watch or Mutex that had been quiet for longer failed with "compacted" at its node's next restart (`TestQuietWatchAndWaiterOutliveRetentionAndTheirNode`).

| Option | Outcome |
|---|---|
| A last notice when the node stops | A killed node sends none. |
| Hold compaction back for open watches | One quiet watch would keep all history for ever. |
| Accept a compacted start if the key is older than it | This looked exact, and wakes nobody. But after a restore the key has gone back to an older value, and the watcher would never hear. It also cannot speak for a prefix or an absent key, whose deletions are gone. |
| Keep a summary of compacted deletions | It must be bounded, so churn beside a quiet prefix blurs it. It must also be stored, and fetched with snapshots. |
| Break the stream, and answer the resumption with a made-up event in `created` | Go's client then moves its place without waking the program. But the node cannot tell a resumption from a new watch, so some programs would see the false event. |
| Notices to every watch, on a timer | Wakes every program often, and some clients take any reply for an event. |
| **One notice when the client's place has used up half of the retention** | Chosen. |

So that nobody is woken for nothing, the notice goes only to a watch that asked for notices or whose library resumes by itself (Go, Java), only while the store moves on, and by default once in two quiet hours. It carries the watch's own id, since npm throws on one that it does not know.

The cost: Go's client has no way to move its place in silence, so a program that reads the channel itself gets an empty response. One that takes `Events[0]` unchecked fails on it, as it would have on the "compacted" that it prevents.
