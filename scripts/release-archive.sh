#!/usr/bin/env bash
# Builds dist/tidewater-VERSION-TARGET.tar.gz and its checksum, and prints the archive's path.
# With STATIC=no it packs the ordinary release build, which saves linking it again.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

binary=${CARGO_TARGET_DIR:-target}/release/tidewater
if [[ ${STATIC:-} == no ]]; then
  cargo build --release --locked -p tidewater
else
  # glibc is linked in, not musl: see journal/static-binary.md.
  cargo rustc --release --locked -p tidewater --bin tidewater -- -C target-feature=+crt-static
  ldd "$binary" | grep 'statically linked' >&2
fi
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
