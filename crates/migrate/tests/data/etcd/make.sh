#!/usr/bin/env bash
# Fills a fresh etcd, and saves its snapshot with its own answers for the import test to match.
# Usage: make.sh ETCD OUTPUT_PREFIX, with etcdctl on the PATH.
set -euo pipefail
etcd=$1 output=$2
client=http://127.83.0.1:2379 peer=http://127.83.0.1:2380
scratch=$(mktemp -d)
"$etcd" --data-dir "$scratch/data" --listen-client-urls $client --advertise-client-urls $client \
  --listen-peer-urls $peer --initial-advertise-peer-urls $peer --initial-cluster default=$peer \
  2>"$scratch/log" &
server=$!
trap 'kill $server; wait $server || true; rm -r "$scratch"' EXIT
export ETCDCTL_ENDPOINTS=$client
until etcdctl endpoint health; do kill -0 $server; done

# Compacted away, apart from what survives it. The compaction falls on a deletion.
etcdctl put app/old 1
etcdctl put app/old 2
etcdctl put app/replaced before
etcdctl put app/gone soon
etcdctl del app/gone
etcdctl compact --physical 6

# Enough for branch pages, and one value that overflows its page.
for n in {100..160}; do etcdctl put "app/many/$n" "value $n"; done
etcdctl put app/large "$(printf 'x%.0s' {1..5000})"
etcdctl put app/replaced after
printf '\0\377' | etcdctl put $'app/binary\xff'
printf '\nput app/txn/b 1\nput app/txn/a 2\ndel app/many/100\n\n\n' | etcdctl txn
etcdctl del --prefix app/many/15
etcdctl put app/many/150 again
lease=$(etcdctl lease grant 600 | cut -d' ' -f2)
etcdctl put "locks/report/$lease" holder --lease "$lease"
etcdctl lease grant 900

etcdctl get --prefix '' -w json >"$output.keys.json"
etcdctl get --prefix '' --rev 6 -w json >"$output.oldest.json"
timeout 3 etcdctl watch --prefix '' --rev 6 --prev-kv -w json >"$output.events.json" || true

etcdctl user add root:secret
etcdctl user add reader:password
etcdctl role add apps
etcdctl role grant-permission apps read app/ --prefix
etcdctl user grant-role reader apps
etcdctl auth enable
etcdctl --user root:secret snapshot save "$output.db"
