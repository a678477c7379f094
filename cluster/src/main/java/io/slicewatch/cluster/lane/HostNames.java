package io.slicewatch.cluster.lane;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Compares a source's host with the names that an operator gives. A process with {@code
 * SLICEWATCH_PLACE} has the host {@code CLUSTER/NODE/boot/ID} or {@code
 * CLUSTER/NODE/pod/UID/boot/ID}, of which an operator knows only the place.
 */
final class HostNames {
  private static final Pattern PLACED =
      Pattern.compile("(?<place>[^/]+/(?<node>[^/]+))(/pod/(?<pod>[^/]+))?/boot/[^/]+");

  private HostNames() {}

  /** Whether one of the names is the host, or its place. That is enough to retire its sources. */
  static boolean surelyName(Set<String> names, String host) {
    Matcher parts = PLACED.matcher(host);
    return names.contains(host)
        || (parts.matches()
            && (names.contains(parts.group("place"))
                || names.contains(parts.group("place") + "/" + parts.group("pod"))));
  }

  /** The same, or its node without a cluster. That is enough to spare them. */
  static boolean mayName(Set<String> names, String host) {
    Matcher parts = PLACED.matcher(host);
    return surelyName(names, host) || (parts.matches() && names.contains(parts.group("node")));
  }
}
