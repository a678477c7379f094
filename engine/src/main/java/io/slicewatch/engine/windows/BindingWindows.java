package io.slicewatch.engine.windows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.SpillingMap;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.wire.Keys;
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
final class BindingWindows implements OpenEntries.Opened, Series.ChunkStore {
  private static final int CHUNK_KEY = 1 << Rule.MAX_PARAMETERS;
  private static final int CHUNK_NAME_BYTES = 9;
  private static final int SERIES_BITS = 9;
  private static final byte[] NO_HEAD = {};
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

  /** The head stays as long and as soon due as it was, since to move it in the map is dear. */
  private byte[] head = NO_HEAD;

  private long headDueNs = NO_TIME;

  BindingWindows(Binding binding, WindowPlan plan, SpillingMap map) {
    this.binding = binding;
    this.map = map;
    this.logs = new WindowLog[plan.windows.size()];
    for (int window = 0; window < logs.length; window++) {
      logs[window] = new WindowLog(plan.windows.get(window), window, this);
    }
  }

  @Override
  public void read(byte[] head) {
    ByteReader in = new ByteReader(head, 0, head.length);
    this.head = head;
    headDueNs = in.readLong();
    runFromNs = in.readVarint() + NO_TIME;
    runUntilNs = in.readVarint() + NO_TIME;
    isRunInDoubt = in.readByte() != 0;
    for (WindowLog log : logs) {
      log.read(in);
    }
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
  void save(WindowPlan plan, long cutNs, ByteWriter out) {
    boolean keepsRun = isInRunAt(cutNs, plan) && (isRunInDoubt || plan.quietLifeNs != Timer.NEVER);
    long dueNs = keepsRun ? runEndNs(plan) : NO_TIME;
    for (WindowLog log : logs) {
      long lastNs = log.lastNs();
      dueNs = lastNs == NO_TIME ? dueNs : Math.max(dueNs, Times.plus(lastNs, keptNs(log)));
    }
    if (dueNs <= cutNs) {
      for (WindowLog log : logs) {
        log.discard();
      }
      map.remove(binding);
      return;
    }
    dueNs = headDueNs > cutNs ? Math.min(dueNs, headDueNs) : dueNs;
    out.clear();
    out.writeLong(dueNs);
    out.writeVarint(runFromNs - NO_TIME);
    out.writeVarint(runUntilNs - NO_TIME);
    out.writeByte(isRunInDoubt ? 1 : 0);
    for (WindowLog log : logs) {
      log.save(out, Times.plus(cutNs, -keptNs(log)));
    }
    int needed = out.size() + PackedRows.SPARE_BYTES;
    head = needed <= head.length ? head : new byte[needed + head.length / 2];
    System.arraycopy(out.array(), 0, head, 0, out.size());
    map.put(binding, head, dueNs);
  }

  private static long keptNs(WindowLog log) {
    return Times.plus(log.window.durationNs(), WindowPlan.SLACK_NS);
  }

  /** Adds the keys of the chunks that the next step is likely to read. */
  void addFarChunks(List<Binding> keys) {
    for (WindowLog log : logs) {
      if (log.entries.isInChunk(log.lastStart())) {
        keys.add(key(log.entries.number, log.lastStart() / Series.CHUNK_ROWS));
      }
    }
  }

  private Binding key(int series, long chunk) {
    // Any ASCII is a key, and this has seven bits of the two numbers in each character.
    byte[] name = new byte[CHUNK_NAME_BYTES];
    long bits = chunk << SERIES_BITS | series;
    for (int i = 1; i < name.length; i++, bits >>>= 7) {
      name[i] = (byte) (bits & 0x7F);
    }
    byte[] keys = Arrays.copyOf(binding.keys(), binding.keys().length + 1 + name.length);
    Keys.pack(name, 0, name.length, keys, binding.keys().length);
    return new Binding(binding.mask() | CHUNK_KEY, keys);
  }

  @Override
  public byte[] get(int series, long chunk) {
    return Objects.requireNonNull(map.get(key(series, chunk)), "a chunk of a window");
  }

  @Override
  public void put(int series, long chunk, byte[] rows) {
    map.put(key(series, chunk), rows, Timer.NEVER);
  }

  @Override
  public void remove(int series, long chunk) {
    map.remove(key(series, chunk));
  }
}
