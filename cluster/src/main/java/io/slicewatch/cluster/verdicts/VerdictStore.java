package io.slicewatch.cluster.verdicts;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.log.LogOwner;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogCommand;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Codec;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.cluster.services.StageLog;
import io.slicewatch.cluster.verdicts.BatchPositions.Wanted;
import io.slicewatch.cluster.verdicts.VerdictMessage.End;
import io.slicewatch.cluster.verdicts.VerdictMessage.FindEnd;
import io.slicewatch.cluster.verdicts.VerdictMessage.FindSince;
import io.slicewatch.cluster.verdicts.VerdictMessage.Get;
import io.slicewatch.cluster.verdicts.VerdictMessage.PeekSince;
import io.slicewatch.cluster.verdicts.VerdictMessage.Publish;
import io.slicewatch.cluster.verdicts.VerdictMessage.Put;
import io.slicewatch.cluster.verdicts.VerdictMessage.Query;
import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import io.slicewatch.cluster.verdicts.VerdictMessage.ReadRange;
import io.slicewatch.cluster.verdicts.VerdictMessage.ReadRules;
import io.slicewatch.cluster.verdicts.VerdictMessage.Refused;
import io.slicewatch.cluster.verdicts.VerdictMessage.Span;
import io.slicewatch.cluster.verdicts.VerdictMessage.Summary;
import io.slicewatch.cluster.verdicts.VerdictReaders.Filter;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.rules.program.Program;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The owner of the verdict log: stores each ID once, serves readers, and expires old verdicts.
 *
 * <p>A primary may have been deposed without knowing. So whatever must not be stale is answered
 * only after an entry appended since the question has been committed, which a fenced log never
 * does.
 */
public final class VerdictStore implements LogOwner {
  private static final int FORMAT = 3;
  private static final int FORMAT_WITHOUT_BUNDLES = 2;
  private static final int FORMAT_WITHOUT_SIZES = 1;
  private static final byte[] BARRIER = {0};
  private static final long TICK_NS = MILLISECONDS.toNanos(500);
  private static final long POSITIONS_KEPT_NS = SECONDS.toNanos(30);
  private static final long LONGEST_RUN_NS = HOURS.toNanos(1);

  /** Past this, a request is dropped, and its sender asks again. */
  private static final int MAX_REPLIES = 20_000;

  /**
   * The head of the verdict log.
   *
   * @param expiredEnd see {@link VerdictMessage.Page#expiredEnd}
   * @param cutByDiskNs see {@link Summary#cutByDiskNs}
   * @param sizes null from release 0.2.0 and earlier, which can do without them
   */
  public record State(
      int format,
      long end,
      List<VerdictRun> runs,
      Map<String, byte[]> values,
      long expiredEnd,
      long cutByDiskNs,
      long wholeFrom,
      List<Bundles.Place> bundles,
      Map<String, Long> expiredEnds,
      @Nullable List<RuleSizes.Tally> sizes) {}

  private record Reply(long afterEnd, Runnable send) {}

  private record Term(
      Log log,
      VerdictAppender appender,
      VerdictReaders readers,
      Trimming trimming,
      VerdictCompactor compactor,
      Context.Timer ticker) {}

  private final Context context;
  private final NodeServices services;
  private final VerdictRuns runs = new VerdictRuns();
  private final StoredValues values = new StoredValues();
  private final Downtime downtime = new Downtime(values, runs);

  private final ArrayDeque<Reply> replies = new ArrayDeque<>();
  private ClusterMap map;
  private @Nullable BatchPositions positions;
  private long positionsUsedNs;
  private Retention retention;
  private long trimOffset;
  private @Nullable Term term;
  private long appliedEnd;
  private long expiringEnd;
  private long cutByDiskNs;

  public VerdictStore(Context context, NodeServices services, ClusterMap map) {
    this.context = context;
    this.services = services;
    this.map = map;
    this.retention = Retention.of(map.settings());
    this.trimOffset = map.log(LogChain.VERDICTS).trimOffset();
  }

