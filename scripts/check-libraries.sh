#!/usr/bin/env bash
# Installs each of the given libraries (rust, go, java, python; by default all four) in new projects
# outside the checkout, from a built package and from a git URL. Each project runs the examples of
# the library's page against `tidewater dev`, which is in TIDEWATER_BIN or on the PATH.
# shellcheck disable=SC2317 # The ways to install are called by name.
set -euo pipefail
checkout=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
cache=$checkout/target/libraries
export CARGO_TARGET_DIR=$cache/cargo
scratch=$(mktemp -d)
source=$scratch/source
url=file://$source

exec {started}< <(exec "${TIDEWATER_BIN:-tidewater}" dev --port=0 2>/dev/null)
dev=$!
trap 'kill "$dev"; chmod -R u+w "$scratch"; rm -r "$scratch"' EXIT
endpoints=$(sed -n '/^export TIDEWATER_ENDPOINTS=/{s///p;q}' <&"$started")
IFS=, read -r first second _ <<<"${endpoints:?tidewater dev did not start}"

# A repository of the check's own has the changes that are not committed yet.
mkdir "$source"
git -C "$checkout" ls-files -z --cached --others --exclude-standard |
  tar -C "$checkout" -c --null --ignore-failed-read -T - | tar -C "$source" -x
git -C "$source" init --quiet --initial-branch main
git -C "$source" add .
git -C "$source" -c user.name=test -c user.email=test@localhost commit --quiet --message Copy

# `block PAGE LANGUAGE [N]` prints a page's Nth block of code in a language, for this cluster.
block() {
  awk -v fence='```'"$2" -v wanted="${3:-1}" \
    '$0 == "```" { inside = 0 } inside; $0 == fence { inside = ++seen == wanted }' "$source/docs/$1.md" |
    sed "s|127.0.0.1:2379|$first|; s|127.0.0.1:2381|$second|"
}

# `expect TEXT COMMAND...` fails unless the command succeeds and prints the text.
expect() {
  timeout 900 "${@:2}" >output
  grep -F "$1" output
}

rust_project() {
  cargo init --quiet --vcs none --name example
  block rust rust >src/main.rs
  sed -i '/^\[dependencies\]/d' Cargo.toml
  block rust toml | sed "s|^tidewater-client = .*|tidewater-client = $1|" >>Cargo.toml
}

rust_from_git() {
  rust_project "{ git = \"$url\" }"
  expect "wrote with token" cargo run --quiet
}

rust_from_package() {
  rm -rf "$CARGO_TARGET_DIR/package"
  (cd "$source" && cargo package --quiet --no-verify --exclude-lockfile -ptidewater-{client,dial,host,wire,x509})
  rust_project '"0.6"'
  echo '[patch.crates-io]' >>Cargo.toml
  for crate in "$CARGO_TARGET_DIR"/package/*.crate; do
    tar -xzf "$crate"
    crate=$(basename "$crate" .crate)
    echo "${crate%-*} = { path = \"$crate\" }" >>Cargo.toml
  done
  expect "wrote with token" cargo run --quiet
}

go_example() {
  go mod init example
  block go go >main.go
  go mod edit -require tidewater@v0.0.0 -replace "tidewater=$1"
  go mod tidy
  expect "settled with token" go run -trimpath .
}

# Go takes no file:// URL, so git is told where the name is, and to use no other protocol.
go_from_git() {
  export GOPRIVATE=git.example.com GIT_CONFIG_GLOBAL=$PWD/gitconfig
  git config --file gitconfig "url.$url.insteadOf" https://git.example.com/tidewater
  git config --file gitconfig protocol.allow never
  git config --file gitconfig protocol.file.allow always
  # A module cache of the check's own, which is filled from the usual one first.
  GOPROXY=file://$(go env GOMODCACHE)/cache/download,$(go env GOPROXY) GOMODCACHE=$scratch/modules \
    go_example git.example.com/tidewater.git/go@main
}

go_from_package() {
  git -C "$source" archive --prefix tidewater/ --output "$PWD/tidewater-go.tar.gz" HEAD:go
  tar -xzf tidewater-go.tar.gz
  go_example ./tidewater
  mkdir options
  (cd options && go_dial_options ../tidewater/failover)
}

# A new program takes etcd's newest client and the dial options in one step.
go_dial_options() {
  go mod init options
  go mod edit -require go.etcd.io/etcd/client/v3@v3.7.5 \
    -require tidewater/failover@v0.0.0 -replace "tidewater/failover=$1"
  echo 'package main; import (_ "go.etcd.io/etcd/client/v3"; _ "tidewater/failover"); func main() {}' >main.go
  go mod tidy
  go run .
}

maven() {
  mvn --batch-mode --quiet "-Dmaven.repo.local=$cache/maven" "$@"
}

# The argument is more XML for the project's pom.xml.
java_example() {
  cp -r "$source/java/examples/src" .
  sed "s|</project>|$1&|" "$source/java/examples/pom.xml" >pom.xml
  maven compile dependency:copy-dependencies
  expect "settled 3 with token" java -cp 'target/classes:target/dependency/*' example.Hello "$endpoints"
}

java_from_git() {
  rm -rf "$cache/maven/tidewater"
  MAVEN_OPTS="${MAVEN_OPTS:-} -Dmaven.repo.local=$cache/maven" \
    maven org.apache.maven.plugins:maven-scm-plugin:2.1.0:bootstrap "-DconnectionUrl=scm:git:$url" \
    -DscmVersionType=branch -DscmVersion=main -DgoalsDirectory=java -Dgoals=install,-DskipTests
  java_example ""
}

java_from_package() {
  maven --file "$source/java" deploy -DskipTests "-DaltDeploymentRepository=dist::file://$PWD/dist"
  rm -r "$cache/maven/tidewater"
  java_example "<repositories><repository><id>dist</id><url>file://$PWD/dist</url></repository></repositories>"
}

python_examples() {
  python3 -m venv --without-pip venv
  python3 -m pip --python venv/bin/python install --quiet "$1"
  ls venv/lib/*/site-packages/tidewater/py.typed
  expect "settled 2" venv/bin/python -I -c "$(block python python 1)"
  expect "settled 3" venv/bin/python -I -c "$(block python python 2)"
}

python_from_git() {
  python_examples "git+$url#subdirectory=python"
}

python_from_package() {
  python3 -m pip wheel --quiet --no-deps "$source/python"
  python_examples ./*.whl
}

libraries=("$@")
((${#libraries[@]})) || libraries=(rust go java python)
for library in "${libraries[@]}"; do
  for way in git package; do
    mkdir "$scratch/$library-$way"
    (
      cd "$scratch/$library-$way"
      "${library}_from_$way"
    )
    echo "$library from $way: the example ran"
  done
done
