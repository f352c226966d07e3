#!/usr/bin/env bash
# Builds build/optimized/waybill with profile-guided and link-time optimization. It saves about a
# tenth of the CPU time, so the package contains it. `make build` does not use it, because it
# compiles everything twice and runs a cluster in between. See journal/event_loop.md.
set -euo pipefail
cd "$(dirname "$0")/.."

build_directory=build/optimized
export WAYBILL_BINARY=$build_directory/waybill WAYBILL_DEMO_DIRECTORY=$build_directory/training

build_with_flags() {
  cmake --preset release -B "$build_directory" -DCMAKE_CXX_FLAGS="$*"
  cmake --build "$build_directory" --target waybill
}

# Each node writes its profile when it stops.
run_training() (
  trap '"$WAYBILL_BINARY" cluster stop --directory "$WAYBILL_DEMO_DIRECTORY"' EXIT
  scripts/demo.sh >/dev/null
)

scripts/install_packages.sh build
rm -rf "$build_directory"
build_with_flags -fprofile-generate -fprofile-update=single
run_training
"$WAYBILL_BINARY" cluster destroy --directory "$WAYBILL_DEMO_DIRECTORY" --yes
# -Wodr reports the compiler's own names for the temporaries in inline coroutines' frames.
build_with_flags -fprofile-use -fprofile-partial-training -fprofile-correction \
  -Wno-missing-profile -Wno-odr -flto=auto
