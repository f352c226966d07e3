#!/usr/bin/env bash
# Looks for data races with ThreadSanitizer.
# Usage: scripts/check_races.sh [cluster]
# It runs the unit tests of the I/O threads. With `cluster`, it also builds the whole program and
# runs real processes under faults, which takes an hour of CPU time.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install_packages.sh build lint
cmake --preset tsan
cmake --build build/tsan --target rpc_test
build/tsan/rpc_test --gtest_filter='MovableStreamTest.*'
[[ ${1:-} == cluster ]] || exit 0

# Suppressions name functions, so they require the symbolizer.
symbolizer=$(command -v llvm-symbolizer-19 || command -v llvm-symbolizer) || {
  echo "llvm-symbolizer is not installed; install the package llvm-19" >&2
  exit 2
}
cmake --build build/tsan --target waybill
TSAN_OPTIONS=external_symbolizer_path=$symbolizer WAYBILL_BINARY=$PWD/build/tsan/waybill \
  node --test --test-reporter=spec tests/cluster/io_threads.test.js
