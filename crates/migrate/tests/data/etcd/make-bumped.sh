#!/usr/bin/env bash
# Restores 3.7.db with etcd's own revision bump, writes one key, compacts, and saves bumped.db.
# Usage: make-bumped.sh, in this folder, with etcd, etcdctl and etcdutl 3.7 on the PATH.
set -euo pipefail
client=http://127.83.0.1:2379 peer=http://127.83.0.1:2380
scratch=$(mktemp -d)
member=(--data-dir "$scratch/data" --initial-advertise-peer-urls "$peer" --initial-cluster "default=$peer")
etcdutl snapshot restore 3.7.db --bump-revision 1000000000 --mark-compacted "${member[@]}"
etcd "${member[@]}" --listen-client-urls $client --advertise-client-urls $client \
  --listen-peer-urls $peer 2>"$scratch/log" &
server=$!
trap 'kill $server; wait $server || true; rm -r "$scratch"' EXIT
export ETCDCTL_ENDPOINTS=$client ETCDCTL_USER=root:secret
until etcdctl endpoint health; do kill -0 $server; done

etcdctl put app/bumped after
etcdctl compact --physical 1000000075
etcdctl get --prefix '' -w json >bumped.keys.json
etcdctl snapshot save bumped.db
