# Where the defaults differ from etcd's, and why

**An open port.** "Beyond loopback needs authentication" is easy to check for certificates, but password authentication is replicated state, not a flag. Checking the local data folder would stop a wiped node from rejoining with its usual flags. So a node that can learn the answer from peers starts, serves nobody remote, and exits if authentication turns out to be off; a new cluster of one is refused before it writes anything. `auth disable` would have opened the port again, so remote callers are refused from then on.

**A shared authority.** With one authority for clients and peers, any client certificate could dial the peer port and bypass access control. etcd checks a peer's certificate against its address, but passes one with no names at all, which is the usual client certificate. Here such a certificate is refused unless its common name is listed.

**No session resumption.** It would make reconnecting cheaper, but a fleet that lost power has no tickets, and a resumed session skips the check against reloaded authorities and revocations.

**Browsers.** etcd allows every origin, so a web page can write to a store on `localhost`. Here an `Origin` header must be listed in `--cors`.

**Dropped settings.** etcd ignores every flag once `--config-file` is given, `--client-cert-auth` included. Keeping that meaning matters for existing deployments, so ordinary flags are dropped with a notice and security flags are an error. Trying 32 variations of a configuration file found one silent misreading: an empty file started a new default cluster. It is now refused.
