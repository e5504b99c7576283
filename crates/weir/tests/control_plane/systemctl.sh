#!/bin/sh
# Stands in for systemctl on a lab host, which has no service manager. It applies a unit's user, capabilities, log
# directory and commands, and none of its sandboxing.
set -eu
[ "$1" = daemon-reload ] && exit 0
[ "$1 $2" = 'enable --now' ] && set -- start "$3"
unit=$2
get_setting() { sed -n "s/^$1=//p" "/etc/systemd/system/$unit.service"; }

start_unit() {
  user=$(get_setting User)
  install -d -o "$user" "/var/log/$(get_setting LogsDirectory)"
  capabilities=-all$(get_setting AmbientCapabilities | tr '[:upper:]' '[:lower:]' | sed 's/cap_/,+/')
  # shellcheck disable=SC2046
  env -i -C / setpriv --reuid "$user" --regid "$user" --clear-groups --no-new-privs --inh-caps "$capabilities" \
    --ambient-caps "$capabilities" --bounding-set "$capabilities" $(get_setting ExecStart) \
    < /dev/null >> "$JOURNAL_FILE" 2>&1 &
  echo $! > "/run/$unit.pid"
}

stop_unit() {
  pid=$(cat "/run/$unit.pid")
  kill "$pid"
  # The last thread to end closes the sockets.
  while grep -qs '^State:.[^Z]' /proc/"$pid"/task/*/status; do sleep 0.05; done
}

case $1 in
  start) start_unit ;;
  stop) stop_unit ;;
  restart) stop_unit; start_unit ;;
  reload) MAINPID=$(cat "/run/$unit.pid") sh -ec "$(get_setting ExecReload)" ;;
  *) echo "unsupported verb $1" >&2; exit 1 ;;
esac
