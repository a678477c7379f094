# Sets JAVA_HOME to a JDK 25 or later, or says how to get one and exits.

is_java_25() {
  local key value
  [ -x "$1/bin/java" ] && [ -r "$1/release" ] || return 1
  while IFS== read -r key value; do
    if [ "$key" = JAVA_VERSION ]; then
      value=${value#\"}
      [ "${value%%[!0-9]*}" -ge 25 ]
      return
    fi
  done <"$1/release"
  return 1
}

find_java() {
  local candidate on_path
  is_java_25 "${JAVA_HOME:-}" && return
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk*/libexec/*/Contents/Home; do
    if is_java_25 "$candidate"; then
      JAVA_HOME=$candidate
      return
    fi
  done
  echo "slicewatch: no JDK 25 or later was found. Install one from https://adoptium.net, or with" >&2
  echo "your package manager (openjdk-25-jdk), or set JAVA_HOME to the one that you have." >&2
  exit 3
}

find_java
export JAVA_HOME
