#!/usr/bin/env bash
# Installs the missing Debian packages of the groups in the arguments: build, optimize, test or lint.
set -euo pipefail

packages=()
for group in "$@"; do
  case "$group" in
    build)
      packages+=(ccache clang-19 cmake ninja-build mold protobuf-compiler libabsl-dev libbenchmark-dev
        libboost1.81-dev libbson-dev libbz2-dev libcli11-dev libfmt-dev libgmock-dev libgtest-dev
        libicu-dev libidn-dev libintelrdfpmath-dev libjemalloc-dev liblz4-dev libpcre2-dev
        libprotobuf-dev librapidcheck-dev librocksdb-dev libsnappy-dev libssl-dev libtomlplusplus-dev
        liblingua-stopwords-perl libstemmer-dev libxxhash-dev libzstd-dev zlib1g-dev)
      ;;
    optimize) packages+=(bolt-19 libbolt-19-dev libclang-rt-19-dev lld-19 llvm-19) ;;
    test)
      packages+=(bzip2 ca-certificates chromium curl dpkg-dev e2fsprogs file gcc git iproute2
        nftables procps python3 systemd xfsprogs zstd)
      command -v npm >/dev/null || packages+=(nodejs npm)
      ;;
    lint) packages+=(clang-format-19 clang-tidy-19 libclang-rt-19-dev shellcheck) ;;
    *)
      echo "unknown package group '$group'; expected build, optimize, test or lint" >&2
      exit 2
      ;;
  esac
done

missing=()
for package in "${packages[@]}"; do
  status=$(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>/dev/null || true)
  [[ $status == installed ]] || missing+=("$package")
done
((${#missing[@]} > 0)) || exit 0

as_root=()
((EUID == 0)) || as_root=(sudo)
echo "Installing Debian packages${as_root[*]:+ with sudo}: ${missing[*]}"
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
  apt-get install -qq --yes --no-install-recommends "${missing[@]}"
