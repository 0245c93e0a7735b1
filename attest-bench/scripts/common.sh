# Functions for a benchmark on a temporary local cluster. DISTRIBUTION selects another build.
script_directory=$(cd "$(dirname "$0")" && pwd)
distribution=${DISTRIBUTION:-$script_directory/../../attest-cli/target}
attest=$distribution/bin/attest
bootstrap=127.0.0.1:9092
first_query_port=8080
work_directory=$(mktemp -d)

stop_processes() {
  jobs -p | xargs -r kill -9 2>/dev/null || true
  wait 2>/dev/null
  "$attest" cluster status --directory "$work_directory/cluster" | awk '/^broker.*running/ { print $3 }' | xargs -r kill -9 2>/dev/null || true
  sleep 1
  rm -rf "$work_directory"
}
trap stop_processes EXIT

# Arguments: BROKER_COUNT PARTITION_COUNT WORKER_COUNT [WORKER_OPTION...]. Returns once every task is running.
start_application() {
  "$attest" cluster start --directory "$work_directory/cluster" --brokers "$1" --partitions "$2" --workers 0 --no-fsync \
    --broker-heap 2g
  for ((index = 0; index < $3; index++)); do
    "$attest" payments --bootstrap-server $bootstrap --state-directory "$work_directory/worker-$index" \
      --query-port $((first_query_port + index)) "${@:4}" >"$work_directory/worker-$index.log" 2>&1 &
  done
  local deadline=$((SECONDS + 300))
  until [[ $("$attest" status --bootstrap-server $bootstrap 2>&1) == *" $2 of $2 tasks running on $3 workers"* ]]; do
    ((SECONDS < deadline)) || { echo "not every task is running after 300 s" >&2 && exit 1; }
    sleep 1
  done
}
