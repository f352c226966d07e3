#!/usr/bin/env bash
# Runs every step of multi_host.sh on one host, with a network namespace for each of 14 hosts, so that
# a mistake in the scripts or a schedule is found before machines are rented. Its latencies mean nothing.
# It needs root and iproute2, and cannot inject hang-disk or power-loss.
#
# Usage: rehearse.sh OUTPUT_DIRECTORY SCHEDULE
set -euo pipefail

output_directory=$(realpath "${1:?expected OUTPUT_DIRECTORY and SCHEDULE}")
schedule=${2:?expected OUTPUT_DIRECTORY and SCHEDULE}
script_directory=$(dirname "$0")
export MEMBER_HOSTS="10.9.0.1 10.9.0.2 10.9.0.3 10.9.0.4 10.9.0.5 10.9.0.6"
export ROUTER_HOSTS="10.9.0.7 10.9.0.8" GENERATOR_HOSTS="10.9.0.9 10.9.0.10"
export SPARE_HOSTS="10.9.0.11 10.9.0.12 10.9.0.13" TOOL_HOST=10.9.0.14
export SHARD_COUNT=4 ROUTER_COUNT=4 DOCUMENTS_PER_SHARD=5000 MOVE_INTERVAL_MS=5000
export RATE_PER_SHARD=${RATE_PER_SHARD:-500} WAYBILL=${WAYBILL:-build/release/waybill}
export NODE_FLAGS="--set cache_bytes=32MiB --set dead_member_timeout_ms=15000 ${NODE_FLAGS:-}"
export CREDENTIALS=$output_directory/credentials
read -ra hosts <<<"$MEMBER_HOSTS $ROUTER_HOSTS $GENERATOR_HOSTS $SPARE_HOSTS $TOOL_HOST"

# In a PID namespace, the end of this script ends every process that it has started.
if [[ $$ != 1 ]]; then
  exec unshare --net --pid --mount-proc --kill-child "$0" "$@"
fi

declare -A holder_pids
create_hosts() {
  local host
  ip link add name switch up type bridge
  for host in "${hosts[@]}"; do
    read -r "holder_pids[$host]" < <(unshare --net sh -c 'echo $$; exec sleep infinity')
    ip link add name "port${host##*.}" up master switch type veth peer name eth0 netns "${holder_pids[$host]}"
    printf 'link set lo up\naddress add %s/24 dev eth0\nlink set eth0 up\n' "$host" |
      nsenter --net --target "${holder_pids[$host]}" ip -batch -
  done
}

# run_on_hosts ARGUMENT...: runs multi_host.sh on every host. An argument's {} becomes the host.
run_on_hosts() {
  local host pid pids=() status=0
  for host in "${hosts[@]}"; do
    HOST=$host DIRECTORY=$output_directory/data/$host LOG_DIRECTORY=$output_directory/logs/$host \
      nsenter --net --target "${holder_pids[$host]}" "$script_directory/../multi_host.sh" "${@//\{\}/$host}" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid" || status=$?; done
  return $status
}

# For the members' restart markers.
mount --types tmpfs tmpfs /dev/shm
mkdir "$output_directory" "$output_directory/results"
# shellcheck disable=SC2086
"$WAYBILL" generate-credentials --directory "$CREDENTIALS" --host $ROUTER_HOSTS
create_hosts
for step in start setup load; do run_on_hosts $step &>"$output_directory/$step.txt"; done
run_on_hosts run rehearsal $((EPOCHSECONDS + 15)) "$schedule" || echo "the run failed on a host" >&2
run_on_hosts verify || echo "the verification failed on a host" >&2
run_on_hosts collect "$output_directory/{}.tar.xz"
cat "$output_directory"/*.tar.xz | tar --extract --xz --ignore-zeros --directory "$output_directory/results"
"$script_directory/summarize.js" "$output_directory/results" rehearsal
