#!/usr/bin/env bash
# One host's part of a benchmark cluster that spans many hosts. Run it on each host with the same
# environment:
#
#   MEMBER_HOSTS     a multiple of three hosts; member m of every set runs on a host whose index is
#                    m modulo 3, and that remainder is the host's zone
#   ROUTER_HOSTS     hosts of the routers; each generator uses an equal part of them
#   GENERATOR_HOSTS  hosts of the load generators
#   SPARE_HOSTS      hosts that each run three spares, in zones by the same rule (default: none)
#   TOOL_HOST        the host of the setup, of backups and of mongorestore; it needs `npm ci`
#   SHARD_COUNT, ROUTER_COUNT
#   CREDENTIALS      a directory from `waybill generate-credentials` that names the router hosts
#   DIRECTORY        for data and PID files;  LOG_DIRECTORY for logs and results (default: DIRECTORY)
#   HOST             this host's name in the lists (default: its host name)
#   ROUTER_CPUS      a taskset CPU list for this host's routers (default: any CPU)
#   NODE_FLAGS       further flags of every node, such as "--set cache_bytes=128MiB"
#   RATE_PER_SHARD   operations per second that `run` offers (default: 12500, the design peak)
#   DOCUMENTS_PER_SHARD  shipments that `load` inserts (default: 150000)
#   MOVE_INTERVAL_MS how often `run` moves a range (default: never)
#   WAYBILL          the binary (default: build/release/waybill)
#
# Usage: multi_host.sh start            starts this host's nodes, echo and sampler, unless they are running;
#                                       waits until the config members of all hosts run
#        multi_host.sh setup            adds the shards and creates the ranges
#        multi_host.sh load             inserts the shipments
#        multi_host.sh run NAME START SCHEDULE [BENCH_FLAG]...
#                                       measures from Unix time START, 60 s or more ahead, with the
#                                       faults of the file SCHEDULE (see multi_host/faults.sh), and
#                                       writes LOG_DIRECTORY/NAME for multi_host/summarize.js
#        multi_host.sh verify           reads every shipment, and compares it with the writes of all runs
#        multi_host.sh collect FILE [RECORD_COUNT]
#                                       packs LOG_DIRECTORY into FILE, a .tar.xz, with at most
#                                       RECORD_COUNT (400) log records of each node's frequent events
#        multi_host.sh uri [HOST]...    prints the URI of all routers, or of those hosts'; it holds
#                                       root's password
#        multi_host.sh status [--json]  shows every member of the cluster
set -euo pipefail

read -ra member_hosts <<<"${MEMBER_HOSTS:?}"
read -ra router_hosts <<<"${ROUTER_HOSTS:?}"
read -ra generator_hosts <<<"${GENERATOR_HOSTS:?}"
read -ra spare_hosts <<<"${SPARE_HOSTS:-}"
# A later flag overrides the small log window.
read -ra node_flags <<<"--set log_window_bytes=256MiB ${NODE_FLAGS:-}"
script_directory=$(dirname "$0")
host=${HOST:-$(hostname)}
waybill=${WAYBILL:-build/release/waybill}
log_directory=${LOG_DIRECTORY:-$DIRECTORY}
http_port_offset=4000

# The design peak, except for the number of shipments.
rate_per_shard=${RATE_PER_SHARD:-12500}
document_count=$((SHARD_COUNT * ${DOCUMENTS_PER_SHARD:-150000}))
range_count=$((SHARD_COUNT * 50000 / 60))
warmup_seconds=5

# shellcheck source=benchmarks/multi_host/faults.sh
source "$script_directory/multi_host/faults.sh"

# find_host_index HOST...: prints the index of this host among the arguments, or fails.
find_host_index() {
  local index candidates=("$@")
  for index in "${!candidates[@]}"; do
    [[ ${candidates[index]} != "$host" ]] || { echo "$index" && return; }
  done
  return 1
}

# Prints the index of this host's zone, or fails on a host without members or spares.
get_zone_index() {
  local index
  index=$(find_host_index "${member_hosts[@]}" || find_host_index "${spare_hosts[@]}") || return 1
  echo $((index % 3))
}

# sleep_until UNIX_SECONDS
sleep_until() {
  local delay_us=$(($1 * 1000000 - ${EPOCHREALTIME/[.,]/}))
  ((delay_us <= 0)) || sleep "${delay_us}e-6"
}

# is_running PID_FILE
is_running() {
  [[ -s $1 && -e /proc/$(<"$1")/fd/1 ]]
}

