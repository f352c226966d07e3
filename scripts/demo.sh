#!/usr/bin/env bash
# Starts a local cluster, runs the checked tracking workload while ranges move, and leaves the
# cluster running. WAYBILL_DEMO_DIRECTORY and WAYBILL_DEMO_PORT override where.
set -euo pipefail
cd "$(dirname "$0")/.."

waybill=${WAYBILL_BINARY:-build/release/waybill}
directory=${WAYBILL_DEMO_DIRECTORY:-build/demo}
port_count=28

# Prints the first port from 27017, in steps of 100, that has no listener among the next ports.
find_base_port() {
  local base=27017 port listening
  listening=$(awk '$4 == "0A" { sub(/.*:/, "", $2); print $2 }' /proc/net/tcp*)
  for ((port = base; port < base + port_count; port++)); do
    if [[ $listening == *$(printf %04X "$port")* ]]; then
      ((base += 100, port = base - 1))
    fi
  done
  echo "$base"
}

start_options=()
if [[ ! -f $directory/cluster.toml ]]; then
  start_options=(--base-port "${WAYBILL_DEMO_PORT:-$(find_base_port)}")
fi
echo "Starting 3 config members, 3 shards of 3 members and 2 routers in $directory"
uri=$("$waybill" cluster start --directory "$directory" "${start_options[@]}" | tail -n 1)
trap 'printf "Stop the cluster:  %s cluster stop --directory %s\n" "$waybill" "$directory"' EXIT

# The benchmark moves the ranges itself. Its last line is the same report as JSON.
"$waybill" bench --uri "$uri" --documents 20000 --ranges 12 --duration 5 --move-interval-ms 1000 \
  --stop-balancer | sed '$d'

status=$("$waybill" cluster status --directory "$directory" --json)
[[ $status =~ \"metrics_port\"\ ?:\ ?([0-9]+) ]]
echo
echo "The balancer is off; sh.startBalancer() turns it on."
echo "Connect:           $uri"
echo "Status page:       http://127.0.0.1:${BASH_REMATCH[1]}/"
