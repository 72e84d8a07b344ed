# Security: decisions

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [What authentication and limits cost the apply thread](../access-cost.md) | Profiles what users and limits add to apply in a blip of a million instances | current |
| [The audit stream](../audit.md) | One file and one rate for each kind of record, and no call waits for either | current |
| [Logins must not reopen the storm](../logins.md) | bcrypt runs once for each password on a node | current |
| [Where the defaults differ from etcd's, and why](../safe-defaults.md) | A node refuses to listen beyond loopback on an unprotected port | current |
| [A secured cluster from a plan and a file](../securing.md) | `cluster plan` and `auth apply` replace 22 commands, and both can be repeated | current |
| [Mutual TLS in a restart](../tls.md) | Finds why mutual TLS raised a blip's ready p99 to 1,303 ms | current |
