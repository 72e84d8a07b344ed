# First starts that were refused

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

## The configuration file

- An unknown key in a TLS section was refused even with no value, such as a leftover `ca-file:`. It asks for nothing, so it now gets a notice.
- `cors: {}` was refused. It now counts as not given.
- JSON writes a character beyond U+FFFF as two escapes, which YAML forbids. They are decoded first, in files that are JSON. Reading such files
  with the JSON parser alone would have lost the refusal of repeated keys.

Every flag in etcd 3.7.5's `--help` is in the table of flags.
