package io.slicewatch.emitter.host;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Limits the TLS handshakes that a process has under way with one node, so that after a failover
 * the new primary gets them at the pace at which it finishes them.
 */
final class HandshakeGate {
  private static final int MOST_UNDER_WAY = 64;

  private static final class Line {
    final Set<Runnable> underWay = new LinkedHashSet<>();
    final Set<Runnable> waiting = new LinkedHashSet<>();
  }

  private final Map<String, Line> lines = new HashMap<>();

  /** Runs {@code start} now or in its turn. It must only queue its work. */
  void enter(String address, Runnable start) {
    Line line = lines.computeIfAbsent(address, unused -> new Line());
    line.waiting.add(start);
    admit(line);
  }

  /** Gives up a turn or a place in the line. Calling it again does nothing. */
  void leave(String address, Runnable start) {
    Line line = lines.get(address);
    if (line != null) {
      line.waiting.remove(start);
      line.underWay.remove(start);
      admit(line);
      if (line.underWay.isEmpty()) {
        lines.remove(address);
      }
    }
  }

  private static void admit(Line line) {
    while (line.underWay.size() < MOST_UNDER_WAY && !line.waiting.isEmpty()) {
      Runnable next = line.waiting.iterator().next();
      line.waiting.remove(next);
      line.underWay.add(next);
      next.run();
    }
  }
}
