# First starts that were refused

> Area: recovery. Status: current. Result: A node resolves its names once, and saves the pair.

**Found by** comparing first starts with etcd's (public-12).

## A name in `--initial-cluster`, and an address in the advertised URLs

etcd resolves both. Here a member is known by the text of its peer URLs, which also tells a member from a copy of its folder elsewhere.

| Option | Verdict |
|---|---|
| Take the listed URLs without a look-up | A clone at another address would pass for the member |
| Resolve at every start | A slow resolver after a power cut would delay the start, or make the member count as moved |
| Resolve once, and save the pair | Chosen |

The membership gets the listed URLs, so that all founders derive the same ids. The file `peer-url-aliases` applies only while the node advertises the
same URLs. If it is missing, as after a restore, the next start looks up once more. Nodes whose two flags agree never look up.

Runs with a hosts file then showed two faults:

- **A clone passed for its member.** The name had two addresses, and one in common was enough. A block-level clone at the second skipped the
  search for its original and took over its links; neither then answered reads. A used folder now needs the very same addresses on both sides.
  Otherwise it starts as a member that has moved. Never looking up for a used folder would have left restored members without aliases.
- **A saved alias outlived a `member update`.** Once another member had that name, every start was refused with "belongs to another member".
  The file now counts only while it makes the node its own member.

Two more were fixed later:

- **`member add` took the address of a member that is listed by name (names-4).** That member's next start was refused, and with an empty folder it
  joined as the added one. A node now looks for its aliases in the membership before its advertised URLs. `member add` and `member update` also refuse a URL
  that another member advertises, if that member answers at its listed URLs too. Without the second condition, the old address of a member that is being moved
  would be refused. The address of a member that is down is still accepted, and the member keeps its seat.
- **A name led a clone to itself (names-3),** as an entry in its own hosts file does. The saved file holds what the original advertised, so the clone now asks there,
  and waits while its original answers. The cost: a member that is listed by name listens for 1.5 s when it starts at a new address.
  A clone that advertises the very same URLs as its original is [a limit](clones.md).

## The configuration file

- An unknown key in a TLS section was refused even with no value, such as a leftover `ca-file:`. It asks for nothing, so it now gets a notice.
- `cors: {}` was refused. It now counts as not given.
- JSON writes a character beyond U+FFFF as two escapes, which YAML forbids. They are decoded first, in files that are JSON. Reading such files
  with the JSON parser alone would have lost the refusal of repeated keys.

Every flag in etcd 3.7.5's `--help` is in the table of flags.
