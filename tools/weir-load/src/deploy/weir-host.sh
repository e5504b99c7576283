#!/usr/bin/env bash
# Runs one host's part of a deployment that `weir-load deploy` wrote.
set -euo pipefail
shopt -s nullglob

print_usage() {
  cat >&2 <<'USAGE'
usage: weir-host ADDRESS COMMAND
  start [NODE...]             start the nodes that are not running, and the sampler
  stop [NODE...]              send SIGTERM, and wait until the nodes have exited
  restart NODE...             stop and start one node at a time
  signal SIGNAL [NODE...]     send a signal, such as KILL, STOP or CONT
  wipe NODE...                delete all of a stopped node's state except its keys
  revert NODE...              return a stopped node to its initial state
  status                      print each node's process and load
  load START_TIME [OPTION...] start the clients with these options of `weir-load fleet`; run it on every host
  wait                        wait until the clients have exited
  collect DIRECTORY           write this host's results for `weir-load report`
  scenario START_TIME DIRECTORY
                              do all of the above, and the links and faults, for the deployment's scenario
  netem DEVICE [off]          delay and drop packets to other hosts according to the region matrices
  firewall [off]              between hosts, allow only TCP connections to relays and the controller
A NODE is a name or a role: controller, relay, connector, service, forwarder, clients or sampler. The default is all.
WEIR_DATA and WEIR_LOGS name the directories for state and logs. WEIR_BIN holds weir and weir-load (default: PATH).
USAGE
  exit 2
}

(($# >= 2)) || print_usage
address=$1 command=$2
shift 2
root=$(cd "$(dirname "$0")" && pwd)
files=$root/hosts/$address
[[ -d $files ]] || { echo "weir-host: the deployment has no host $address" >&2; exit 2; }
data=${WEIR_DATA:-$root/data}/$address
logs=${WEIR_LOGS:-$root/logs}/$address
PATH=${WEIR_BIN:+$WEIR_BIN:}$PATH
mkdir -p "$data" "$logs"

# Prints "NAME ROLE ADDRESS" for the nodes that the arguments select.
select_nodes() {
  { cat "$files/nodes"; echo "sampler sampler -"; } | awk -v selection=" $* " \
    'selection == "  " || index(selection, " " $1 " ") || index(selection, " " $2 " ")'
}

# Prints the node's process id if it is running. The start time guards against a reused id.
get_pid() {
  local pid start_time fields
  [[ -f $data/$1.pid ]] && read -r pid start_time <"$data/$1.pid" || return 1
  read -ra fields 2>/dev/null <"/proc/$pid/stat" && [[ ${fields[2]} != Z && ${fields[21]} == "$start_time" ]] && echo "$pid"
}

spawn_process() {
  local name=$1 fields
  shift
  nohup "$@" >>"$logs/$name.log" 2>&1 </dev/null &
  read -ra fields <"/proc/$!/stat"
  echo "$! ${fields[21]}" >"$data/$name.pid"
}

copy_state() {
  [[ -d $data/$1 ]] || { cp -r "$files/$1" "$data/$1" && chmod -R go= "$data/$1"; }
}

start_nodes() {
  select_nodes "$@" | while read -r name role node_address; do
    get_pid "$name" >/dev/null && continue
    case $role in
      clients) ;;
      sampler) spawn_process "$name" weir-load sample --nodes "$files/nodes" --pid-directory "$data" \
        --output "$logs/samples.jsonl" --interval "${WEIR_SAMPLE_INTERVAL:-1s}" ;;
      service) spawn_process "$name" weir-load serve --listen "$node_address" --threads "${WEIR_SERVICE_THREADS:-1}" \
        --history "$logs/$name.$(date +%s%N).history" ;;
      forwarder) spawn_process "$name" weir-load serve --listen "$node_address" --threads 1 \
        --forward-to "$(cut -d ' ' -f 1 "$files/peers" | paste -sd ,)" ;;
      *) copy_state "$name"; spawn_process "$name" weir "$role" --config "$data/$name/weir.toml" ;;
    esac
  done
}

signal_nodes() {
  local signal=$1 pid
  shift
  select_nodes "$@" | while read -r name _; do
    if pid=$(get_pid "$name"); then kill "-$signal" "$pid" || true; fi
  done
}

wait_for_nodes() {
  select_nodes "$@" | while read -r name _; do
    while get_pid "$name" >/dev/null; do sleep 0.1; done
  done
}

stop_nodes() {
  signal_nodes TERM "$@"
  signal_nodes CONT "$@"
  wait_for_nodes "$@"
}