  @Override
  public void restore(byte[] head) {
    State state = Codec.decode(head, State.class);
    switch (state.format()) {
      case FORMAT -> {
        runs.restore(state.runs(), state.expiredEnd(), state.wholeFrom());
        runs.bundles().restore(state.bundles(), state.expiredEnds());
      }
      case FORMAT_WITHOUT_BUNDLES -> runs.restore(state.runs(), state.expiredEnd(), 0);
      case FORMAT_WITHOUT_SIZES -> runs.restoreFirstVersion(state.runs(), state.end());
      default ->
          throw new IllegalStateException("unknown format of the verdict log: " + state.format());
    }
    runs.restoreSizes(state.sizes());
    appliedEnd = state.end();
    cutByDiskNs = state.cutByDiskNs();
    values.all().putAll(state.values());
  }

  @Override
  public void apply(long offset, byte[] entry) {
    appliedEnd = offset + 1;
    if (StoredValues.isPut(entry)) {
      downtime.applyPut(entry);
      runs.expire(values.expiredEnd());
    } else if (Bundle.isBundle(entry)) {
      long bytesBefore = runs.bytes();
      runs.add(offset, Bundle.of(entry));
      if (term != null) {
        term.trimming().trimmed(bytesBefore + entry.length - runs.bytes());
        term.compactor().committed();
      }
    } else if (VerdictBatch.isBatch(entry)) {
      long longestNs = Math.min(LONGEST_RUN_NS, retention.ageNs() / 8);
      runs.add(VerdictRun.of(offset, entry, services.clock().nowNs()), longestNs);
      if (term != null) {
        logStored(entry);
        term.readers().committed(offset, entry);
      }
    }
    while (!replies.isEmpty() && replies.element().afterEnd() <= appliedEnd) {
      replies.remove().send().run();
    }
    if (term != null) {
      term.appender().advance();
    }
  }

  private void logStored(byte[] batch) {
    if (StageLog.isOn()) {
      for (VerdictBatch verdict = VerdictBatch.withEndings(batch); verdict.next(); ) {
        StageLog.STORED.reached(LogChain.VERDICTS, services.clock(), verdict.timeNs());
      }
    }
  }

  @Override
  public byte[] head() {
    return Codec.encode(
        new State(
            FORMAT,
            appliedEnd,
            runs.whole(),
            values.all(),
            runs.expiredEnd(),
            cutByDiskNs,
            runs.wholeFrom(),
            runs.bundles().places(),
            runs.bundles().expiredEnds(),
            runs.sizes().tallies()));
  }

