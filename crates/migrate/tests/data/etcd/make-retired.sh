#!/usr/bin/env bash
# Scales a service down from three instances to one, and saves retired.db.
# Usage: make-retired.sh, in this folder, with etcd and etcdctl on the PATH.
set -euo pipefail
client=http://127.83.0.1:2379
scratch=$(mktemp -d)
etcd --data-dir "$scratch/data" --listen-client-urls $client --advertise-client-urls $client \
  --listen-peer-urls http://127.83.0.1:2380 2>"$scratch/log" &
server=$!
trap 'kill $server; wait $server || true; rm -r "$scratch"' EXIT
export ETCDCTL_ENDPOINTS=$client
until etcdctl endpoint health; do kill -0 $server; done

for id in 1 2 3; do etcdctl put /services/api/$id h:$id; done
for id in 2 3; do etcdctl del /services/api/$id; done
etcdctl snapshot save retired.db