# Sets are numbered from 0; the config service is the one after the last shard.
get_member_address() {
  local slot=$(($1 * 3 + $2)) host_count=${#member_hosts[@]}
  echo "${member_hosts[slot % host_count]}:$((8000 + slot / host_count))"
}

get_router_address() {
  local host_count=${#router_hosts[@]}
  echo "${router_hosts[$1 % host_count]}:$((7000 + $1 / host_count))"
}

# list_members SET_NAME SET_INDEX
list_members() {
  for member in 0 1 2; do echo "$1-$member=$(get_member_address "$2" "$member")"; done | paste -sd,
}

cluster_file=$DIRECTORY/cluster.toml
mkdir -p "$DIRECTORY" "$log_directory"
# A power loss can leave the file empty.
[[ -s $cluster_file ]] || cat >"$cluster_file" <<END
cluster_id = "benchmark"
credentials_directory = "$CREDENTIALS"
config_members = "$(list_members config "$SHARD_COUNT")"
END

# start_node ROLE NAME ADDRESS [FLAG]...
start_node() {
  local role=$1 name=$2 address=$3 port=${3##*:} launcher=()
  shift 3
  [[ ${address%:*} == "$host" ]] || return 0
  is_running "$DIRECTORY/$name.pid" && return 0
  [[ $role == router ]] ||
    set -- --data-directory "$DIRECTORY/$name" --set "failure_domain=zone-$(get_zone_index)" "$@"
  [[ $role != router || -z ${ROUTER_CPUS:-} ]] || launcher=(taskset -c "$ROUTER_CPUS")
  "${launcher[@]}" "$waybill" "$role" --name "$name" --settings "$cluster_file" \
    --pid-file "$DIRECTORY/$name.pid" --listen "0.0.0.0:$port" \
    --metrics-listen "0.0.0.0:$((port + http_port_offset))" "${node_flags[@]}" "$@" \
    </dev/null >>"$log_directory/$name.log" 2>&1 &
}

# Every host gets the same answer from `cluster init` until `setup` has added a shard, and from
# `cluster status` afterwards.
add_cluster_uuid() {
  local line
  until grep -q cluster_uuid "$cluster_file"; do
    line=$("$waybill" cluster init --settings "$cluster_file" ||
      print_status | sed -n 's/.* cluster_uuid=\(.*\)/cluster_uuid = "\1"/p') || true
    [[ -z $line ]] || echo "$line" >>"$cluster_file"
  done
}

start_nodes() {
  local member shard router address index
  [[ ! -e $DIRECTORY/destroyed ]] || return 0
  for member in 0 1 2; do
    start_node config "config-$member" "$(get_member_address "$SHARD_COUNT" $member)"
  done
  add_cluster_uuid
  for member in 0 1 2; do
    for ((shard = 0; shard < SHARD_COUNT; shard++)); do
      address=$(get_member_address $shard $member)
      [[ ${address%:*} == "$host" ]] || continue
      start_node shard "shard$shard-$member" "$address" --shard "shard$shard" \
        --members "$(list_members "shard$shard" $shard)"
    done
  done
  for ((router = 0; router < ROUTER_COUNT; router++)); do
    start_node router "router-$router" "$(get_router_address $router)"
  done
  index=$(find_host_index "${spare_hosts[@]}") || return 0
  for member in 0 1 2; do
    address=$host:$((8000 + member))
    start_node spare "spare-$((3 * index + member))" "$address" --advertised-address "$address"
  done
}

start_echo() {
  local arguments=(serve)
  is_running "$DIRECTORY/echo-process" && return 0
  if find_host_index "${router_hosts[@]}" >/dev/null; then
    arguments=(forward "${member_hosts[@]}")
  elif ! find_host_index "${member_hosts[@]}" >/dev/null; then
    return 0
  fi
  "$script_directory/echo.js" "${arguments[@]}" </dev/null >>"$log_directory/echo.txt" 2>&1 &
  echo $! >"$DIRECTORY/echo-process"
}

start_sampler() {
  is_running "$DIRECTORY/sampler-process" && return 0
  "$script_directory/multi_host/sample_host.js" "$DIRECTORY" </dev/null >>"$log_directory/samples.jsonl" 2>&1 &
  echo $! >"$DIRECTORY/sampler-process"
}

# record_phase NAME COMMAND...: runs the command, and records its start and end for time_account.js.
record_phase() {
  local name=$1 phase_start_time=$EPOCHREALTIME status=0
  shift
  "$@" || status=$?
  echo "$name $phase_start_time $EPOCHREALTIME" >>"$log_directory/phases.txt"
  return $status
}

# read_metrics HOST PORT: PORT is that of the node's metrics. The certificate names only router hosts.
read_metrics() {
  curl --silent --max-time 2 --cacert "$CREDENTIALS/authority.pem" --connect-to "::$1:" \
    --header @<(echo "Authorization: Bearer $(<"$CREDENTIALS/monitoring-token")") \
    "https://${router_hosts[0]}:$2/metrics"
}

# Prints the sum and the count of each latency histogram of this host's nodes, after the node's name.
read_latency_metrics() {
  local pid_file port
  for pid_file in "$DIRECTORY"/*.pid; do
    is_running "$pid_file" || continue
    port=$(tr '\0' '\n' <"/proc/$(<"$pid_file")/cmdline" | sed -n '/^--metrics-listen$/{n;s/.*://p}')
    read_metrics 127.0.0.1 "$port" |
      awk -v name="$(basename "$pid_file" .pid)" '/^waybill_[a-z_]*_seconds_(sum|count)/ {
        sub(/shard="[^"]*",?/, "", $1); totals[$1] += $2
      } END { for (metric in totals) printf "%s %s %.6f\n", name, metric, totals[metric] }' || true
  done
}

print_uri() {
  local addresses address hosts=" ${*:-$ROUTER_HOSTS} "
  addresses=$(for ((router = 0; router < ROUTER_COUNT; router++)); do
    address=$(get_router_address $router)
    [[ $hosts != *" ${address%:*} "* ]] || echo "$address"
  done | paste -sd,)
  echo "mongodb://root:$(<"$CREDENTIALS/root-password")@$addresses/?tls=true&tlsCAFile=$CREDENTIALS/authority.pem"
}

register_shards() {
  for ((shard = 0; shard < SHARD_COUNT; shard++)); do
    echo "shard$shard/$(list_members shard $shard | sed 's/shard-.=//g')"
  done | WAYBILL_URI=$(ROUTER_COUNT=1 print_uri) node --eval '
    const client = new (require("mongodb").MongoClient)(process.env.WAYBILL_URI);
    (async () => {
      for (const addShard of require("fs").readFileSync(0, "utf8").trim().split("\n")) {
        await client.db("admin").command({ addShard });
      }
      await client.close();
    })();'
}

set_up_collection() {
  [[ $host == "${TOOL_HOST:?}" ]] || return 0
  register_shards
  WAYBILL_URI=$(ROUTER_COUNT=1 print_uri) "$waybill" bench --setup-only \
    --documents $document_count --ranges $range_count
}

print_status() {
  "$waybill" cluster status --settings "$cluster_file" "$@"
}

# list_router_hosts GENERATOR_INDEX: the first hosts may have one router more, so generators take
# them in rotation.
list_router_hosts() {
  local index
  for ((index = $1; index < ${#router_hosts[@]}; index += ${#generator_hosts[@]})); do
    echo "${router_hosts[index]}"
  done | paste -sd' '
}

# run_generator GENERATOR_INDEX [BENCH_FLAG]...
run_generator() {
  WAYBILL_URI=$(print_uri "$(list_router_hosts "$1")") "$waybill" bench \
    --documents $document_count --history "$DIRECTORY/history" \
    --generator-count ${#generator_hosts[@]} --generator-index "$@"
}

load_shipments() {
  local index
  index=$(find_host_index "${generator_hosts[@]}") || return 0
  record_phase load run_generator "$index" --threads 4 --skip-setup --duration 0 --skip-verification
}

# A process of its own, because a run's requests give up after two refusals.
verify_shipments() {
  local index output_prefix=$log_directory/verification/$host
  index=$(find_host_index "${generator_hosts[@]}") || return 0
  # Without it, the generator would take the stored shipments for the expected ones.
  [[ -e $DIRECTORY/history ]] || { echo "$DIRECTORY/history is missing" >&2 && return 1; }
  mkdir -p "$(dirname "$output_prefix")"
  record_phase verification run_generator "$index" --threads 4 --skip-load --duration 0 \
    --output "$output_prefix.report" >"$output_prefix.txt" 2>&1
}

# Prints "<node> <pid> <CPU clock ticks> <resident KiB>" for each running node.
read_usage() {
  local pid_file
  for pid_file in "$DIRECTORY"/*.pid; do
    is_running "$pid_file" || continue
    awk -v name="$(basename "$pid_file" .pid)" '{print name, $1, $14 + $15, $24 * 4}' \
      "/proc/$(<"$pid_file")/stat"
  done
}

# Prints "<node> <cores> <resident KiB>" for each node that has not restarted during the run, and
# records the host's CPU time per second, which shows what a hypervisor withholds.
measure_usage() {
  local before
  sleep_until "$start_time"
  read_latency_metrics >"$output_prefix.first_metrics" &
  before=$(read_usage)
  vmstat --one-header --timestamp 1 $((duration + 1)) >"$output_prefix.vmstat"
  { echo "$before" && read_usage; } | awk -v ticks=$((duration * $(getconf CLK_TCK))) \
    '$2 in before { print $1, ($3 - before[$2]) / ticks, $4 } { before[$2] = $3 }'
  read_latency_metrics >"$output_prefix.last_metrics"
}

# measure_latencies GENERATOR_INDEX [BENCH_FLAG]...
measure_latencies() {
  local own_hosts rate_flags rate=$((SHARD_COUNT * rate_per_shard / ${#generator_hosts[@]})) status=0
  read -ra own_hosts < <(list_router_hosts "$1")
  read -ra rate_flags < <(awk '$3 == "overload" {
    printf "--rate-step %d %s --rate-step %d 1 ", $1, $4, $1 + $2 } END { print "" }' "$schedule")
  "$script_directory/echo.js" measure --member-host-count ${#member_hosts[@]} \
    --start "$start_time" --duration "$duration" "${own_hosts[@]}" >"$output_prefix.echo" &
  rm -f "$DIRECTORY/report.json"
  # The connections cover a mean latency of about 200 ms.
  run_generator "$@" --threads 2 --skip-load --skip-verification \
    --rate $rate "${rate_flags[@]}" --connections $((rate * 16 / 75)) \
    --max-key-share 0.005 --overload-retries 2 --warmup $warmup_seconds --duration "$duration" \
    --start-unix-ms $((start_time - warmup_seconds))000 --report-interval 1 --omit-shard-intervals \
    --output "$DIRECTORY/report.json" >"$output_prefix.txt" 2>&1 || status=$?
  [[ ! -e $DIRECTORY/report.json ]] ||
    "$script_directory/multi_host/compact_report.js" <"$DIRECTORY/report.json" >"$output_prefix.report"
  sed --in-place '/^{/d; /_from_/d' "$output_prefix.txt"
  wait $!
  return $status
}

# run_measurement NAME START SCHEDULE [BENCH_FLAG]...
run_measurement() {
  local run_name=$1 output_prefix=$log_directory/$1/$host start_time=$2 schedule=$3
  local duration index usage_pid
  shift 3
  duration=$(awk '$3 == "end" { print $1 }' "$schedule")
  mkdir -p "$(dirname "$output_prefix")"
  # It does not cover this run's writes.
  rm -rf "$log_directory/verification"
  echo "# start $start_time generators ${#generator_hosts[@]} rate $((SHARD_COUNT * rate_per_shard))" |
    cat - "$schedule" >"$output_prefix.schedule"
  if index=$(find_host_index "${generator_hosts[@]}"); then
    # Only one generator may move ranges.
    ((index > 0)) || set -- "$@" --move-interval-ms "${MOVE_INTERVAL_MS:-0}"
    record_phase "$run_name" measure_latencies "$index" "$@"
  else
    measure_usage >"$output_prefix.usage" &
    usage_pid=$!
    inject_faults <"$schedule" >>"$output_prefix.faults" 2>&1
    sleep_until $((start_time + duration + 1))
    wait "$usage_pid"
  fi
}

# sample_log FILE RECORD_COUNT: prints evenly spaced records of each event. The events that
# multi_host/summarize.js counts are complete.
sample_log() {
  awk -v limit="$2" '
    { event = match($0, /"event":"[a-z_]*"/) ? substr($0, RSTART, RLENGTH) : "" }
    NR == FNR { ++counts[event]; next }
    event ~ /election_won|primary_moved|migration_(started|committed)|replacement_/ ||
      indexes[event]++ % (int(counts[event] / limit) + 1) == 0' "$1" "$1"
}

# collect_results FILE [RECORD_COUNT]
collect_results() {
  local copy_directory log_file
  copy_directory=$(mktemp --directory)
  mkdir "$copy_directory/$host"
  (cd "$log_directory" && find . -maxdepth 2 -type f \( -name "$host.*" -o -name samples.jsonl -o -name phases.txt \) \
    -exec cp --parents {} "$copy_directory/$host" \;)
  for log_file in "$log_directory"/*.log; do
    [[ ! -e $log_file ]] || sample_log "$log_file" "${2:-400}" >"$copy_directory/$host/${log_file##*/}"
  done
  nice tar --create --xz --file "$1" --directory "$copy_directory" "$host"
  rm -r "$copy_directory"
}

command=${1:-}
shift || true
case $command in
  start)
    start_nodes
    start_echo
    start_sampler
    ;;
  setup) set_up_collection ;;
  load) load_shipments ;;
  run) run_measurement "$@" ;;
  verify) verify_shipments ;;
  collect) collect_results "$@" ;;
  uri) print_uri "$@" ;;
  status) print_status "$@" ;;
  *)
    echo "unknown command '$command'; expected start, setup, load, run, verify, collect, uri or status" >&2
    exit 2
    ;;
esac
