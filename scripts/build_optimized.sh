#!/usr/bin/env bash
# Builds build/optimized/waybill with Clang's profile-guided and link-time optimization, then has
# BOLT reorder its code. Both save CPU time, so the package contains it.
# `make build` does not use it, because it compiles everything twice and runs a cluster twice. See
# journal/event_loop.md.
set -euo pipefail
cd "$(dirname "$0")/.."

build_directory=$PWD/build/optimized
profile_directory=$build_directory/profiles
binary=$build_directory/waybill
export WAYBILL_DEMO_DIRECTORY=$build_directory/training PATH=/usr/lib/llvm-19/bin:$PATH

# GNU strip corrupts a binary that BOLT has written.
build_with_flags() {
  cmake --preset release -B "$build_directory" -DWAYBILL_LINKER=lld-19 \
    -DCMAKE_STRIP=llvm-strip-19 -DCMAKE_CXX_FLAGS="$*" -DCMAKE_EXE_LINKER_FLAGS=-Wl,--emit-relocs
  cmake --build "$build_directory" --target waybill
}

# BOLT leaves alone the libraries' functions that it cannot analyze, with thousands of warnings.
run_bolt() {
  llvm-bolt "$binary.linked" "$@" 2>&1 | sed '/^BOLT-WARNING/d'
}

# Runs the instrumented binary $1: the demo's closed loop, then an open loop with TLS on the same
# ports. Each node writes its profile when it stops.
run_training() (
  export WAYBILL_BINARY=$1
  trap '"$WAYBILL_BINARY" cluster stop --directory "$WAYBILL_DEMO_DIRECTORY"' EXIT
  [[ $(scripts/demo.sh) =~ Connect:\ +mongodb://127.0.0.1:([0-9]+) ]]
  local port=${BASH_REMATCH[1]} credentials=$WAYBILL_DEMO_DIRECTORY/credentials
  "$1" cluster stop --directory "$WAYBILL_DEMO_DIRECTORY"
  rm -r "$WAYBILL_DEMO_DIRECTORY"
  mkdir "$WAYBILL_DEMO_DIRECTORY"
  "$1" generate-credentials --directory "$credentials" >/dev/null
  "$1" cluster start --directory "$WAYBILL_DEMO_DIRECTORY" --shards 2 --routers 2 \
    --base-port "$port" --set "credentials_directory=$credentials" >/dev/null
  local hosts=127.0.0.1:$port,127.0.0.1:$((port + 1)) options=tls=true\&tlsCAFile=$credentials
  WAYBILL_URI="mongodb://root:$(<"$credentials/root-password")@$hosts/?$options/authority.pem" \
    "$1" bench --documents 20000 --ranges 12 --rate 5000 --duration 15 --stop-balancer >/dev/null
)

scripts/install_packages.sh build optimize
rm -rf "$build_directory"
mkdir -p "$profile_directory"

build_with_flags "-fprofile-generate=$profile_directory"
run_training "$binary"
rm -r "$WAYBILL_DEMO_DIRECTORY"
# A sparse profile omits the functions that never ran, so they are not optimized for size.
llvm-profdata merge --sparse --output "$profile_directory/compiler" "$profile_directory"/*.profraw
build_with_flags "-fprofile-use=$profile_directory/compiler" -flto=thin -Wno-backend-plugin

mv "$binary" "$binary.linked"
run_bolt -o "$binary.instrumented" --instrument \
  --instrumentation-file="$profile_directory/layout" --instrumentation-file-append-pid
run_training "$binary.instrumented"
rm -r "$WAYBILL_DEMO_DIRECTORY"
merge-fdata -o "$profile_directory/layout" "$profile_directory"/layout.*
run_bolt -o "$binary" --data "$profile_directory/layout" \
  --reorder-blocks=ext-tsp --reorder-functions=cdsort --split-functions --split-all-cold \
  --update-debug-sections
