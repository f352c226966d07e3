#!/usr/bin/env bash
# Installs third-party programs for tests and benchmarks into build/peers (or $WAYBILL_PEERS).
#
# Usage: scripts/install_peers.sh [mongodb] [clients] [mongosh] [promtool] [python_tools] [valkey]
#   mongodb       MongoDB 7.0.34, a release build, from conda-forge (requires micromamba)
#   clients       PyMongo and the database tools, from conda-forge (requires micromamba)
#   mongosh       the MongoDB shell, from npm
#   promtool      Prometheus's rule checker, from Debian's package, without installing its service
#   python_tools  Ruff and mypy, from conda-forge (requires micromamba)
#   valkey        Valkey 9.1 from conda-forge (requires micromamba), and twemproxy and HAProxy from Debian
# The default is the first four, which the tests need.
set -euo pipefail

peers_directory=${WAYBILL_PEERS:-$(cd "$(dirname "$0")/.." && pwd)/build/peers}

# install_conda_peer NAME PROGRAM PACKAGE...
install_conda_peer() {
  local prefix=$peers_directory/$1 program=$2
  shift 2
  [[ -x $prefix/bin/$program ]] && return
  if ! command -v micromamba >/dev/null; then
    echo "micromamba is not on PATH; it is required to install $*" >&2
    exit 1
  fi
  echo "installing $* into $prefix"
  micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge "$@"
}

install_mongosh() {
  local prefix=$peers_directory/mongosh
  [[ -x $prefix/bin/mongosh ]] && return
  echo "installing mongosh into $prefix"
  # The install scripts only build optional native add-ons (Kerberos, field encryption). The package
  # has no lock file, so --before pins its dependencies to the versions of its release day.
  npm install --global --prefix "$prefix" --ignore-scripts --loglevel=error --before=2026-12-11 \
    mongosh@2.14.4
}

# install_debian_peer NAME PROGRAM PACKAGE...
# Unpacks the packages' programs and libraries, so that no service is installed.
install_debian_peer() {
  local prefix=$peers_directory/$1 program=$2
  shift 2
  [[ -x $prefix/bin/$program ]] && return
  echo "installing $* into $prefix"
  mkdir -p "$prefix/bin"
  (cd "$prefix" && apt-get download -qq "$@")
  for package in "$prefix"/*.deb; do
    dpkg-deb --extract "$package" "$prefix"
    rm "$package"
  done
  ln -sfr "$prefix"/usr/*bin/* "$prefix/bin"
}

(($# > 0)) || set -- mongodb clients mongosh promtool
for peer in "$@"; do
  case $peer in
    mongodb) install_conda_peer mongodb mongos mongodb=7.0.34 ;;
    clients) install_conda_peer clients mongodump 'pymongo>=4.10' mongo-tools ;;
    mongosh) install_mongosh ;;
    promtool) install_debian_peer promtool promtool prometheus ;;
    python_tools) install_conda_peer python_tools mypy ruff mypy 'pymongo>=4.10' ;;
    valkey)
      install_conda_peer valkey valkey-server valkey-server=9.1
      install_debian_peer proxies haproxy nutcracker libyaml-0-2 haproxy liblua5.3-0 \
        libopentracing-c-wrapper0 libopentracing1
      ;;
    *)
      echo "unknown peer '$peer'; expected mongodb, clients, mongosh, promtool, python_tools or valkey" >&2
      exit 2
      ;;
  esac
done
