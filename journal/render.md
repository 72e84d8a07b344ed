# Templates

> Area: discovery. Status: current. Result: All templates read one revision, and files are checked before they are replaced.

`watch -- COMMAND` does not run at the start, and then runs for each revision, so a change made key by key wrote 199 half-finished files.

- **Reads.** A template could be run repeatedly until its reads stop changing, over views that watches keep current. But separate watches are at separate revisions. Instead a template reads the store as it runs, every read at the revision of the first, and watches only say when to run again. The cost is that each rendering reads everything again: in a storm, once per `--max-settle`.
- **A collapsed list.** Keeping the whole old file would also block unrelated changes, for minutes, in an incident. `service` uses the resolver's hold instead.
- **A restart in the outage.** The hold needs an earlier list, and the renderer loses power with the fleet. A state file would be one more thing to place and protect. The renderer takes the recent peak from the store's history, and only when there is a file to protect. At first `services()` took one peak for all, so a service that had vanished was dropped if another had grown by as much. Each service now has its own.
- **A missed reload.** "Reload only on a change" loses the reload if it fails or the process dies after the rename, since the next run sees no change. A marker file is synced before the rename and removed after the reload.
