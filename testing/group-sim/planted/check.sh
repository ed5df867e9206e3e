#!/bin/sh
# Plants each bug in a scratch copy of HEAD, and fails unless the random seeds or a named test catch it.
set -eu
seeds=${1:-1000}
cd "$(dirname "$0")"
patches=$PWD
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
git -C ../../.. archive HEAD | tar -x -C "$copy"
cd "$copy"
export RUSTFLAGS=-Awarnings CARGO_TARGET_DIR=target RUST_BACKTRACE=0

# Succeeds if anything fails.
is_caught() {
    cargo test --quiet -p scree-group -p scree-group-sim --lib --test stories --no-run || exit
    by_seeds=$(target/debug/scree-group-sim --seeds "$seeds" 2> /dev/null | grep -c '^seed')
    by_tests=$(cargo test -p scree-group -p scree-group-sim --lib --test stories 2> /dev/null |
        grep -v ' - should panic ' | grep -c '\.\.\. FAILED$')
    echo "$1: $by_seeds of $seeds seeds, and $by_tests tests"
    [ $((by_seeds + by_tests)) -gt 0 ]
}

status=0
is_caught "no bug" && status=1
for patch in "$patches"/*.patch; do
    git apply "$patch"
    is_caught "$(basename "$patch" .patch)" || status=1
    git apply --reverse "$patch"
done
exit $status
