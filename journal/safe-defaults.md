# Where the defaults differ from etcd's, and why

> Area: security. Status: current. Result: A node refuses to listen beyond loopback on an unprotected port.

**An open port.** "Beyond loopback needs authentication" is easy to check for certificates, but password authentication is replicated state, not a flag. Checking the local data folder would stop a wiped node from rejoining with its usual flags. So a node that can learn the answer from peers starts, serves nobody remote, and exits if authentication turns out to be off; a new cluster of one is refused before it writes anything. `auth disable` would have opened the port again, so remote callers are refused from then on.

**A shared authority.** With one authority for clients and peers, any client certificate could dial the peer port and bypass access control. etcd checks a peer's certificate against its address, but passes one with no names at all, which is the usual client certificate. Here such a certificate is refused unless its common name is listed.

**No session resumption.** It would make reconnecting cheaper, but a fleet that lost power has no tickets, and a resumed session skips the check against reloaded authorities and revocations.

**Browsers.** etcd allows every origin, so a web page can write to a store on `localhost`. Here an `Origin` header must be listed in `--cors`.

**Dropped settings.** etcd ignores every flag once `--config-file` is given, `--client-cert-auth` included. Keeping that meaning matters for existing deployments, so ordinary flags are dropped with a notice and security flags are an error. Trying 32 variations of a configuration file found one silent misreading: an empty file started a new default cluster. It is now refused.

## Caveats that were faults

A review listed every caveat in the manual that amounts to a wrong result, a loss or a leak under default settings. These are the ones about access and configuration.

| Caveat | Now |
|---|---|
| Loopback counts as protected, so any local user could start a replica and read past passwords | A peer without a certificate must run as the node's user or as root, whichever end dials. The kernel says who owns the socket. |
| A plain loopback URL beside mutual TLS gave the whole API | It serves only health and metrics |
| Every certificate may do anything until `auth enable`, and the sample settings stopped there | The sample admits only `root` until then |
| Backups gave the signing secret | They hold none, and `tidewater rotate-secret` replaces it |
| A token slid on its connection under `jwt` too | There its TTL is hard |
| Open connections were not checked again | Revocation and a user's deletion end them. A broken authority file does not hold up a new revocation list. |
| The quota was 8 GiB on any machine | It [follows memory](default-quota.md) |
| A withdrawn right cancelled a watch, which Go reports as a clean end | The stream fails, and the client is told why when it resumes |

**The peer port.** Three other ways were considered. Not listening on a lone node breaks `member add` from the default flags, and leaves a cluster on loopback open. Refusing replicas while authentication is on stops the stock command, but anyone may claim a member's id. A secret in the data folder cannot reach a node that joins empty. Asking for the socket's owner gives exactly the protection of the folder's file modes. `/proc/net/tcp` would answer too, but lists every socket, which is 40,000 lines in a drill; `sock_diag` looks up one. Two traps: a closed socket is reported as root's, and without a matching connection the kernel describes the listener. Both are refused. So is every peer on a kernel without `sock_diag`, with a message that names the way out.

**A certificate on the gateway.** It used to be a user, since this gateway, unlike etcd's, can see it. But what stands in front of a gateway is usually a proxy, whose certificate would lend its rights to everyone behind it. etcd refuses, and so do we.

**Cancelling one watch or ending the stream.** Sending the cancellation and then the error does not work, because Go closes the channel at the cancellation. The price of ending the stream is that a client which never resumes loses its other watches too, though with an error.

## Caveats that stay

| Caveat | Why |
|---|---|
| With no flags, any local user can use the client port | That is the quick start, and what every etcd client expects. Passwords or certificates close it, and nothing then leads round them. |
| With certificates and authentication off, each certificate may do anything | Kubernetes runs etcd so. The operator chose the authority, and can list names. |
| [Some users](bugs/security/leases-of-other-users.md) may renew or revoke another's lease that has no keys | A lease has no owner in etcd's model, and programs hand leases from one user to another. One without keys guards nothing, and its holder is told that it has ended. |
| `/metrics` needs no login | It holds no key, value or user name, and Prometheus cannot log in |
| A peer certificate reads everything, a removed member's too, and replicas are in no list | A list would put a hundred replicas that come and go through the log, and an id proves nothing that the certificate does not. Certificates are often shared, so removing a member cannot revoke one. The remedy is revocation or a list of names, and both now hold in both directions; revocation also cuts open links. |
| An unreadable revocation list leaves the old one in use | A file that is half written looks the same, and refusing everyone would turn each rotation into an outage. It is logged. |
| A `simple` token slides on its connection | etcd's does, and several clients never log in twice |
| History is kept for 4 h, and the disk budget compacts whatever the retention | The alternative is a full disk. A watch that needs what has gone fails with "compacted", so it is never a wrong answer. |
| Some clients never resume a watch | No server can make them. They get an error, which one of them drops. |
| A clock that is past the certificates' expiry keeps its node out | It cannot be told from real expiry, and the peers who could vouch for the time are those in doubt. A clock that is behind can be caught, because the node's own certificate is from its future. That evidence only waives "not valid yet": used as the time, a file written under a wrong clock would expire every certificate. |
