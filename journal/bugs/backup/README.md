# Backup, restore, import and takeover: bugs

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [After two takeovers the archive was refused](archive-after-two-takeovers.md) | An uploader follows a chain of takeovers, but does not take an archive from a working one | current |
| [The fix for wrong clocks broke backups that had worked](archive-asked-too-much-of-clocks.md) | Doubt is a field of its own, and the other regressions are mended | current |
| [An uploader began a new archive on the disk below its volume](archive-below-its-volume.md) | No archive is begun unasked where the cluster remembers one | current |
| [One wrong clock spoiled an archive](archive-dated-by-one-clock.md) | The uploader dates by the time on which most nodes agree | current |
| [The archive's new guards got in the way of plain use](archive-guards-in-plain-use.md) | The guards let ordinary folders and small disks through | current |
| [One damaged full backup could leave nothing to restore](archive-had-no-spare.md) | Pruning keeps a spare full backup | current |
| [An archive that had lost its newest objects restored an older state](archive-lost-its-end.md) | A restore notices a lost end, unless the whole archive was put back | current |
| [Smaller faults of backups](archive-small-faults.md) | `--end-of` checks for a lost end, among other fixes | current |
| [A slow link stopped the backup for good](backup-over-slow-links.md) | An upload's time limit grows with its size | current |
| [The bar on a removed member's certificate kept a successor out](bar-kept-a-successor-out.md) | The lane opens, and the answering end judges each call | current |
| [An archive in a bucket was in the clear by default](bucket-in-the-clear.md) | An upload to a bucket needs `--encrypt-to` or `--no-encryption` | current |
| [A clock that nothing had confirmed named seconds](clock-that-nothing-confirmed.md) | A span that only an unconfirmed clock dated is in doubt | current |
| [A cut-over could open beside a running etcd, lose its writes, or undo another's seal](cut-over-races.md) | An open port counts as a running etcd, etcd is watched during the switch, and a cut-over that fails leaves any seal alone | current |
| [Tokens after a late first start, or after a file that predates a jump](first-start-long-after-the-epoch.md) | A restored or imported folder records its epoch | current |
| [Whoever can write to an archive can forge a backup](forged-backup.md) | Open: the cure needs a secret that only uploaders have | current |
| [A takeover's founder served too soon](founder-opens-too-soon.md) | The successor is founded with `least_voters`, as a restored cluster with empty founders is | current |
| [Two clusters served with every link up, or a rehearsal stopped production](guesses-at-succession.md) | A successor wins at any contact, and calls the old members | current |
| [An import did not note the TTLs of its locks](import-forgot-lock-ttls.md) | A snapshot does not say which keys are locks | current |
| [An import let two clients hold a lock without end](import-kept-lost-holders.md) | An import ends sessions as a restore does: new lease ids, leased keys created again, and a hold | current |
| [The last saved writes before a takeover could not be restored](last-writes-before-a-gap.md) | `--end-of` restores the state before a gap | current |
| [A leader's clock is wrong only between two readings](leaders-clock-between-runs.md) | One clock cannot show this; it needs a second at the time of the write | current |
| [The log was trimmed before the uploader had it](log-trimmed-under-the-uploader.md) | A node records how far each archive has read, and keeps the log from there | current |
| [After an accepted loss, history gave the lost writes in place of new ones](lost-history-shadowed-new-writes.md) | A node whose log is a copy or was rolled back cuts its history at the checkpoint before replay | current |
| [A lost site came back as a second cluster (sites-1)](lost-site-returns.md) | A cluster's line and epoch say which is the successor | current |
| [Lua's watches skipped changes where revisions stay long](lua-skipped-changes.md) | The gateway reads a watch's start that is written in just that way as the least number that rounds to it | current |
| [Giving a member a trial's address stopped the cluster](member-given-a-trials-address.md) | `member add` and `member update` first ask what runs at the new URLs, and refuse if it is a successor | current |
| [No alert fired for a backup that had never worked](no-alert-without-a-backup.md) | `TidewaterBackupMissing` fires after an hour | current |
| [The old majority served before its successor's call arrived](old-majority-before-the-call.md) | A call begins every tenth of a second, whatever has become of the last | current |
| [A 0.1.0 replica's folder could not be backed up (operator-62)](old-replica-never-saved.md) | The mark counts for nothing in a replica's log of that format | current |
| [A half-filled 0.1.0 replica was saved with only a warning](old-replica-saved-unasked.md) | The command refuses until it gets `--accept-loss` | current |
| [Four ways in which a successor did not stop the old site](old-site-across-releases.md) | A successor's call passes between releases and formats | current |
| [Old waiters and holders got past a restore's guards](old-waiters-and-holders.md) | The guards know a restored state even if its pause had no length | current |
| [The successor of a takeover that 0.4.0 made spares lost members that it does not trust](older-successor-spares-untrusted-members.md) | Open: such a successor cannot be told from a clone | current |
| [One clock still named seconds: the leader's, or a machine's that counted twice](one-clock-dated-the-log.md) | Nodes now know each other's clocks (`wall_clocks.rs`) | current |
| [`--keep` guessed at leaps from the waits between full backups](one-leap-deleted.md) | `--keep` counts only time that a steady clock has seen pass | current |
| [Tidewater's own watches ended at a takeover](own-watches-ended-at-a-takeover.md) | A watch resumes in a later generation of the same cluster | current |
| [A paused site served when it resumed after a takeover](paused-site-serves.md) | After a gap of 2 s in its own running, the driver queues its clients' new reads and writes for 0.5 s | current |
| [`--keep` deleted the last sound full backup (backup-3)](pruning-trusted-names.md) | A full backup is read back before older ones are deleted | current |
| [A late `off` undid read-only mode, and refused writes filled the log](read-only-mode.md) | The command names the count of switches that it saw, and a node refuses a write before it proposes it | current |
| [A takeover inside a rehearsal lifted the guard on its backups](rehearsals-heir-passed-for-real.md) | Such a takeover gives its cluster an id whose upper half is the origin's, and a restore asks for the flag if those halves agree | current |
| [Two holders after a restore, and falling tokens after a second import](restore-and-import-tokens.md) | An old waiter's read fails as compacted | current |
| [A restore at a moved founder's first address stopped nobody](restore-at-a-former-address.md) | Every backup without peer URLs needs `--original-stopped` | current |
| [A restore ended the calls to a site that was lost before](restore-forgot-the-lost-site.md) | A backup's state carries those URLs, and a restore adds them to its own, as a second takeover already did | current |
| [A backup passed `verify` and could not be restored; a restore dropped flags in silence](restore-refusals.md) | `verify` checks what a restore does, and ignored flags are printed | current |
| [A restore with no stated purpose stopped production, or served beside it](restore-without-a-purpose.md) | Every restore needs `--rehearsal` or `--no-rehearsal` | current |
| [Two restores that the new guards spoiled](restores-after-the-new-guards.md) | The pause in grants no longer comes from the archive's moving end | current |
| [A restore refused an inner log disk, and left its mark behind](restores-folder.md) | A mounted, empty log folder is accepted | current |
| [Revisions of 16 digits made Lua's watches skip changes](revisions-too-long-for-lua.md) | The revision counts 100,000 a second from 2024 | current |
| [An old site served for good once its certificates were revoked](revocation-kept-the-old-site-alive.md) | If a handshake fails, the call is repeated without verifying the callee, and then without TLS if the lost URL is a plain one | current |
| [A log that was not the node's newest was replayed (operator-6, operator-13, operator-23)](salvage-takes-the-wrong-log.md) | Both folders count the log's moves | current |
| [The same `--min-revision`, given twice, made tokens fall](same-floor-twice.md) | Such a command is refused, and names a safe floor | current |
| [After one takeover, no takeover ran on copies of its members](second-takeover-on-copies.md) | Copies no longer count as a living majority | current |
| [A voter whose name server was silent passed for dead](silent-name-server-passed-for-a-dead-voter.md) | A dial that runs out of time after that handshake now counts as a rejection, for the command, the founder's last check and the successor's warning | current |
| [Survivors could not take over again once their founder had died](stranded-survivors.md) | Such a survivor says that it is stranded, also while it still looks for its cluster | current |
| [A survivor exited on a log disk at `log/`, or on a damaged record](survivors-files.md) | Files are set aside on their own mount, and the record is kept twice | current |
| [A takeover dropped history that a survivor had](takeover-dropped-a-survivors-history.md) | The founder fetched its gaps before the plan, or else after the pledges. Now only the second way is left | superseded |
| [A takeover gave up on a lender that was busy with the founder itself](takeover-gave-up-on-a-busy-lender.md) | History is lent only after the pledges, and the lending before the plan is deleted | current |
| [A takeover on a cloned machine stopped production](takeover-guessed-its-purpose.md) | Every new plan needs `--rehearsal` or `--no-rehearsal`, as every restore does | current |
| [Four smaller faults around a takeover](takeover-small-wrongs.md) | Four fixes, each with a test | current |
| [Takeovers that stopped the wrong cluster, or none (takeover-2, -6, -7, -8, names-5)](takeover-stops-the-wrong-cluster.md) | The founder runs closed until it has asked the old members again | current |
| [A takeover threw away the operator's files, and advised throwing away the best log](takeover-throws-files-away.md) | The command advises abandoning the plan, and keeping every survivor | current |
| [Tokens fell, and holds ended early, in chains of restores and takeovers](three-rules-for-the-jump.md) | `Inheritance::settle` decides for all three | current |
| [A time before a restore had "no changes"](time-before-a-restore.md) | `State::date_restore` dates it with the lineage's first entry | current |
| [Two quick nodes outvoted three, and `--keep` deleted the past](two-quick-clocks.md) | The quickest nodes no longer decide the time | current |
| [The uploader stopped, or leaked, while it looked healthy](uploader-stopped-or-leaked.md) | An uploader fails while its archive is missing, and its files are private | current |
| [Tidewater's own watches end at an import (open)](watches-end-at-an-import.md) | Open: the fix that was tried gave a wrong answer | current |
| [A founder that was back on an empty disk blocked `takeover --abandon`](wiped-founder-blocks-abandon.md) | A node now says when it is *blank*: it has no identity, checkpoint, history, used log or record of a takeover | current |
