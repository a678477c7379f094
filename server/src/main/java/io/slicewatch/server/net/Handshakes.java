package io.slicewatch.server.net;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.slicewatch.server.process.Threads;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The threads that run clients' TLS handshakes.
 *
 * <p>A failover may bring thousands at once, and every alert waits for the last. But if they took
 * the cores from logs and links, nodes would look dead to each other, and the next failover would
 * bring thousands more. So each thread works at most half of the time, on a few at a time and in
 * order of arrival. Those under way finish before more begin, and one whose client has given up
 * meanwhile costs nothing. The port's limit on connections bounds the queue.
 */
final class Handshakes {
  private static final int MAX_LOOPS = 8;
  private static final int STARTS_PER_ROUND = 8;

  private final List<Line> lines = new ArrayList<>();
  private int taken;

  Handshakes(int cores) {
    for (int i = 0; i < Math.min(cores, MAX_LOOPS); i++) {
      lines.add(new Line(new IoLoop(Threads.named("handshakes-" + i))));
    }
  }

  /** Moves a channel to one of these threads, and runs {@code start} there when its turn comes. */
  synchronized void enqueue(Channel channel, Runnable start) {
    Line line = lines.get(Math.floorMod(taken++, lines.size()));
    channel.config().setAutoRead(false);
    Sockets.move(channel, line.loop, () -> line.add(channel, start));
  }

  void stop() {
    lines.forEach(line -> line.loop.stop());
  }

  private static final class Line {
    final IoLoop loop;
    private final SequencedMap<Channel, Runnable> waiting = new LinkedHashMap<>();
    private boolean due;
    private long roundNs = System.nanoTime();
    private long roundCpuNs;

    Line(IoLoop loop) {
      this.loop = loop;
    }

    void add(Channel channel, Runnable start) {
      waiting.put(channel, start);
      Sockets.when(channel.closeFuture(), _ -> forget(channel));
      channel.config().setAutoRead(true);
      startMoreAfter(0);
    }

    /** A channel that has moved on to another loop has left the queue already. */
    private void forget(Channel closed) {
      if (loop.inEventLoop()) {
        waiting.remove(closed);
      }
    }

    private void startMore() {
      due = false;
      long nowNs = System.nanoTime();
      long cpuNs = Threads.cpuNs();
      long restNs = 2 * (cpuNs - roundCpuNs) - (nowNs - roundNs);
      if (restNs > 0) {
        startMoreAfter(restNs);
        return;
      }
      roundNs = nowNs;
      roundCpuNs = cpuNs;
      for (int i = 0; i < STARTS_PER_ROUND && !waiting.isEmpty(); i++) {
        Map.Entry<Channel, Runnable> next = requireNonNull(waiting.pollFirstEntry());
        if (next.getKey().isActive()) {
          next.getValue().run();
        }
      }
      startMoreAfter(0);
    }

    /** A scheduled task, unlike a plain one, lets the loop visit its sockets first. */
    private void startMoreAfter(long delayNs) {
      if (!due && !waiting.isEmpty()) {
        due = true;
        var _ = loop.schedule(this::startMore, delayNs, NANOSECONDS);
      }
    }
  }
}
