# Starts an agent's launcher again with the signals that stop it blocked. They then stay pending,
# in the same process, until the agent can drain: see BlockedSignals. GNU env 8.31 or later does it.
# SIGQUIT is blocked for good, since it would end such a JVM and not list its threads.

if [ "${1:-}" = agent ] && [ "${SLICEWATCH_SIGNALS_BLOCKED_IN:-}" != $$ ] &&
  env --block-signal=TERM true 2>/dev/null; then
  exec env --block-signal=HUP,INT,QUIT,TERM SLICEWATCH_SIGNALS_BLOCKED_IN=$$ "$BASH" "$0" "$@"
fi
