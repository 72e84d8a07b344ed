# Identity, old disks and repair: bugs

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [After a power cut, a bare majority waits (open, with a proof)](bare-majority-waits.md) | Open: no rule can be both safe and live here | current |
| [On Btrfs, a snapshot passed for its original, and an original could pass for a copy](btrfs.md) | On Btrfs a file's birthmark is its inode number and its subvolume's UUID, and birth times are not read | current |
| [A block-level clone gave two majorities (members-12, K6)](clones.md) | A node away from its member's URLs asks there first | current |
| [Members that were founded again kept the cluster's id (check-1)](cluster-founded-again-kept-its-id.md) | The id is that of the flags, XOR the lineage | current |
| [Old folders that were copied over the present ones were served](copied-over-in-place.md) | The data folder's `log-reach` already holds its own inode and birth time, and is a new file each time that it is written: once a start has caught up, at each checkpoint, and at a clean stop | current |
| [Members on copied folders could not take over, and displaced their originals](copies-had-no-way-out.md) | A copy answers a takeover from a read-only view of its folders | current |
| [A start took what it found for durable (power-3, power-4)](copies-not-synced.md) | `Disks::make_durable` syncs every file and folder of the node before it takes part, whether or not the folder is known to be a copy | current |
| [More ways in which old copies passed for originals](copies-that-passed-for-originals.md) | `log-reach` gets a new file within half a second of any growth | current |
| [A copy from a full disk passed for current](copy-from-a-full-disk.md) | The data folder keeps an empty spare file, which its note names | current |
| [Health checks passed on a node that had nothing (0.4/upgrade-1, 0.4/upgrade-4)](empty-node-passes-checks.md) | No check under `/readyz` passes on a member before it has caught up once | current |
| [A member refused to restart over its first start's flags (reports-2)](first-start-flags.md) | Flags are compared only while the folder has no identity | current |
| [First starts that were refused](first-starts-that-etcd-accepts.md) | A node resolves its names once, and saves the pair | current |
| [Flags and folders that disagree (operator-24, operator-27, operator-30, operator-31)](flags-against-folders.md) | A replica asks its sources whose they are at each start | current |
| [A cluster was founded again beside a damaged stamp](founding-beside-a-damaged-stamp.md) | A damaged stamp beside a log that bears no names counts as a sign of use, as a damaged log does | current |
| [Settings that founded a cluster by accident (operator-14, and part of K3)](founding-by-default.md) | A `--replica-of` that names nobody stops the start, unless `--initial-cluster` makes the node a member | current |
| [A voter of three took itself for the only one (members-11, K5)](identity-file-lags.md) | The log's thread saves a new membership before its next sync, so no write is acknowledged from a node whose file is behind what it knows | current |
| [Data volumes that are mounted after 2 GiB of writes leave no node serving (open)](late-volumes-after-2-gib.md) | Open: nothing is lost, and unmounting the volumes ends the wait | current |
| [A learner's stale read beside a cloned leader](learner-read-beside-a-clone.md) | A learner reads through the leader | current |
| [A rebooted voter could not copy a log over a link that drops large packets](log-behind-a-narrow-link.md) | Once a request has brought nothing for a second, the voter also asks for the piece in slices of 512 bytes, on the control lane (`core/log_slices.rs`) | current |
| [A log that was renewed on a bare mount point is renewed once more](new-incarnation-after-a-late-volume.md) | Not fixed: it costs one more admission, and no entry | current |
| [An old disk voted twice in a term, after a kill just as it passed its survey](note-before-the-forfeited-vote.md) | A run's first note waits until the term and the vote of that round are synced | current |
| [After an old image had been started, a bare majority waited (partly open, with a proof)](old-image-displaces-its-original.md) | The doubt is now stored in the log that it is about, before any repair | current |
| [One of a node's two disks went back in time (members-8, K1, K20)](one-disk-goes-back.md) | The data folder notes the term and the committed entries that the log has synced, in `log-reach`: twice a second with `--wal-dir`, and otherwise at each start and checkpoint | current |
| [One of two voters is wiped, and both wait (members-15, K22)](one-of-two-wiped.md) | They still wait, since the repair that was tried lost writes | current |
| [A node that was its own majority asked nobody (members-1, -2, -10, -16, -18, K3, K21, operator-3, operator-12)](own-majority.md) | One voter, or one of two, listens and asks at each start | current |
| [Where inode numbers change at a mount, a reboot passes for a copy (partly open)](reboot-passes-for-a-copy.md) | Where a file has no birth time or generation, its change time is recorded too, and either that or the inode number shows the original | current |
| [A restart during a short cut was logged as a clone (core-65)](restart-taken-for-a-clone.md) | A clone is reported only if each link has been heard since the other opened | current |
| [A waiting node listed a running member as absent](running-member-listed-as-absent.md) | A member is absent only if none of its incarnations answers | current |
| [A killed guard stayed dead, and a second pausing leader stayed](second-fault-was-not-mended.md) | A guard that SIGKILL has ended is replaced by one that shares the node's memory (`CLONE_VM`), and so copies nothing | current |
| [A short copy of the log was served (0.4/tools2-1, 0.4/tools2-5)](short-copy-of-the-log.md) | A copied note counts against a log | current |
| [A node did not start in the middle of shrinking a run on btrfs](shrinking-on-a-copy-on-write-disk.md) | A patch that finds no room stays, and the run is read through it (`patch/view.rs`) | current |
| [Slips founded the wrong cluster, and `status` passed it (operator-64, 65, 67, 70, 72)](slips-that-found-a-cluster.md) | `existing` overrides a configuration file, among other fixes | current |
| [A rebooted voter copied a distant log at 1 MiB for each round trip](slow-copy-of-a-distant-log.md) | The holder answers with a whole window, 8 MiB as for appends, and does so once it has read it | current |
| [A member never got its snapshot from a leader that it did not know](snapshot-from-a-stranger.md) | With each request for a snapshot a node shows its membership to that peer, which answers with a newer one | current |
| [One stale copy kept its vote (members-9, K2, operator-11)](stale-copies.md) | A copy that may be from before a change of voters keeps its incarnation only if most members are copies, as when a whole cluster moves | current |
| [Stale restart notes, and other gaps in the new survey](stale-restart-notes.md) | Closes some gaps; a stale note that no peer knows of remains | current |
| [A node that was stopped just after it became ready (check-3, check-4)](stop-just-after-ready.md) | The driver withholds `serving` and `cut_off` while the folders bear a mark | current |
| [A sound voter stopped as foreign (K32)](stopped-among-strangers.md) | A member stops only once the other cluster also dials it as one of its own members, as it does where a folder has really been misplaced | current |
| [Old disks passed the survey (0.4/raft-1, 0.4/raft-3, 0.4/M2, 0.4/M8, 0.4/J7)](survey-took-silence-for-proof.md) | One rule, in `gate/witnesses.rs`, replaces both lists | current |
| [Two founding records after a wipe: listed, but already fixed](two-founding-records.md) | It was already fixed, and now has a test | current |
| [A change of members seemed refused, and a new member reported lost disks](two-wrong-words-about-members.md) | A change of members times out when its node stops | current |
| [Members that started before their volumes founded an empty cluster (0.4/M1)](unmounted-founders.md) | A founder needs `init`, or an explicit `new`, if any of the founders' peer URLs is not on loopback | current |
| [A node did not start after an upgrade on a full Btrfs](upgrade-on-a-full-btrfs.md) | A stamp that differs only in its kind of birthmark stays as it is while the disk is full | current |
| [A wiped founder that nobody reached served an empty store (K3)](wiped-founder-founded-again.md) | Founding on a network needs an act of the operator | current |
