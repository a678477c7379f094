package io.slicewatch.emitter.host;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Limits the TLS handshakes that a process has under way with one node, so that after a failover
 * the new primary gets them at the pace at which it finishes them. Standby connections go last,
 * since no events wait for those.
 */
final class HandshakeGate {
  private static final int MOST_UNDER_WAY = 64;

  private static final class Line {
    final Set<Runnable> underWay = new LinkedHashSet<>();
    final Set<Runnable> waiting = new LinkedHashSet<>();
    final Set<Runnable> waitingStandbys = new LinkedHashSet<>();
  }

  private final Map<String, Line> lines = new HashMap<>();

  /** Runs {@code start} now or in its turn. It must only queue its work. */
  void enter(String address, boolean isStandby, Runnable start) {
    Line line = lines.computeIfAbsent(address, unused -> new Line());
    (isStandby ? line.waitingStandbys : line.waiting).add(start);
    admit(line);
  }

  /** Gives up a turn or a place in the line. Calling it again does nothing. */
  void leave(String address, Runnable start) {
    Line line = lines.get(address);
    if (line != null) {
      line.waiting.remove(start);
      line.waitingStandbys.remove(start);
      line.underWay.remove(start);
      admit(line);
      if (line.underWay.isEmpty()) {
        lines.remove(address);
      }
    }
  }

  private static void admit(Line line) {
    for (Set<Runnable> queue : List.of(line.waiting, line.waitingStandbys)) {
      while (line.underWay.size() < MOST_UNDER_WAY && !queue.isEmpty()) {
        Runnable next = queue.iterator().next();
        queue.remove(next);
        line.underWay.add(next);
        next.run();
      }
    }
  }
}
