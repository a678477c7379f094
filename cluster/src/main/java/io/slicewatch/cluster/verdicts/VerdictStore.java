package io.slicewatch.cluster.verdicts;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.log.LogOwner;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogCommand;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.node.NodeServices;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Codec;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.RepeatFilter.Sieve;
import io.slicewatch.cluster.verdicts.VerdictMessage.End;
import io.slicewatch.cluster.verdicts.VerdictMessage.FindEnd;
import io.slicewatch.cluster.verdicts.VerdictMessage.FindSince;
import io.slicewatch.cluster.verdicts.VerdictMessage.Get;
import io.slicewatch.cluster.verdicts.VerdictMessage.Publish;
import io.slicewatch.cluster.verdicts.VerdictMessage.Published;
import io.slicewatch.cluster.verdicts.VerdictMessage.Put;
import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import io.slicewatch.cluster.verdicts.VerdictMessage.Refused;
import io.slicewatch.cluster.verdicts.VerdictMessage.Span;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The owner of the verdict log: stores each ID once, serves readers, and expires old verdicts.
 *
 * <p>A primary may have been deposed without knowing. So whatever must not be stale is answered
 * only after an entry appended since the question has been committed, which a fenced log never
 * does.
 */
public final class VerdictStore implements LogOwner {
  private static final int FORMAT = 1;
  private static final byte[] BARRIER = {0};
  private static final long TICK_NS = MILLISECONDS.toNanos(500);
  private static final long LONGEST_RUN_NS = HOURS.toNanos(1);
  private static final long MAX_UNCOMMITTED_BYTES = 8 << 20;

  /** Past these, a request is dropped, and its sender asks again. */
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  private static final int MAX_REPLIES = 20_000;

  private static final int SMALL_BATCH_BYTES = 4 << 10;

  /** The head of the verdict log. */
  public record State(int format, long end, List<Run> runs, Map<String, byte[]> values) {}

  private record Publication(Address relay, long number) {}

  private record Reply(long afterEnd, Runnable send) {}

  private record Term(Log log, RepeatFilter filter, VerdictReaders readers, Context.Timer ticker) {}

  private final Context context;
  private final NodeServices services;
  private final TreeMap<Long, Run> runs = new TreeMap<>();
  private final StoredValues values = new StoredValues();
  private final LinkedHashMap<Publication, Sieve> queued = new LinkedHashMap<>();
  private final ArrayDeque<Reply> replies = new ArrayDeque<>();
  private ClusterMap map;
  private @Nullable Term term;
  private long appliedEnd;
  private long queuedBytes;
  private long runOpenedNs;

  public VerdictStore(Context context, NodeServices services, ClusterMap map) {
    this.context = context;
    this.services = services;
    this.map = map;
  }

  /** Such a batch is no part of a storm. It passes those that wait, and has room apart. */
  static boolean isSmall(byte[] batch) {
    return batch.length <= SMALL_BATCH_BYTES;
  }

  @Override
  public void restore(byte[] head) {
    State state = Codec.decode(head, State.class);
    if (state.format() != FORMAT) {
      throw new IllegalStateException("unknown format of the verdict log: " + state.format());
    }
    appliedEnd = state.end();
    state.runs().forEach(run -> runs.put(run.firstOffset(), run));
    values.all().putAll(state.values());
  }

  @Override
  public void apply(long offset, byte[] entry) {
    appliedEnd = offset + 1;
    if (StoredValues.isPut(entry)) {
      values.apply(entry);
    } else if (VerdictBatch.isBatch(entry) && term != null) {
      term.readers().committed(offset, entry);
    } else if (VerdictBatch.isBatch(entry)) {
      Run last = runs.isEmpty() ? Run.startingAt(0) : runs.lastEntry().getValue();
      runs.put(last.firstOffset(), last.plus(entry, services.clock().nowNs()));
    }
    sendDueReplies();
    storeQueued();
  }

  /** The last run may count verdicts that are not committed yet, which only widens its span. */
  @Override
  public byte[] head() {
    List<Run> begun = List.copyOf(runs.headMap(appliedEnd, true).values());
    return Codec.encode(new State(FORMAT, appliedEnd, begun, values.all()));
  }

