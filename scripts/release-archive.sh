#!/usr/bin/env bash
# Builds dist/tidewater-VERSION-TARGET.tar.gz and its checksum, and prints the archive's path.
# PROFILE=dev packs a debug build instead.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# glibc is linked in, not musl: see journal/static-binary.md.
profile=${PROFILE:-release}
cargo rustc --profile "$profile" --locked -p tidewater --bin tidewater -- -C target-feature=+crt-static
binary=${CARGO_TARGET_DIR:-target}/${profile/#dev/debug}/tidewater
name=$("$binary" --version | head -n 1 | tr ' ' -)-$(rustc --print host-tuple)
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT

mkdir -p dist "$scratch/$name/completions"
cp -r "$binary" README.md CHANGELOG.md LICENSE docs deploy "$scratch/$name"
"$binary" completions bash >"$scratch/$name/completions/tidewater.bash"
"$binary" completions zsh >"$scratch/$name/completions/_tidewater"
"$binary" completions fish >"$scratch/$name/completions/tidewater.fish"
tar -czf "dist/$name.tar.gz" -C "$scratch" --sort=name --owner=0 --group=0 --numeric-owner "$name"
(cd dist && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$PWD/dist/$name.tar.gz"
