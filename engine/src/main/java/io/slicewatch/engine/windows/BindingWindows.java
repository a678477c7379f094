package io.slicewatch.engine.windows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.SpillingMap;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.wire.Keys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * One binding's windows, on the heap, while a stretch that has events of the binding is applied.
 *
 * <p>In the rule's map, the binding has its <em>head</em>: the fields here, and each log's last few
 * entries. Each full chunk of a log is under the binding with one more key, which numbers it.
 */
final class BindingWindows {
  private static final int CHUNK_KEY = 1 << Rule.MAX_PARAMETERS;
  private static final long NO_TIME = Long.MIN_VALUE;

  final Binding binding;
  final WindowLog[] logs;

  /** The stretch's events, with those around it that may race with them. */
  final List<WindowStep> steps = new ArrayList<>(2);

  /** How many of those the rule's rows have reached. */
  int reached;

  /** No step has a larger error. */
  long worstErrorNs;

  boolean hasDrops;

  /**
   * Only if windows steer the rule. A <em>run</em> is a series of steps that may change the
   * instance, each before the last one's effect has timed out. These are its first and last times.
   */
  long runFromNs = NO_TIME;

  long runUntilNs = NO_TIME;

  /** Whether the range of a window has left open what some step of that run did. */
  boolean isRunInDoubt;

  private final SpillingMap map;

  /** By window, where the last step's window began. */
  private final long[] starts;

  BindingWindows(Binding binding, WindowPlan plan, SpillingMap map) {
    this.binding = binding;
    this.map = map;
    this.logs = new WindowLog[plan.windows.size()];
    this.starts = new long[logs.length];
    Arrays.setAll(
        logs,
        window -> new WindowLog(plan.windows.get(window), level -> new Chunks(window, level)));
    byte[] head = map.get(binding);
    if (head != null) {
      ByteReader in = new ByteReader(head, 0, head.length);
      runFromNs = in.readVarint() + NO_TIME;
      runUntilNs = in.readVarint() + NO_TIME;
      isRunInDoubt = in.readByte() != 0;
      for (WindowLog log : logs) {
        log.read(in);
      }
    }
  }

  /** The first entry in the window of a step, by the times as they are stamped. */
  long start(int window, long timeNs) {
    WindowLog log = logs[window];
    starts[window] = log.firstFrom(Times.plus(timeNs, -log.window.durationNs()), starts[window]);
    return starts[window];
  }

  /** Whether the effect of the last run may have lasted until a time. */
  boolean isInRunAt(long timeNs, WindowPlan plan) {
    return runUntilNs != NO_TIME && timeNs <= runEndNs(plan);
  }

  private long runEndNs(WindowPlan plan) {
    return plan.quietLifeNs == Timer.NEVER
        ? Timer.NEVER
        : plan.version.prolongedNs(
            Long.MIN_VALUE,
            Times.plus(runUntilNs, Times.plus(plan.quietLifeNs, WindowPlan.SLACK_NS)));
  }

  /** Stores what can still matter after a cut, or removes the binding. This ends its use. */
  void save(WindowPlan plan, long cutNs) {
    boolean keepsRun = isInRunAt(cutNs, plan) && (isRunInDoubt || plan.quietLifeNs != Timer.NEVER);
    long dueNs = keepsRun ? runEndNs(plan) : NO_TIME;
    for (WindowLog log : logs) {
      long lastNs = log.lastNs();
      dueNs = lastNs == NO_TIME ? dueNs : Math.max(dueNs, Times.plus(lastNs, keptNs(log)));
    }
    if (dueNs <= cutNs) {
      Arrays.stream(logs).forEach(WindowLog::discard);
      map.remove(binding);
      return;
    }
    ByteWriter out = new ByteWriter(128);
    out.writeVarint(runFromNs - NO_TIME);
    out.writeVarint(runUntilNs - NO_TIME);
    out.writeByte(isRunInDoubt ? 1 : 0);
    for (WindowLog log : logs) {
      log.save(out, Times.plus(cutNs, -keptNs(log)));
    }
    map.put(binding, out.toArray(), dueNs);
  }

  private static long keptNs(WindowLog log) {
    return Times.plus(log.window.durationNs(), WindowPlan.SLACK_NS);
  }

  private final class Chunks implements Series.ChunkStore {
    private final int window;
    private final int level;

    Chunks(int window, int level) {
      this.window = window;
      this.level = level;
    }

    private Binding key(long chunk) {
      byte[] number = Keys.pack(window + "-" + level + "-" + chunk);
      return new Binding(
          binding.mask() | CHUNK_KEY,
          ByteBuffer.allocate(binding.keys().length + number.length)
              .put(binding.keys())
              .put(number)
              .array());
    }

    @Override
    public byte[] get(long chunk) {
      return Objects.requireNonNull(map.get(key(chunk)), "a chunk of a window");
    }

    @Override
    public void put(long chunk, byte[] rows) {
      map.put(key(chunk), rows, Timer.NEVER);
    }

    @Override
    public void remove(long chunk) {
      map.remove(key(chunk));
    }
  }
}
