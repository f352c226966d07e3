#!/usr/bin/env bash
# Builds every fuzzer under ASan and UBSan and runs them side by side.
# Usage: scripts/fuzz.sh [SECONDS]     Corpora, logs and failing inputs go to build/fuzz/runs.
set -euo pipefail
cd "$(dirname "$0")/.."

seconds=${1:-30}
scripts/install_packages.sh build lint
mapfile -t fuzzers < <(find src -name '*_fuzzer.cc' -printf '%f\n' | sed 's/\.cc$//' | sort)
cmake --preset fuzz
cmake --build build/fuzz --target "${fuzzers[@]}"

pids=()
for fuzzer in "${fuzzers[@]}"; do
  run_directory=build/fuzz/runs/$fuzzer
  mkdir -p "$run_directory/corpus"
  "build/fuzz/$fuzzer" -max_total_time="$seconds" -timeout=30 -artifact_prefix="$run_directory/" \
    "$run_directory/corpus" >"$run_directory/log" 2>&1 &
  pids+=($!)
done

exit_code=0
for index in "${!fuzzers[@]}"; do
  log=build/fuzz/runs/${fuzzers[index]}/log
  if wait "${pids[index]}"; then
    echo "${fuzzers[index]}: $(tail -n 1 "$log")"
  else
    tail -n 60 "$log"
    exit_code=1
  fi
done
exit "$exit_code"
