#!/usr/bin/env bash
# Runs a soak test on an existing cluster; see docs/benchmarking.md. It needs Linux, curl and jq.
# Usage: scripts/soak.sh run OUTPUT_DIRECTORY [BENCH_TRAFFIC_FLAG...]
#        scripts/soak.sh sample PID DATA_DIRECTORY METRICS_URL > NODE.samples.jsonl
#        scripts/soak.sh report OUTPUT_DIRECTORY [INTERVAL_SECONDS]
set -euo pipefail

bulkmover=${BULKMOVER:-bulkmover}

# Moves the partition that starts in a group between the groups of its pair (1 and 2, 3 and 4, ...), for as long as its traffic runs.
soak_partition() {
  local output_directory=$1 group=$2 seed=$((6 + $2)) exit_code=0
  local partition=traffic-$seed-group-$group-1 log=$output_directory/traffic-$group.log
  : >"$log"
  "$bulkmover" bench traffic --endpoints "$BULKMOVER_ENDPOINTS" --group-ids "$group" --partitions-per-group 1 --seed "$seed" \
    --keep-data --shape blobs --size 3GB --reads 1000 --writes 250 --duration 2h \
    --output "$output_directory/traffic-$group.json" "${@:3}" >"$log" 2>&1 &
  local traffic_pid=$!
  while kill -0 "$traffic_pid" 2>/dev/null && ! grep -q 'Checking every key' "$log"; do
    if ! grep -q 'Running traffic' "$log"; then
      sleep 1
    elif ! move_to_other_group "$partition" >>"$output_directory/moves.jsonl"; then
      echo "a move of $partition failed" >&2
      exit_code=1
      sleep 1
    fi
  done
  wait "$traffic_pid" || exit_code=1
  tail -n 7 "$log"
  "$bulkmover" partition verify "$partition" || exit_code=1
  return "$exit_code"
}

move_to_other_group() {
  local group
  group=$("$bulkmover" partition show "$1" --json | jq -r .group) &&
    "$bulkmover" move start "$1" --to $((group % 2 ? group + 1 : group - 1)) --json | jq -c .
}

run_soak() {
  : "${BULKMOVER_ENDPOINTS:?must list the control nodes}"
  mkdir "$1"
  local pids=() exit_code=0 pair_count
  pair_count=$("$bulkmover" status --json | jq '(.groups | length - 1) / 2 | floor')
  ((pair_count > 0)) || { echo "the cluster has fewer than 2 data groups" >&2; return 1; }
  # Each job gets a process group, so that a signal ends its children too.
  set -m
  for group in $(seq $((2 * pair_count))); do
    soak_partition "$1" "$group" "${@:2}" </dev/null &
    pids+=($!)
  done
  trap 'kill -- "${pids[@]/#/-}"' INT TERM
  for pid in "${pids[@]}"; do
    wait "$pid" || exit_code=1
  done
  return "$exit_code"
}

# Prints the machine's stolen and total CPU ticks since its boot.
read_cpu_ticks() {
  awk '/^cpu / {printf "%.0f %.0f\n", $9, $2 + $3 + $4 + $5 + $6 + $7 + $8 + $9}' /proc/stat
}

# Prints a node's Go runtime metrics as JSON fields, or nothing if it does not answer.
fetch_runtime_fields() {
  local certs=${BULKMOVER_CERTS:-}
  curl --silent --show-error --max-time 3 ${certs:+--cacert "$certs/ca.crt" --cert "$certs/tls.crt" --key "$certs/tls.key"} "$1" | awk '
    /^go_memstats_heap_inuse_bytes/ {printf ",\"heap_kib\":%d", $NF / 1024}
    /^go_goroutines/ {printf ",\"goroutine_count\":%d", $NF}'
}