reset_state() {
  (($# > 0)) || print_usage
  select_nodes "$@" | while read -r name role _; do
    [[ -d $files/$name/state ]] || continue
    if get_pid "$name" >/dev/null; then echo "weir-host: $name is running" >&2; exit 1; fi
    rm -rf "${data:?}/$name"
    copy_state "$name"
    [[ $command == revert ]] || find "$data/$name/state" -type f \
      ! -name identity ! -name network-key ! -name admin-credential -delete
    if [[ $command == wipe && $role == controller ]]; then weir admin recover --config "$data/$name/weir.toml"; fi
  done
}

start_load() {
  (($# > 0)) || print_usage
  stop_nodes clients
  echo "$1" >"$logs/start-time"
  select_nodes clients | while read -r name _; do
    rm -f "$logs/$name.report"
    spawn_process "$name" weir-load fleet "$files/$name" --history "$logs/$name.history" \
      --output "$logs/$name.report" --start-at "$@"
  done
}

print_status() {
  local pid
  select_nodes | while read -r name role node_address; do
    pid=$(get_pid "$name") || { echo "$name stopped"; continue; }
    echo -n "$name pid=$pid"
    [[ $role != @(relay|connector) ]] || timeout 2 bash -c \
      "exec 3<>/dev/tcp/${node_address/://} && printf 'GET /metrics HTTP/1.0\r\n\r\n' >&3 && cat <&3" 2>/dev/null |
      sed -En 's/^weir_[a-z]+_(synchronized|attached_relays|circuits|streams|worker_busy_percent) / \1=/p' |
      tr -d '\n' || true
    echo
  done
}

# Prints the rows of the peer table, "ADDRESS REGION_INDEX DELAY_MS LOSS_PERCENT OPEN_PORTS", with IPv4 addresses.
resolve_peers() {
  local resolved
  while read -r peer columns; do
    resolved=$peer
    [[ $peer =~ ^[0-9.]+$ ]] || resolved=$(getent ahostsv4 "$peer" | awk 'NR == 1 { print $1 }')
    [[ $peer == "$address" ]] || echo "$resolved $columns"
  done <"$files/peers"
}

configure_netem() {
  (($# > 0)) || print_usage
  tc qdisc del dev "$1" root 2>/dev/null || true
  [[ ${2:-} != off ]] || return 0
  # Unclassified packets bypass HTB, so other traffic is not affected.
  resolve_peers | awk -v device="$1" '
    BEGIN { print "qdisc add dev", device, "root handle 1: htb" }
    { class = $2 + 2 }
    !is_created[class]++ {
      print "class add dev", device, "parent 1: classid 1:" class, "htb rate 100gbit burst 16m cburst 16m quantum 65536"
      print "qdisc add dev", device, "parent 1:" class, "netem limit 1000000 delay", $3 "ms", "loss", $4 "%"
    }
    { print "filter add dev", device, "parent 1: protocol ip prio 1 u32 match ip dst", $1 "/32", "flowid 1:" class }
  ' | tc -batch -
}

configure_firewall() {
  nft delete table ip weir_host 2>/dev/null || true
  [[ ${1:-} != off ]] || return 0
  resolve_peers | awk -v own_ports="$(awk -v address="$address" '$1 == address { print $5 }' "$files/peers")" '
    { peers = peers (NR > 1 ? ", " : "") $1 }
    $5 != "" { outbound = outbound "ip daddr " $1 " tcp dport { " $5 " } accept\n" }
    END {
      syn = "tcp flags & (syn | ack) == syn"
      print "table ip weir_host {\nchain input {\ntype filter hook input priority 0"
      if (own_ports != "") print "tcp dport {", own_ports, "} accept"
      print "ip saddr {", peers, "}", syn, "drop\nip saddr {", peers, "} ip protocol udp drop\n}"
      print "chain output {\ntype filter hook output priority 0\n" outbound "ip daddr {", peers, "}", syn, "drop\n}\n}"
    }
  ' | nft -f -
}

case $command in
  start) start_nodes "$@" ;;
  stop) stop_nodes "$@" ;;
  restart)
    (($# > 0)) || print_usage
    for name in $(select_nodes "$@" | cut -d ' ' -f 1); do stop_nodes "$name" && start_nodes "$name"; done ;;
  signal) (($# > 0)) || print_usage; signal_nodes "$@" ;;
  wipe | revert) reset_state "$@" ;;
  status) print_status ;;
  load) start_load "$@" ;;
  wait) wait_for_nodes clients ;;
  collect)
    (($# == 1)) || print_usage
    mkdir -p "$1"
    weir-load collect --nodes "$files/nodes" --log-directory "$logs" --since "$(cat "$logs/start-time" 2>/dev/null || echo 0)" \
      --output "$1/$address.results" ;;
  scenario)
    (($# == 2)) || print_usage
    mkdir -p "$2"
    exec weir-load part "$root" "$address" --data-directory "$data" --log-directory "$logs" --start-at "$1" \
      --output "$2/$address.results" ;;
  netem) configure_netem "$@" ;;
  firewall) configure_firewall "$@" ;;
  *) print_usage ;;
esac
