#!/usr/bin/env bash
# Records a data folder and its continuous backup, as a release wrote them, for `formats.rs`.
# The file `second` names a time at which the key was green.
# Usage: make-archive.sh TIDEWATER OUTPUT_FILE
set -euo pipefail
tidewater=$1 output=$2
scratch=$(mktemp -d)
export TIDEWATER_ENDPOINTS=http://127.83.0.3:2379
"$tidewater" serve --data-dir "$scratch/data" --listen-client-urls $TIDEWATER_ENDPOINTS \
  --listen-peer-urls http://127.83.0.3:2380 &
server=$!
trap 'kill -KILL $server; wait $server || true; rm -r "$scratch"' EXIT

until "$tidewater" put colour red; do kill -0 $server; done
"$tidewater" backup --to "$scratch/data/archive"
"$tidewater" put colour green
sleep 2
date -u +%FT%TZ >"$scratch/data/second"
sleep 2
"$tidewater" put colour blue
"$tidewater" backup --to "$scratch/data/archive"
kill -STOP $server
tar -czf "$output" -C "$scratch/data" --sort=name --owner=0 --group=0 --numeric-owner .
