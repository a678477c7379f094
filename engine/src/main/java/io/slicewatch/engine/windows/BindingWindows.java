package io.slicewatch.engine.windows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.gaps.RuleGaps;
import io.slicewatch.engine.gaps.SpillingMap;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.wire.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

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

  /** The limits that were last looked at, with how many steps there were, and what was found. */
  private @Nullable FarLimits limits;

  private int stepsAtLook;
  private boolean areLimitsFar;

  final WindowDoubt doubt = new WindowDoubt();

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
    doubt.read(in);
    for (WindowLog log : logs) {
      log.read(in);
    }
    doubt.readTail(in);
  }

  /** The IDs of the drops that an entry of the map names. */
  static LongStream dropsIn(Binding key, byte[] value, WindowPlan plan, SpillingMap map) {
    if ((key.mask() & CHUNK_KEY) != 0) {
      return LongStream.empty();
    }
    BindingWindows copy = new BindingWindows(key, plan, map);
    copy.read(value);
    return copy.doubt.drops.stream().mapToLong(GapNotice::gapId);
  }

  /** Whether a step surely takes no line, whatever its windows truly hold. */
  boolean isFarFrom(FarLimits stepsLimits, WindowStep step) {
    if (!stepsLimits.equals(limits) || stepsAtLook != steps.size()) {
      limits = stepsLimits;
      stepsAtLook = steps.size();
      areLimitsFar = stepsLimits.holdFrom(step);
    }
    return areLimitsFar;
  }

  /** Call this at each step or cut, before the logs reach it. */
  void noteEdit(RuleVersion rule, long timeNs) {
    long editNs = rule.drainFromNs();
    if (timeNs >= editNs && rule.windowsLingerUntilNs() != NO_TIME) {
      for (WindowLog log : logs) {
        long lastNs = log.applied == 0 ? NO_TIME : log.timeNs(log.applied - 1);
        doubt.wasLiveAtEdit |=
            lastNs < editNs && Times.plus(lastNs, log.window.durationNs()) >= editNs;
      }
    }
  }

  /** Stores what can still matter after a cut, or removes the binding. This ends its use. */
  void save(WindowPlan plan, RuleGaps gaps, long cutNs, ByteWriter out) {
    noteEdit(plan.version, cutNs);
    long dueNs =
        Math.max(
            doubt.dueNs(plan, gaps, cutNs),
            doubt.wasLiveAtEdit ? plan.version.windowsLingerUntilNs() : NO_TIME);
    for (WindowLog log : logs) {
      long lastNs = log.lastNs();
      dueNs = lastNs == NO_TIME ? dueNs : Math.max(dueNs, Times.plus(lastNs, log.keptNs()));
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
    doubt.write(out);
    for (WindowLog log : logs) {
      log.save(out, Times.plus(cutNs, -log.keptNs()));
    }
    doubt.writeTail(out);
    int needed = out.size() + PackedRows.SPARE_BYTES;
    head = needed <= head.length ? head : new byte[needed + head.length / 2];
    System.arraycopy(out.array(), 0, head, 0, out.size());
    map.put(binding, head, dueNs);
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
