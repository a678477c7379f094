# Shares out the cores, for .ci/run and .ci/tests.
#
# A cluster that is starved doubts its clocks, as it should, and that fails the tests that use real
# time. So whatever only burns CPU is kept to half of the cores. It keeps its priority there, since
# in the idle class it would never finish beside other load. See journal/steady-ci.md.

cores=$(nproc)
busy_cores=$(python3 -c 'import os; ours = sorted(os.sched_getaffinity(0))
print(*ours[len(ours) // 2:], sep=",")')

# With few cores, or without a network for each JVM, things take turns, and each has every core.
export TEST_JAVA_HOME=$JAVA_HOME
if [ "$cores" -ge 8 ] && .ci/isolated/bin/java -version 2>/dev/null; then
  is_side_by_side=true
  busy() { taskset -c "$busy_cores" "$@"; }
else
  is_side_by_side=false
  busy() { "$@"; }
fi

status=0
started=()

# Runs a command beside the others, if there is room for that. A failure sets `status`.
beside() {
  "$@" &
  started+=($!)
  $is_side_by_side || await_all
}

await_all() {
  for job in "${started[@]}"; do
    wait "$job" || status=1
  done
  started=()
}