  @Override
  public void lead(Log log) {
    appliedEnd = log.committedEnd();
    runs.trim(trimOffset);
    runs.forgetLostBundles(log);
    long memoryBytes = services.memoryBytes();
    Trimming trimming = new Trimming(log, runs);
    term =
        new Term(
            log,
            new VerdictAppender(context, log, runs, memoryBytes, trimming::mustWaitForRoom),
            new VerdictReaders(context, log, memoryBytes, runs),
            trimming,
            new VerdictCompactor(log, runs),
            context.every(TICK_NS, this::tick));
  }

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case Publish publish -> term().appender().publish(from, publish);
      case Read read -> term().readers().read(from, read);
      case ReadRange read -> search(from, read, _ -> true, Long.MIN_VALUE);
      case ReadRules read -> search(from, read.range(), read.rules()::contains, read.sinceNs());
      case FindEnd _ -> replyAfter(BARRIER, from, this::bounds);
      case FindSince find -> replyAfter(BARRIER, from, () -> span(find, searched()));
      case PeekSince peek -> context.send(from, span(new FindSince(0, peek.timeNs()), runs.kept()));
      case Get get -> replyAfter(BARRIER, from, () -> values.get(get.key()));
      case Put put ->
          values
              .refusal(put)
              .ifPresentOrElse(
                  reason -> context.send(from, new Refused(reason)),
                  () -> replyAfter(StoredValues.entryFor(put), from, () -> values.get(put.key())));
      case Query _ -> context.send(from, summary());
      case MapUpdate update -> follow(update.map());
      default -> {}
    }
  }

  @Override
  public long wantedFreeBytes() {
    return term == null ? 0 : term.trimming().wantedFreeBytes();
  }

  @Override
  public void resign() {
    if (term != null) {
      term.ticker().cancel();
      term.readers().close();
      term.appender().close();
    }
  }

  private Term term() {
    return Objects.requireNonNull(term);
  }

  private void search(Address caller, ReadRange read, Predicate<String> rules, long sinceNs) {
    PositionRange range = new PositionRange(read.firstPosition(), read.lastPosition());
    Wanted wanted = new Wanted(range, rules, sinceNs);
    // Otherwise the reader may know of a rule's version that this node does not.
    boolean canFilter = map.change(read.change()) != null;
    term().readers().search(caller, read, canFilter ? new Filter(wanted, positions()) : null);
  }

  private BatchPositions positions() {
    Program program = services.programs().latest(map);
    if (positions == null || !positions.isFor(program)) {
      positions = new BatchPositions(program);
    }
    positionsUsedNs = context.monotonicNs();
    return positions;
  }

  private End bounds() {
    return new End(runs.firstKept(), appliedEnd);
  }

  /** A violation that has expired may still be an alert, so searches read all that is on disk. */
  private Stream<VerdictRun> searched() {
    return map.level() < Release.THIRD_LEVEL ? runs.kept() : runs.all().stream();
  }

  private Span span(FindSince find, Stream<VerdictRun> among) {
    long first =
        among
            .filter(run -> run.maxTimeNs() >= find.timeNs())
            .mapToLong(VerdictRun::firstOffset)
            .findFirst()
            .orElse(appliedEnd);
    return new Span(find.number(), first, appliedEnd);
  }

  private Summary summary() {
    return new Summary(
        runs.kept().mapToLong(VerdictRun::verdicts).sum(),
        runs.kept().mapToLong(VerdictRun::bytes).sum(),
        term().trimming().diskLimitBytes(),
        cutByDiskNs,
        new TreeMap<>(values.all()));
  }

  private void replyAfter(byte[] entry, Address caller, Supplier<Message> reply) {
    if (replies.size() < MAX_REPLIES) {
      long end = term().log().append(entry) + 1;
      replies.add(new Reply(end, () -> context.send(caller, reply.get())));
    }
  }

  private void follow(ClusterMap newer) {
    map = newer;
    retention = Retention.of(map.settings());
    trimOffset = Math.max(trimOffset, map.log(LogChain.VERDICTS).trimOffset());
    long bytesBefore = runs.bytes();
    runs.trim(trimOffset);
    term().trimming().trimmed(bytesBefore - runs.bytes());
    runs.forgetLostBundles(term().log());
    term().appender().trimmed(runs.firstStored());
  }

  private void tick() {
    term().appender().advance();
    positions = context.monotonicNs() - positionsUsedNs < POSITIONS_KEPT_NS ? positions : null;
    long nowNs = services.clock().nowNs();
    byte[] mark = downtime.dueEntry(retention, nowNs);
    if (mark != null) {
      term().log().append(mark);
    }
    long ageingNs = downtime.ageingNs(nowNs);
    runs.expireBundles(ageingNs - retention.ageNs());
    Trimming.Cut cut = term().trimming().cut(trimOffset, retention, ageingNs);
    if (cut.expiredEnd() > Math.max(cut.forAge(), Math.max(runs.expiredEnd(), expiringEnd))) {
      expiringEnd = cut.expiredEnd();
      term().log().append(StoredValues.entryForExpiry(expiringEnd));
    }
    long keptFrom = term().compactor().aimAt(cut);
    cutByDiskNs = term().trimming().isCutByDisk() ? nowNs : cutByDiskNs;
    if (keptFrom > trimOffset) {
      context.send(
          Address.agent(context.self().node()), new LogCommand.Trim(LogChain.VERDICTS, keptFrom));
    }
  }
}
