#!/usr/bin/env bash
# One host's part of a benchmark cluster that spans many hosts. Run it on each host with the same
# environment:
#
#   MEMBER_HOSTS  a multiple of three hosts; member m of every set runs on a host whose index is m
#                 modulo 3, so every third host together holds one member of each set
#   ROUTER_HOSTS  hosts of the routers
#   SHARD_COUNT, ROUTER_COUNT
#   CREDENTIALS   a directory from `waybill generate-credentials` that names the router hosts
#   DIRECTORY     for data and PID files;  LOG_DIRECTORY for logs (default: DIRECTORY)
#   HOST          this host's name in the lists (default: its host name)
#   ROUTER_CPUS   a taskset CPU list for this host's routers (default: any CPU)
#   WAYBILL       the binary (default: build/release/waybill)
#
# Usage: multi_host.sh start [SETTING_FLAG]...   starts this host's nodes that are not running
#        multi_host.sh register                  adds the shards; run it on one host
#        multi_host.sh uri [HOST]...             prints the URI of all routers, or of those hosts';
#                                                it holds root's password
#        multi_host.sh status [--json]           shows every member of the cluster
#        multi_host.sh measure START SECONDS     prints "<node> <cores> <resident KiB>" for each node
#                                                of this host, from Unix time START
set -euo pipefail

read -ra member_hosts <<<"${MEMBER_HOSTS:?}"
read -ra router_hosts <<<"${ROUTER_HOSTS:?}"
host=${HOST:-$(hostname)}
waybill=${WAYBILL:-build/release/waybill}
log_directory=${LOG_DIRECTORY:-$DIRECTORY}
http_port_offset=4000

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
  [[ -s $DIRECTORY/$name.pid && -e /proc/$(<"$DIRECTORY/$name.pid")/fd/1 ]] && return 0
  [[ $role == router ]] || set -- --data-directory "$DIRECTORY/$name" "$@"
  [[ $role != router || -z ${ROUTER_CPUS:-} ]] || launcher=(taskset -c "$ROUTER_CPUS")
  "${launcher[@]}" "$waybill" "$role" --name "$name" --settings "$cluster_file" \
    --pid-file "$DIRECTORY/$name.pid" --listen "0.0.0.0:$port" \
    --metrics-listen "0.0.0.0:$((port + http_port_offset))" "$@" \
    </dev/null >>"$log_directory/$name.log" 2>&1 &
}

start_nodes() {
  local member shard router address
  for member in 0 1 2; do
    start_node config "config-$member" "$(get_member_address "$SHARD_COUNT" $member)" "$@"
    for ((shard = 0; shard < SHARD_COUNT; shard++)); do
      address=$(get_member_address $shard $member)
      [[ ${address%:*} == "$host" ]] || continue
      start_node shard "shard$shard-$member" "$address" --shard "shard$shard" \
        --members "$(list_members "shard$shard" $shard)" "$@"
    done
  done
  for ((router = 0; router < ROUTER_COUNT; router++)); do
    start_node router "router-$router" "$(get_router_address $router)" "$@"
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

print_status() {
  "$waybill" cluster status --settings "$cluster_file" "$@"
}

# Prints "<node> <pid> <CPU clock ticks> <resident KiB>" for each running node.
read_usage() {
  local pid_file pid
  for pid_file in "$DIRECTORY"/*.pid; do
    pid=$(<"$pid_file")
    [[ -e /proc/$pid/stat ]] || continue
    awk -v name="$(basename "$pid_file" .pid)" '{print name, $1, $14 + $15, $24 * 4}' "/proc/$pid/stat"
  done
}

measure_usage() {
  local delay=$(($1 - $(date +%s))) before
  ((delay <= 0)) || sleep $delay
  before=$(read_usage)
  sleep "$2"
  { echo "$before" && read_usage; } | awk -v ticks=$(($2 * $(getconf CLK_TCK))) \
    '$2 in before { print $1, ($3 - before[$2]) / ticks, $4 } { before[$2] = $3 }'
}

command=${1:-}
shift || true
case $command in
  start) start_nodes "$@" ;;
  register) register_shards ;;
  uri) print_uri "$@" ;;
  status) print_status "$@" ;;
  measure) measure_usage "$@" ;;
  *)
    echo "unknown command '$command'; expected start, register, uri, status or measure" >&2
    exit 2
    ;;
esac
