# PRESET is release, asan or tsan. Integration tests always use the release binary.
PRESET ?= release

.PHONY: build configure package run test unit-test peers lint format

build: configure
	cmake --build build/$(PRESET) --target waybill

configure:
	scripts/install_packages.sh build
	cmake --preset $(PRESET)

package:
	scripts/build_optimized.sh
	cpack --config build/optimized/CPackConfig.cmake -B build/optimized

run: build
	scripts/demo.sh

unit-test: configure
	cmake --build build/$(PRESET)
	ctest --test-dir build/$(PRESET) --output-on-failure --parallel $$(nproc)

test: unit-test peers
	npm test
	tests/regressions/run.py --status fixed

peers: node_modules
	scripts/install_peers.sh

lint: build node_modules
	scripts/lint.sh

format: node_modules
	git ls-files '*.cc' '*.h' | xargs clang-format-19 -i
	npm run format

node_modules: package-lock.json
	scripts/install_packages.sh test
	npm ci --no-audit --no-fund
	touch node_modules
