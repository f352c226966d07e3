#!/usr/bin/env bash
# Builds released commits into build/peers/releases (or $WAYBILL_PEERS), for the upgrade tests.
# Usage: scripts/build_releases.sh [COMMIT...]     The default is releases 0.2.0 and 0.3.0.
set -euo pipefail
cd "$(dirname "$0")/.."

(($# > 0)) || set -- cb28899 ac39d7a7
for commit in "$@"; do
  directory=${WAYBILL_PEERS:-$PWD/build/peers}/releases/$commit
  [[ -x $directory/waybill ]] && continue
  if ! git cat-file -e "$commit^{commit}"; then
    echo "commit $commit is not in this clone, so the upgrade tests will be skipped" >&2
    continue
  fi
  mkdir -p "$directory/source"
  git archive "$commit" | tar --extract --directory "$directory/source"
  CMAKE_CXX_COMPILER_LAUNCHER=ccache CCACHE_BASEDIR=$(realpath "$directory/source") \
    CCACHE_NOHASHDIR=1 make --directory "$directory/source" build
  mv "$directory/source/build/release/waybill" "$directory/waybill"
  rm -r "$directory/source"
done
