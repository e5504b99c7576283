# shellcheck shell=bash
# Runs commands side by side as named stages, and prints the output of each in one piece. Source this file.

stage_directory=$(mktemp -d)
declare -A stage_pids=()
stage_results=()
failed_stages=()

# Usage: start_stage NAME COMMAND...
start_stage() {
  local name=$1
  # Job control gives the stage a process group. Without it, the stage would also inherit an ignored SIGINT.
  set -m
  (
    set +em
    TIMEFORMAT='%0R s, %0U s user, %0S s system'
    { time "${@:2}" </dev/null >"$stage_directory/$name.log" 2>&1; } 2>"$stage_directory/$name.time"
  ) &
  stage_pids[$name]=$!
  set +m
}

# Usage: wait_for_stages NAME... Records a failure in `failed_stages`, and returns 0 even then.
wait_for_stages() {
  local name status verdict
  for name; do
    status=0
    wait "${stage_pids[$name]}" || status=$?
    unset "stage_pids[$name]"
    verdict=passed
    if ((status != 0)); then
      verdict="FAILED with status $status"
      failed_stages+=("$name")
    fi
    stage_results+=("$(printf '%-16s %s after %s' "$name" "$verdict" "$(tail -n 1 "$stage_directory/$name.time")")")
    echo "=== ${stage_results[-1]}"
    read_stage_output "$name"
  done
}

# Usage: read_stage_output NAME
read_stage_output() {
  # awk ends an unterminated last line.
  awk 1 "$stage_directory/$1.log"
}

# Ends the stages that still run, which count as failed, and prints all results.
finish_stages() {
  local status=$? name
  for name in "${!stage_pids[@]}"; do
    kill -- "-${stage_pids[$name]}" 2>/dev/null || true
    echo "=== $name did not finish"
    read_stage_output "$name"
    failed_stages+=("$name")
  done
  # A viewer may show only the end of the output, which a backtrace would fill.
  for name in "${failed_stages[@]}"; do
    echo "=== The end of $name, which failed"
    read_stage_output "$name" | grep -vE '^ +([0-9]+: |at [./])' | tail -n 30 | cut -c 1-400 || true
  done
  rm -r "$stage_directory"
  echo "=== All stages, in $SECONDS s"
  printf '%s\n' "${stage_results[@]}"
  if ((${#failed_stages[@]})); then
    echo "FAILED: ${failed_stages[*]}"
    exit 1
  fi
  exit "$status"
}

trap finish_stages EXIT
trap 'exit 1' INT TERM HUP
