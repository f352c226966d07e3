# PRESET is release, asan or tsan. Integration tests always use the release binary.
PRESET ?= release

.PHONY: build run test unit-test lint format

build:
	scripts/install_packages.sh build
	cmake --preset $(PRESET)
	cmake --build build/$(PRESET) --target waybill

run: build
	scripts/demo.sh

unit-test: build
	cmake --build build/$(PRESET)
	ctest --test-dir build/$(PRESET) --output-on-failure --parallel $$(nproc)

test: unit-test node_modules
	scripts/install_peers.sh
	npm test

lint: build node_modules
	scripts/lint.sh

format: node_modules
	git ls-files '*.cc' '*.h' | xargs clang-format-19 -i
	npm run format

node_modules: package-lock.json
	scripts/install_packages.sh test
	npm ci --no-audit --no-fund
	touch node_modules
