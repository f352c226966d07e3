#!/usr/bin/env bash
# Runs every formatter, linter and type checker. Requires a release build and node_modules.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install_packages.sh lint
scripts/install_peers.sh python_tools
python_tools=${WAYBILL_PEERS:-build/peers}/python_tools

git ls-files '*.cc' '*.h' | xargs clang-format-19 --dry-run --Werror
scripts/check_sources.py
tests/mutations/run.py --check
git ls-files '*.sh' .ci/run | xargs shellcheck
git ls-files '*.py' | xargs "$python_tools/bin/ruff" check --quiet
git ls-files '*.py' | xargs "$python_tools/bin/ruff" format --quiet --check
git ls-files '*.py' ':!tests' | xargs "$python_tools/bin/mypy" --strict
npm run lint
git ls-files '*.cc' | xargs -P "$(nproc)" -n 1 clang-tidy-19 -p build/release --quiet \
  2> >(grep -v 'warnings\? generated' >&2)
