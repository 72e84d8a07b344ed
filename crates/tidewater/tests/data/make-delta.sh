#!/usr/bin/env bash
# Records a data folder of format 1 whose checkpoint is a base and a delta, for `formats.rs`.
# Usage: make-delta.sh TIDEWATER OUTPUT, with a build of format 1, and etcdctl on the PATH.
set -euo pipefail
tidewater=$1 output=$2
scratch=$(mktemp -d)
export ETCDCTL_ENDPOINTS=http://127.83.0.4:2379
"$tidewater" serve --data-dir "$scratch" --listen-client-urls $ETCDCTL_ENDPOINTS \
  --listen-peer-urls http://127.83.0.4:2380 --snapshot-count 1 &
server=$!
trap 'kill -KILL $server; wait $server || true; rm -r "$scratch"' EXIT
until etcdctl endpoint health; do kill -0 $server; done

# The base has these. The last is large enough that what follows goes in a delta.
etcdctl put changed before
etcdctl put gone soon
etcdctl put large "$(printf '%0100000d' 0)"
sleep 1
etcdctl put changed after
etcdctl del gone
etcdctl put new value
sleep 1
kill -STOP $server
ls "$scratch"/deltas/*.checkpoint
tar -czf "$output" -C "$scratch" --sort=name --owner=0 --group=0 --numeric-owner .
