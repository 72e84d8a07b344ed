#!/usr/bin/env bash
# Records a history segment of version 1, and prints the name that `formats.rs` must give it.
# Usage: make.sh TIDEWATER OUTPUT, with a build of format 1, and curl on the PATH.
set -euo pipefail
tidewater=$1 output=$2 url=http://127.83.0.5:2379
scratch=$(mktemp -d)
"$tidewater" serve --data-dir "$scratch" --listen-client-urls $url \
  --listen-peer-urls http://127.83.0.5:2380 --snapshot-count 1000 &
server=$!
trap 'kill -KILL $server; wait $server || true; rm -r "$scratch"' EXIT
until curl -sf $url/readyz; do kill -0 $server; done

until compgen -G "$scratch/history/*.history"; do
  call=put
  ((RANDOM % 4)) || call=deleterange
  key=$(printf 'k%03d' $((RANDOM % 400)) | base64)
  curl -sf -o /dev/null $url/v3/kv/$call -d "{\"key\": \"$key\"}"
done
cp "$scratch"/history/*.history "$output"
