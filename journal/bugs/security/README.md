# Security: bugs

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [Dependencies had open advisories](advisories.md) | One dependency was updated, one advisory cannot be reached, and Go's need a newer toolchain | current |
| [Another local user steered the membership](another-users-refusal.md) | A refusal counts only if its socket belongs to this user | current |
| [The audit stream could be drowned, or blamed the wrong user](audit-records.md) | Malformed calls and strangers' denials are recorded as what they are | current |
| [`auth apply` failed on its own step](auth-apply-met-its-own-step.md) | a step is repeated until it is answered, and "already done" after an unanswered attempt counts as done | current |
| [Certificates and tokens that passed outside their dates](certificates-and-tokens-outlived.md) | A certificate's dates are waived only as far as the clock is shown to be wrong | current |
| [Voters with certificates replicated in the clear](certificates-beside-plain-urls.md) | A node with peer certificates dials every peer by TLS. Security has the steps for the switch | current |
| [Company certificates worked with etcd and not here](company-certificates.md) | Tidewater validates certificate paths itself, by Go's rules | current |
| [Connections outlived their certificates by up to a day](connections-end-with-their-certificates.md) | Each connection leaves at a random moment of its certificate's last 10 minutes, and the pacing after expiry is gone | current |
| [Any user could bar another's join](join-barred-by-another-user.md) | A repeat is noted for its user and id together | current |
| [One user could end or keep out another's sessions](leases-of-other-users.md) | From format 3 on, with authentication on, it notes each lease's user | current |
| [The client port's metrics named tenants without a login](metrics-named-tenants.md) | The client port numbers tenants in place of naming them | current |
| [`auth apply --prune` deleted its own caller, and `cluster plan` replaced a missing authority](prune-deleted-its-caller.md) | Both refuse before they change anything | current |
| [A removed member's certificate attached a replica, and read everything](removed-member-read-everything.md) | From format 6 on, each member logs the SHA-256 of the certificate that it dials with | current |
| [A revoked certificate, or one that a client had signed, was let in](revocations.md) | Issuers' names are compared without their encoding | current |
| [Any writer could end root's lease while it had no keys](roots-lease-was-open.md) | For a lease that is granted in format 6, only the keys that the user's roles name count as shared | current |
| [Silent connections kept probes and peers out](silent-connections-held-a-listener.md) | All three share `tidewater_dial::Places` | current |
| [Rights were checked once, or against a copy that was behind](stale-rights.md) | With authentication on, a node confirms that it is current first | current |
| [A stranger's chain cost up to 100 signature checks](strangers-chain.md) | Signatures are checked from the trusted authorities down | current |
| [A put by etcd's `Mutex` was missing from the audit stream (operator-45)](takeover-not-audited.md) | The reply says whether the key was taken over, and the put is then recorded | current |
| [A node that woke from a pause took a token that had ended (core-66)](token-outlives-a-pause.md) | A node whose state may be old catches up before it takes a token | current |
