# shellcheck shell=bash disable=SC2154
# The faults of `multi_host.sh run`, which defines the variables used here. Each host reads the same
# schedule and does its own part. A line is "OFFSET_SECONDS DURATION_SECONDS FAULT [TARGET]":
#
#   kill, pause, wipe   TARGET is SET/primary, SET/follower0 or SET/follower1. `wipe` also deletes
#                       the data directory, so that the member rebuilds.
#   hang-disk           freezes the file system of DIRECTORY on that member's host
#   cut-off             drops that host's packets to and from all other hosts
#   cut-from-routers    the same, for the router hosts only
#   throttle            limits what that host receives from the primary's host
#   slow-host           takes a third of each CPU of that member's host, in slices of 5 ms
#   destroy             kills that host's nodes and deletes their data; they do not return
#   lose-zone           separates the member and spare hosts of zone TARGET, 0 to 2, from all others
#   recreate            drops, recreates, loads and checks a second collection through all routers,
#                       at least three times and until the duration has passed
#   overload            the generators offer TARGET times their rate
#   backup, mongorestore  run on TOOL_HOST, and are ended after the duration
#   power-loss          only names a period; cut the power of TARGET, "primary" for one primary's
#                       host or "all" for every member's, by other means. Then repeat `start` and
#                       `run` there. If the host does not reboot, first empty its marker_directory.
#   none                only names a period. One at offset 0 is the run's baseline.
#   end                 its offset is the length of the run
#
# The network faults need root, tc and the kernel's ifb device, and replace the interface's clsact
# queueing discipline.

fault_device=waybill-fault
# A third or less of a shard's log at the peak.
throttled_rate=8mbit
# Every host identifies the target this long ahead, so that none mistakes a successor for it.
target_lookup_seconds=3

resolve_host() {
  getent ahostsv4 "$1" | awk 'NR == 1 { print $1 }'
}

# divert_packets DIRECTIONS QUEUEING_DISCIPLINE HOST...: sends the packets from (ingress) or to
# (egress) the hosts through that discipline, from fault_time until repair_time.
divert_packets() {
  local directions=$1 discipline=$2 interface peer direction field filters=
  shift 2
  interface=$(ip -json route get "$(resolve_host "${router_hosts[0]}")" | jq --raw-output '.[0].dev')
  for peer in "$@"; do
    for direction in $directions; do
      field=$([[ $direction == ingress ]] && echo src || echo dst)
      filters+="filter add dev $interface $direction protocol ip prio 1 u32 match ip $field"
      filters+=" $(resolve_host "$peer") action mirred egress redirect dev $fault_device"$'\n'
    done
  done
  ip link add $fault_device mtu "$(<"/sys/class/net/$interface/mtu")" up type ifb
  tc -batch - <<<"qdisc add dev $fault_device root $discipline"$'\n'"qdisc add dev $interface clsact"
  sleep_until "$fault_time"
  # Adding the filters takes milliseconds, so the hosts are cut off almost at once.
  tc -batch - <<<"$filters"
  sleep_until "$repair_time"
  tc qdisc delete dev "$interface" clsact
  ip link delete $fault_device
}

drop_packets() {
  divert_packets "ingress egress" "pfifo limit 0" "$@"
}

# lose_zone ZONE_INDEX
lose_zone() {
  local index peers=("${router_hosts[@]}" "$TOOL_HOST")
  [[ $(get_zone_index) == "$1" ]] || return 0
  for index in "${!member_hosts[@]}"; do
    ((index % 3 == $1)) || peers+=("${member_hosts[index]}")
  done
  for index in "${!spare_hosts[@]}"; do
    ((index % 3 == $1)) || peers+=("${spare_hosts[index]}")
  done
  drop_packets "${peers[@]}"
}

hang_disk() {
  local mount_point
  mount_point=$(findmnt --noheadings --output TARGET --target "$DIRECTORY")
  if [[ $mount_point == / || $mount_point == "$(stat --format %m "$log_directory")" ]]; then
    echo "hang-disk: DIRECTORY must have its own file system, but it is on $mount_point"
    return 1
  fi
  sleep_until "$fault_time"
  fsfreeze --freeze "$mount_point"
  sleep_until "$repair_time"
  fsfreeze --unfreeze "$mount_point"
}

withhold_cpu_time() {
  local cpu
  sleep_until "$fault_time"
  for cpu in $(perl -ne 'print join " ", eval $1 =~ s/-/../gr if /^Cpus_allowed_list:(.*)/' /proc/self/status); do
    # shellcheck disable=SC2016
    taskset -c "$cpu" chrt --fifo 1 perl -MTime::HiRes=time,sleep -e '
      while ((my $start = time) < $ARGV[0]) { 1 while time < $start + 0.005; sleep 0.01 }' \
      "$repair_time" &
  done
  wait
}

