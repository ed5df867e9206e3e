#!/bin/sh
# Plants each bug in a scratch copy of HEAD, and fails unless the simulation catches it.
set -eu
seeds=${1:-200}
here=$(cd "$(dirname "$0")" && pwd)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
git -C "$here/../../.." archive HEAD | tar -x -C "$scratch"
cd "$scratch"

cargo run --quiet --package scree-trial --target-dir target -- --seeds "$seeds" > outcome
echo "no bug: $(tail -n 1 outcome)"

for patch in "$here"/*.patch; do
    git apply "$patch"
    RUSTFLAGS=-Awarnings cargo build --quiet --package scree-trial --target-dir target
    # A bug can keep some seeds from ending. It is caught once any seed has failed.
    timeout "$((60 + seeds / 2))" target/debug/scree-trial --seeds "$seeds" > outcome 2>&1 || true
    if ! grep -q '^seed [0-9]*: ' outcome; then
        echo "$(basename "$patch" .patch): NOT CAUGHT in $seeds seeds"
        exit 1
    fi
    echo "$(basename "$patch" .patch): $(grep -c '^seed [0-9]*: ' outcome) of $seeds seeds failed, such as $(grep -m 1 '^seed' outcome)"
    git apply --reverse "$patch"
done