  @Override
  public void lead(Log log) {
    if (runs.isEmpty()) {
      runs.put(0L, Run.startingAt(0));
    }
    long cacheBytes = Math.clamp(services.memoryBytes() / 64, 16 << 20, 256 << 20);
    VerdictReaders readers =
        new VerdictReaders(context, log, Math.min(services.memoryBytes() / 32, 64 << 20));
    RepeatFilter filter = new RepeatFilter(log, runs, cacheBytes, this::storeQueued);
    term = new Term(log, filter, readers, context.every(TICK_NS, this::tick));
    runOpenedNs = services.clock().nowNs();
    forgetTrimmedRuns();
  }

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case Publish publish -> queue(from, publish);
      case Read read -> term().readers().read(from, read, runs.firstKey());
      case FindEnd _ -> replyAfter(BARRIER, from, () -> new End(runs.firstKey(), appliedEnd));
      case FindSince find -> replyAfter(BARRIER, from, () -> span(find));
      case Get get -> replyAfter(BARRIER, from, () -> values.get(get.key()));
      case Put put ->
          values
              .refusal(put)
              .ifPresentOrElse(
                  reason -> context.send(from, new Refused(reason)),
                  () -> replyAfter(StoredValues.entryFor(put), from, () -> values.get(put.key())));
      case MapUpdate update -> {
        map = update.map();
        forgetTrimmedRuns();
      }
      default -> {}
    }
  }

  @Override
  public void resign() {
    if (term != null) {
      term.ticker().cancel();
      term.readers().close();
    }
  }

  private Span span(FindSince find) {
    long first =
        runs.values().stream()
            .filter(run -> run.maxTimeNs() >= find.timeNs())
            .mapToLong(Run::firstOffset)
            .findFirst()
            .orElse(appliedEnd);
    return new Span(find.number(), first, appliedEnd);
  }

  private Term term() {
    return Objects.requireNonNull(term);
  }

  private void queue(Address from, Publish publish) {
    Publication publication = new Publication(from, publish.number());
    boolean small = publish.isSmall();
    if (queuedBytes < (small ? 2 : 1) * MAX_QUEUED_BYTES && !queued.containsKey(publication)) {
      if (small) {
        queued.putFirst(publication, new Sieve(publish.batch()));
      } else {
        queued.putLast(publication, new Sieve(publish.batch()));
      }
      queuedBytes += publish.batch().length;
      storeQueued();
    }
  }

  /** A batch that waits for a run to be read back lets later ones pass. */
  private void storeQueued() {
    Iterator<Map.Entry<Publication, Sieve>> batches = queued.entrySet().iterator();
    while (batches.hasNext() && hasRoom()) {
      Map.Entry<Publication, Sieve> next = batches.next();
      Publication publication = next.getKey();
      Sieve sieve = next.getValue();
      if (term().filter().store(sieve, services.clock().nowNs())) {
        batches.remove();
        queuedBytes -= sieve.sizeBytes();
        // Even a batch of repeats waits, because its originals may not be committed yet.
        Runnable send =
            () -> context.send(publication.relay(), new Published(publication.number()));
        replies.add(new Reply(term().filter().end(), send));
      }
    }
    sendDueReplies();
  }

  private boolean hasRoom() {
    return term().log().uncommittedBytes() < MAX_UNCOMMITTED_BYTES && replies.size() < MAX_REPLIES;
  }

  private void replyAfter(byte[] entry, Address caller, Supplier<Message> reply) {
    if (replies.size() < MAX_REPLIES) {
      long end = term().log().append(entry) + 1;
      replies.add(new Reply(end, () -> context.send(caller, reply.get())));
    }
  }

  private void sendDueReplies() {
    while (!replies.isEmpty() && replies.peek().afterEnd() <= appliedEnd) {
      replies.remove().send().run();
    }
  }

  private void tick() {
    storeQueued();
    long nowNs = services.clock().nowNs();
    long retentionNs = map.settings().verdictRetentionNs();
    if (nowNs - runOpenedNs > Math.min(LONGEST_RUN_NS, retentionNs / 8)) {
      runOpenedNs = nowNs;
      term().filter().closeRun();
    }
    long keptFrom = runs.firstKey();
    for (Run run : runs.headMap(appliedEnd, true).values()) {
      keptFrom = run.firstOffset();
      if (run.verdicts() > 0 && nowNs - run.storedNs() <= retentionNs) {
        break;
      }
    }
    if (keptFrom > map.log(LogChain.VERDICTS).trimOffset()) {
      context.send(
          Address.agent(context.self().node()), new LogCommand.Trim(LogChain.VERDICTS, keptFrom));
    }
  }

  /** An earlier primary cut its runs elsewhere, so the trim point may fall inside one. */
  private void forgetTrimmedRuns() {
    long trimOffset = map.log(LogChain.VERDICTS).trimOffset();
    Map.Entry<Long, Run> cut = runs.floorEntry(trimOffset);
    if (cut != null && runs.firstKey() < trimOffset) {
      runs.headMap(trimOffset).clear();
      runs.put(trimOffset, cut.getValue().from(trimOffset));
    }
  }
}
