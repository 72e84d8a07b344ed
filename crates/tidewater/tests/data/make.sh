#!/usr/bin/env bash
# Records a data folder and a backup in the format that a binary writes, for `formats.rs`.
# Run it once for each new format, and never replace the files of a released one.
# Usage: make.sh TIDEWATER OUTPUT_PREFIX, with etcdctl on the PATH.
set -euo pipefail
tidewater=$1 output=$2
client=http://127.83.0.3:2379
scratch=$(mktemp -d)
export ETCDCTL_ENDPOINTS=$client
serve() {
  "$tidewater" serve --data-dir "$scratch/data" --listen-client-urls $client \
    --listen-peer-urls http://127.83.0.3:2380 --bcrypt-cost 4 "$@" &
  server=$!
  until etcdctl endpoint health; do kill -0 $server; done
}
trap 'kill -KILL $server; wait $server || true; rm -r "$scratch"' EXIT

# These end up in a checkpoint and in history segments.
serve --snapshot-count 1
etcdctl put colour red
etcdctl put colour green
etcdctl put gone soon
etcdctl del gone
etcdctl compact 3
etcdctl put leased value --lease "$(etcdctl lease grant 600 | cut -d' ' -f2)"
sleep 2
kill $server
wait $server

# These are only in the log.
serve
etcdctl put colour blue
etcdctl user add root:secret
etcdctl auth enable
etcdctl --user root:secret snapshot save "$output.backup"
chmod a+r "$output.backup"
kill -STOP $server
tar -czf "$output.tar.gz" -C "$scratch/data" --sort=name --owner=0 --group=0 --numeric-owner .
