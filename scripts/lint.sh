#!/usr/bin/env bash
# Runs every formatter, linter and type checker. Requires a release build and node_modules.
# Usage: scripts/lint.sh [BRANCH]     With BRANCH, checks only the files changed since the merge base.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install_packages.sh lint
scripts/install_peers.sh python_tools
python_tools=${WAYBILL_PEERS:-build/peers}/python_tools/bin
merge_base=${1:+$(git merge-base HEAD "$1")}

list_files() {
  if [[ -z $merge_base ]]; then
    git ls-files -- "$@"
  else
    git diff --name-only --diff-filter=d "$merge_base" -- "$@"
    git ls-files --others --exclude-standard -- "$@"
  fi
}

failed_checks=()
run_check() {
  "$@" || failed_checks+=("$*")
}

# check_files 'PATHSPEC...' COMMAND...
check_files() {
  local pathspecs files
  read -ra pathspecs <<<"$1"
  shift
  mapfile -t files < <(list_files "${pathspecs[@]}")
  ((${#files[@]} == 0)) || "$@" "${files[@]}" || failed_checks+=("$*")
}

check_files '*.cc *.h' clang-format-19 --dry-run --Werror
run_check scripts/check_sources.py
run_check tests/mutations/run.py --check
check_files '*.sh .ci/run' shellcheck
check_files '*.py' "$python_tools/ruff" check --quiet
check_files '*.py' "$python_tools/ruff" format --quiet --check
check_files '*.py :!tests' "$python_tools/mypy" --strict
if [[ -n $(list_files '*.js' '*.json') ]]; then
  run_check npm run --silent lint
fi
check_files '*.cc *.h' scripts/run_clang_tidy.py

for check in "${failed_checks[@]}"; do echo "failed: $check"; done
((${#failed_checks[@]} == 0))