sample_node() {
  local pid=$1 data_directory=$2 metrics_url=$3 rss_kib descriptors steal_ticks total_ticks previous_steal_ticks previous_total_ticks
  read -r previous_steal_ticks previous_total_ticks < <(read_cpu_ticks)
  while sleep 5 && rss_kib=$(awk '/^VmRSS/ {print $2}' "/proc/$pid/status" 2>/dev/null) && [[ $rss_kib ]]; do
    descriptors=("/proc/$pid/fd"/*)
    read -r steal_ticks total_ticks < <(read_cpu_ticks)
    # du fails on the files that the node deletes meanwhile, and still prints a total.
    printf '{"node":"%s","unix_second":%d,"rss_kib":%d,"descriptor_count":%d,"disk_kib":%d,"steal_permille":%d%s}\n' \
      "$(basename "$data_directory")" "$(date +%s)" "$rss_kib" "${#descriptors[@]}" "$(du -sk "$data_directory" 2>/dev/null | cut -f1)" \
      $((1000 * (steal_ticks - previous_steal_ticks) / (total_ticks - previous_total_ticks))) "$(fetch_runtime_fields "$metrics_url")"
    previous_steal_ticks=$steal_ticks previous_total_ticks=$total_ticks
  done
}

print_report() {
  cd "$1"
  shopt -s nullglob
  {
    cat moves.jsonl ./*.samples.jsonl
    # A move's write gap is the longest time between acknowledged writes of the history that ends within
    # 3 s of the move's end. The longest gap of any second is kept too.
    jq -c --slurpfile moves moves.jsonl '
      .history.operations | .[0].partition as $partition
      | map(select(.kind != "get" and .outcome == "ok") | .return_time / 1e6) | sort
      | [range(1; length) as $index | {unix_second: (.[$index] / 1000 | floor), gap_ms: (.[$index] - .[$index - 1])}]
      | group_by(.unix_second) | map(max_by(.gap_ms))
      | .[], (($moves[] | select(.partition == $partition) | .ended_unix_ms / 1000) as $second
        | {unix_second: $second, cutover_gap_ms: (map(select(.unix_second - $second | fabs <= 3).gap_ms) | max)})' traffic-*.json
  } | jq -rs --argjson interval "${2:-600}" '
    def summarize(values): map(values | numbers | round) | sort | "\(.[length / 2 | floor] // "-") / \(.[-1] // "-")";
    def to_megabytes: numbers * 1024 / 1e6;
    map(select(.state == "completed")) as $moves
    | ($moves | map(.started_unix_ms) | min / 1000) as $start | ($moves | map(.ended_unix_ms) | max / 1000 - $start) as $duration
    | ($moves | map(.total_bytes) | add) as $bytes
    | "\($moves | length) completed moves, \($bytes / 1e9 | round) GB in \($duration | round) s, \($bytes / 1e6 / $duration | round) MB/s. Pairs are median / maximum.\n",
      "| From second | Moves | GB | RSS, MB | Go heap, MB | Goroutines | Descriptors | Disk, MB | Steal, % | Write gap at cutovers, ms | Longest gap, ms |",
      "| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |",
      (map(.offset = (.unix_second // .ended_unix_ms / 1000) - $start | select(.offset >= 0 and .offset <= $duration)
          | .offset |= (. / $interval | floor) * $interval) | group_by(.offset)[]
        | map(select(.state == "completed").total_bytes) as $sizes
        | [.[0].offset, ($sizes | length), (($sizes | add // 0) / 1e9 | round), summarize(.rss_kib | to_megabytes), summarize(.heap_kib | to_megabytes),
            summarize(.goroutine_count), summarize(.descriptor_count), summarize(.disk_kib | to_megabytes), summarize(.steal_permille | numbers / 10),
            summarize(.cutover_gap_ms), (map(.gap_ms) | max // 0 | round)]
        | "| \(map(tostring) | join(" | ")) |")'
}

case ${1:-}:$# in
run:1 | report:1) ;;
run:*) run_soak "${@:2}"; exit ;;
sample:4) sample_node "${@:2}"; exit ;;
report:*) print_report "${@:2}"; exit ;;
esac
sed -n '3,5s/^# //p' "$0" >&2
exit 2
