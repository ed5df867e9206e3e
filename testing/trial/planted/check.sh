#!/bin/sh
# Plants each bug in a scratch copy of HEAD, and fails unless the simulation catches it.
# With --groups, those are the bugs in groups/ and some of the consensus core's, and a story may catch them too.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
mode=
if [ "${1:-}" = --groups ]; then
    mode=$1
    shift
fi
seeds=${1:-200}
if [ -n "$mode" ]; then
    core=$here/../../group-sim/planted
    set -- "$here"/groups/*.patch "$core/ack-before-sync.patch" "$core/cold-majority.patch" "$core/cold-is-not-logged.patch"
else
    set -- "$here"/*.patch
fi
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
git -C "$here/../../.." archive HEAD | tar -x -C "$scratch"
cd "$scratch"
export RUSTFLAGS=-Awarnings CARGO_TARGET_DIR=target RUST_BACKTRACE=0

# Succeeds if anything fails.
is_caught() {
    cargo build --quiet --package scree-trial --bins --test groups || exit
    # A bug can keep some seeds from ending.
    timeout "$((60 + seeds / 2))" target/debug/scree-trial ${mode:+"$mode"} --seeds "$seeds" > outcome 2>&1
    [ -z "$mode" ] || timeout 300 cargo test --package scree-trial --test groups -- --skip seeds:: >> outcome 2>&1
    # No seed reaches these, so their own stories must. See journal/planted-bugs.md.
    case $1 in
        credit-is-forgotten) stories=credit:: ;;
        order-covers-all) stories=mishaps:: ;;
        upgrade-hides-old-files) stories=upgrades:: ;;
        "no bug") stories="credit:: mishaps:: upgrades::" ;;
        *) stories= ;;
    esac
    [ -z "$stories" ] || timeout 600 cargo test --package scree-trial --test recovery -- $stories >> outcome 2>&1
    # An expected failure that passes has caught nothing.
    sed -i '/ - should panic /d' outcome
    echo "$1: $(grep -c '^seed [0-9]*: ' outcome) of $seeds seeds and $(grep -c '\.\.\. FAILED$' outcome) stories" \
        "failed. $(grep -m 1 '^seed' outcome | cut -c -120)"
    grep -q -e '^seed [0-9]*: ' -e '\.\.\. FAILED$' outcome
}

status=0
is_caught "no bug" && status=1
grep -q "^0 of $seeds seeds failed" outcome || status=1
for patch in "$@"; do
    git apply "$patch"
    is_caught "$(basename "$patch" .patch)" || status=1
    git apply --reverse "$patch"
done
exit $status
