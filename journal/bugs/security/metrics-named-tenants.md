# The client port's metrics named tenants without a login

> Area: security. Status: current. Result: The client port numbers tenants in place of naming them.

**Found by** fetching `/metrics` from a cluster with authentication on and a limit for one user (X21).

Leaving the series out of the client port would have silenced both tenant alerts for whoever scrapes there. So they stay, with a number in place of
each name, when the node asks for a login or a certificate. A hash would not do, since names are easy to guess. `--listen-metrics-urls` keeps the
names, because tenants need not reach that port. Names after a login were not built: Prometheus cannot renew a token.
