# `--keep` deleted the last sound full backup (backup-3)

> Area: backup. Status: current. Result: A full backup is read back before older ones are deleted.

## Problem

Pruning chose by name the newest full backup that was older than `--keep`, and deleted everything before it. If that one was damaged, nothing restorable might be left. The uploader has only the public key, so it could not have read it.

## Options

| Option | Outcome |
|---|---|
| Keep one more full backup | Not built. A bucket that damages one may damage two |
| Compare the size or the ETag | Not built. Neither changes when stored bytes rot, and a folder has no checksum |
| Give the uploader the private key | Not built. Keeping it away from the cluster is the point of encrypting |
| Put a checksum in the object's name | Not built. A multipart upload needs its name first, and earlier builds would not find the object |
| Store the SHA-256 of the stored bytes beside them, and read back before deleting | Chosen |

The checksum is stored before the upload completes, so no crash leaves a full backup without one. One from an earlier build has none, and replaces nothing: such an archive is first pruned one `--keep` after the upgrade.

## The rest of the kind

- Keeping the sound backup was not enough, since a restore tried only the last one before its time. It now goes back to an earlier one, if the log from there reaches at least the damaged one's time. `backup verify` still fails, so that a scheduled check reports the damage.
- A full backup that was damaged on its way counted towards the age metric for a whole `--full-interval`. It is now read back at once. An uploader that begins to follow checks the newest too.

## Cost

Each full backup is downloaded twice in its life, and once more for each change of uploader while it is the newest. Keys that may not delete would have caused a download every interval, so failed pruning backs off, to an hour.

Damage that comes after the older backups are gone is still found only by `backup verify`.