destroy_host() {
  local pid_file
  sleep_until "$fault_time"
  for pid_file in "$DIRECTORY"/*.pid; do
    if is_running "$pid_file"; then kill -KILL "$(<"$pid_file")"; fi
  done
  sleep 1
  for pid_file in "$DIRECTORY"/*.pid; do rm -rf "$pid_file" "${pid_file%.pid}"; done
  touch "$DIRECTORY/destroyed"
  sync "$DIRECTORY/destroyed"
}

# signal_member FAULT NAME
signal_member() {
  local pid
  pid=$(<"$DIRECTORY/$2.pid")
  sleep_until "$fault_time"
  if [[ $1 == pause ]]; then
    kill -STOP "$pid"
    sleep_until "$repair_time"
    kill -CONT "$pid"
    return
  fi
  kill -KILL "$pid"
  sleep 1
  if [[ $1 == wipe ]]; then rm -r "${DIRECTORY:?}/$2"; else sleep_until "$repair_time"; fi
  start_nodes
}

# list_member_roles SET_NAME: prints "<role> <name> <address>" for the set's original members. It asks
# only them, because `cluster status` of a large cluster can take longer than target_lookup_seconds.
list_member_roles() {
  local set_index=${1#shard} member address state follower_count=0
  [[ $1 != config ]] || set_index=$SHARD_COUNT
  for member in 0 1 2; do
    address=$(get_member_address "$set_index" $member)
    state=$(read_metrics "${address%:*}" $((${address##*:} + http_port_offset)) |
      sed -n 's/^waybill_member_state{.*state="\([a-z]*\)"} 1$/\1/p') || continue
    [[ $state != follower ]] || state=follower$((follower_count++))
    echo "$state $1-$member $address"
  done
}

# inject_member_fault FAULT SET/ROLE
inject_member_fault() {
  local set_name=${2%/*} role=${2#*/} members name address primary_address
  [[ -e $DIRECTORY/$set_name-0 || -e $DIRECTORY/$set_name-1 || -e $DIRECTORY/$set_name-2 ]] || return 0
  members=$(list_member_roles "$set_name")
  read -r _ name address < <(grep "^$role " <<<"$members")
  read -r _ _ primary_address < <(grep "^primary " <<<"$members")
  [[ ${address%:*} == "$host" ]] || return 0
  echo "$((fault_time - start_time)) $1 $name"
  case $1 in
    kill | pause | wipe) signal_member "$1" "$name" ;;
    hang-disk) hang_disk ;;
    slow-host) withhold_cpu_time ;;
    destroy) destroy_host ;;
    cut-off) drop_packets "${member_hosts[@]}" "${spare_hosts[@]}" "${router_hosts[@]}" "$TOOL_HOST" ;;
    cut-from-routers) drop_packets "${router_hosts[@]}" ;;
    throttle)
      divert_packets ingress "tbf rate $throttled_rate burst 128k latency 100ms" "${primary_address%:*}"
      ;;
    *) echo "unknown fault '$1'" ;;
  esac
}

# Writes 250,000 incompressible documents of 2 KB.
write_restore_input() {
  node --eval '
    const { BSON } = require("mongodb");
    for (let _id = 0; _id < 250000; _id++) {
      const text = require("crypto").randomBytes(1500).toString("base64");
      require("fs").writeSync(1, BSON.serialize({ _id, text }));
    }' >"$DIRECTORY/restore.bson"
}

# Every round inserts the same keys, so a document that survived the drop is a duplicate. The layouts
# alternate, so a router that used its old map would write where no later read looks.
recreate_collection() {
  local round layout_flags status
  [[ $host == "$TOOL_HOST" ]] || return 0
  sleep_until "$fault_time"
  for ((round = 0; round < 3 || EPOCHSECONDS < repair_time; round++)); do
    layout_flags=(--hashed --ranges "$SHARD_COUNT")
    ((round % 2 == 0)) || layout_flags=(--skip-spread --ranges 4)
    status=0
    WAYBILL_URI=$(print_uri) "$waybill" bench --collection recreated --documents 5000 "${layout_flags[@]}" \
      --threads 2 --connections "$ROUTER_COUNT" --rate $((rate_per_shard / 5)) --duration 2 2>&1 |
      grep -E '^(VIOLATION|error:|waybill bench:|CORRECT|FAILED)| failed: ' || status=$?
    echo "$((EPOCHSECONDS - start_time)) recreate round $round exit_code=$status"
  done
}

# run_tool FAULT
run_tool() {
  local arguments=(backup --settings "$cluster_file" --output "$DIRECTORY/backup") program=$waybill
  [[ $host == "$TOOL_HOST" ]] || return 0
  if [[ $1 == mongorestore ]]; then
    program=${MONGORESTORE:-mongorestore}
    arguments=("--uri=$(print_uri "${router_hosts[0]}")" --authenticationDatabase=admin
      --db=other --collection=restored --drop
      --numInsertionWorkersPerCollection=4 "$DIRECTORY/restore.bson")
  fi
  sleep_until "$fault_time"
  timeout $((repair_time - fault_time)) "$program" "${arguments[@]}" 2>&1 | tail -n 3 || true
  echo "$((fault_time - start_time)) $1 ended after $((EPOCHSECONDS - fault_time)) s"
  rm -rf "$DIRECTORY/backup"
}

# Reads the schedule from standard input. A fault that fails does not prevent the later ones.
inject_faults() {
  local offset seconds fault target fault_time repair_time
  if [[ $host == "$TOOL_HOST" ]] && grep -q mongorestore "$schedule"; then write_restore_input; fi
  while read -r offset seconds fault target; do
    [[ $offset == [0-9]* ]] || continue
    fault_time=$((start_time + offset))
    # A host that has lost its power resumes the schedule.
    ((fault_time > EPOCHSECONDS)) || continue
    repair_time=$((fault_time + seconds))
    sleep_until $((fault_time - target_lookup_seconds))
    case $fault in
      none | overload | power-loss | end) ;;
      lose-zone) lose_zone "$target" ;;
      recreate) recreate_collection ;;
      backup | mongorestore) run_tool "$fault" ;;
      *) inject_member_fault "$fault" "$target" ;;
    esac </dev/null &
  done
}
