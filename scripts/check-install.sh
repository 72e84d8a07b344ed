#!/usr/bin/env bash
# Installs Tidewater in each of the given ways (archive, path, quick, git; by default all), and
# runs a small drill with the result outside the checkout. `git` installs what is committed.
set -euo pipefail
checkout=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$checkout/target}
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
cd "$scratch"

ways=("$@")
((${#ways[@]})) || ways=(archive path quick git)
for way in "${ways[@]}"; do
  mkdir -p "$way/bin"
  case $way in
    archive) tar -xzf "$("$checkout/scripts/release-archive.sh")" -C archive/bin --strip-components=1 ;;
    path) cargo install --locked --root path --path "$checkout/crates/tidewater" ;;
    quick) cargo install --locked --root quick --path "$checkout/crates/tidewater" --profile quick ;;
    git) cargo install --locked --root git --git "file://$checkout" tidewater ;;
    *) echo "unknown way to install: $way" >&2 && exit 2 ;;
  esac
  "$way/bin/tidewater" drill --instances 200 --warm-up 1 --ramp 2 --seed 1
  echo "$way: the drill passed"
done
