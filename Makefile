# PRESET is release, asan or tsan. Integration tests always use the release binary.
PRESET ?= release
# `make check` lints the files that have changed since the merge base with this branch.
BASE ?= main
JOBS ?= $(shell nproc)
export JOBS

.PHONY: build build-all configure package run check test unit-test peers lint format

build: configure
	cmake --build build/$(PRESET) --target waybill

build-all: configure
	cmake --build build/$(PRESET) --parallel $(JOBS)

configure:
	scripts/install_packages.sh build
	cmake --preset $(PRESET)

package:
	scripts/build_optimized.sh
	cpack --config build/optimized/CPackConfig.cmake -B build/optimized

run: build
	scripts/demo.sh

unit-test: build-all
	ctest --test-dir build/$(PRESET) --output-on-failure --parallel $(JOBS)

check: unit-test
	test -e node_modules || $(MAKE) node_modules
	build/release/waybill simulate --seed 1000 --seed-count 100 --jobs $(JOBS)
	tests/run.py tests/cluster/tracking.test.js tests/cluster/operations.test.js
	scripts/lint.sh $(BASE)

test: unit-test peers
	tests/run.py

peers: node_modules
	scripts/install_peers.sh

lint: build-all node_modules
	scripts/lint.sh

format: node_modules
	git ls-files '*.cc' '*.h' | xargs clang-format-19 -i
	npm run format

node_modules: package-lock.json
	scripts/install_packages.sh test
	npm ci --no-audit --no-fund
	touch node_modules
