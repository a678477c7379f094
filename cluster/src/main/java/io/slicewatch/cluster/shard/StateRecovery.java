package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.services.Bugs;
import io.slicewatch.cluster.shard.ShardMessage.FetchState;
import io.slicewatch.cluster.shard.ShardMessage.StatePage;
import io.slicewatch.cluster.shard.ShardMessage.StateRefused;
import io.slicewatch.cluster.shard.StateReader.Part;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.memory.DamagedTileException;
import io.slicewatch.engine.rows.Engine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets a copy its first state. Restart, move, split, merge and repair differ only in which of these
 * comes through:
 *
 * <ol>
 *   <li>its own newest checkpoint that is whole and that the lanes still reach back to, unless it
 *       is so old that a running twin's state is cheaper than the replay, or from before a lane
 *       lost entries;
 *   <li>snapshots of running copies that cover its range, a part from each;
 *   <li>nothing at all, while no lane has been trimmed;
 *   <li>an {@link EmptyStart}, if an operator has said that its disk was restored.
 * </ol>
 *
 * If none does, it keeps asking. It never starts from a state that could be missing events without
 * a gap that says so.
 */
final class StateRecovery {
  private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long UPGRADE_PATIENCE_NS = TimeUnit.MINUTES.toNanos(2);

  /** Reading the whole log is slow, so a copy that is not a founder first fails this often. */
  private static final int FAILURES_BEFORE_REPLAY = 8;

  /** A replay of less than this part of the node's memory is over in a moment. */
  private static final int SHORT_REPLAY_MEMORY_PARTS = 1024;

  private static final class Transfer {
    final long id;
    final ShardCopy donor;
    final PositionRange range;
    final StateReader reader;
    long snapshot;
    int page;
    int tries;
    long lastPageTookNs;

    Transfer(long id, ShardCopy donor, PositionRange range, StateReader reader) {
      this.id = id;
      this.donor = donor;
      this.range = range;
      this.reader = reader;
    }
  }

  private final ShardSite site;
  private final Consumer<List<Part>> done;
  private final List<Part> parts = new ArrayList<>();
  private final Map<Long, Integer> failuresByDonor = new HashMap<>();
  private final Set<Long> emptyDonors = new HashSet<>();
  private final long startedNs;
  private int failures;
  private boolean triedTwin;
  private boolean hasNoCheckpoint;
  private boolean closed;

  /** A twin that has only just caught up refuses now and then, so it is asked for some seconds. */
  private boolean awaitsTwin;

  private boolean isUrgent;

  /** Has the copy go on with the state that was to be replaced, and tells whether it still can. */
  private BooleanSupplier resumes = () -> false;

  /** The checkpoints to go back to if the twin does not come through. */
  private List<Long> fallback = List.of();

  /** Those of the checkpoint that it has put aside. The lanes may be trimmed up to them. */
  private Map<Integer, Long> ownOffsets = Map.of();

  private @Nullable StateReader loading;
  private @Nullable Transfer transfer;
  private @Nullable EmptyStart emptyStart;
  private Context.@Nullable Timer timer;
  private String phase = "starting";

  /** {@code done} gets engines for consecutive ranges that make up the copy's. */
  StateRecovery(ShardSite site, Consumer<List<Part>> done) {
    this.site = site;
    this.done = done;
    this.startedNs = site.context.monotonicNs();
  }

  void start() {
    load(CheckpointFile.list(site));
  }

  void startAfter(long delayNs, String why) {
    phase = why;
    after(delayNs, this::start);
  }

  /**
   * Starts with a twin's state. If that fails, it ends where {@code resumes} returns true, and
   * otherwise goes back to its own checkpoint.
   */
  void startFrom(
      ShardCopy twin, Map<Integer, Long> reported, boolean isUrgent, BooleanSupplier resumes) {
    this.resumes = resumes;
    this.isUrgent = isUrgent;
    ownOffsets = reported;
    awaitsTwin = true;
    triedTwin = true;
    fallback = CheckpointFile.list(site);
    fetch(twin, site.range);
  }

  /** Whether it has tried all that is on its own disk. */
  boolean hasNoCheckpoint() {
    return hasNoCheckpoint;
  }

  /** What it is doing, for an operator. */
  String phase() {
    return phase;
  }

  private void load(List<Long> numbers) {
    if (numbers.isEmpty()) {
      fetch();
      return;
    }
    phase = "loading its checkpoint";
    CheckpointFile file = new CheckpointFile(site, numbers.getLast());
    // A crash may have cut the newest short, which its rows would show only after seconds.
    file.checkEnd(hasEnd -> {
      if (closed) {
        file.close();
      } else if (hasEnd || numbers.size() == 1) {
        loading = new StateReader(site, site.range);
        loadRest(file, loading, numbers);
      } else {
        file.close();
        load(numbers.subList(0, numbers.size() - 1));
      }
    });
  }

  private void loadRest(CheckpointFile file, StateReader reader, List<Long> numbers) {
    file.read(chunk -> {
      if (closed || !reader.equals(loading)) {
        file.close();
        return;
      }
      try {
        if (chunk == null) {
          throw new IllegalArgumentException("it is damaged or unfinished");
        } else if (chunk.length > 0) {
          // The disk reads the next chunk meanwhile.
          loadRest(file, reader, numbers);
          reader.add(chunk);
          switchIfTwinIsBetter(file, reader, numbers);
          return;
        }
        parts.add(reader.finish());
      } catch (StateReader.TooNewException e) {
        phase = "waiting for the cluster's newest rules";
        reader.close();
        after(PAUSE_NS, () -> load(numbers));
      } catch (RuntimeException e) {
        Shard.LOG.warn("{} cannot use checkpoint {}: {}", site, numbers.getLast(), whyUnusable(e));
        reader.close();
        after(0, () -> load(numbers.subList(0, numbers.size() - 1)));
      }
      loading = null;
      file.close();
      if (!parts.isEmpty()) {
        finish();
      }
    });
  }

  /** A state that meets a bug as it is read is of no more use than a damaged one. */
  private String whyUnusable(RuntimeException thrown) {
    if (!(thrown instanceof IllegalArgumentException || thrown instanceof DamagedTileException)) {
      Bugs.survive(site.context, thrown);
    }
    return String.valueOf(thrown.getMessage());
  }

  private void switchIfTwinIsBetter(CheckpointFile file, StateReader reader, List<Long> numbers) {
    ShardCopy twin =
        site.twins().stream().filter(each -> each.live() && isUp(each)).findFirst().orElse(null);
    boolean isBetter = !triedTwin && (isTwinCheaper(file, reader) || reader.lacksLostEntries());
    triedTwin = true;
    if (twin == null || !(isBetter || awaitsUpgradeOf(twin, reader))) {
      return;
    }
    ownOffsets = reader.offsets();
    reader.close();
    file.close();
    loading = null;
    fallback = numbers;
    fetch(twin, site.range);
  }

  /**
   * Replaying an event costs about twice what copying a row does, and makes every lane work too. A
   * byte of a tile costs about what one of input does.
   */
  private boolean isTwinCheaper(CheckpointFile file, StateReader reader) {
    long shortBytes = site.services.memoryBytes() / SHORT_REPLAY_MEMORY_PARTS;
    return reader.bytesToReplay()
        >= (double) Math.max(shortBytes, file.totalBytes() / 2 + reader.tileBytes());
  }

  /**
   * Twins' checkpoints have different cuts, so only one of them should upgrade its own. The first
   * asks once, in case the second has not waited. If both do, {@link TwinDigests} reunites them.
   */
  private boolean awaitsUpgradeOf(ShardCopy twin, StateReader reader) {
    return reader.isOfOlderFormat()
        && (!failuresByDonor.containsKey(twin.id())
            || (twin.id() < site.copy.id()
                && site.context.monotonicNs() - startedNs < UPGRADE_PATIENCE_NS));
  }

  private void fetch() {
    hasNoCheckpoint = true;
    long position =
        parts.isEmpty() ? site.range.first() : parts.getLast().engine().range().last() + 1;
    ShardCopy donor = donorOf(position);
    PositionRange lost = lostFrom(position);
    boolean replay =
        site.copy.founding() || donor == null || lost != null || failures >= FAILURES_BEFORE_REPLAY;
    if (replay && site.canReadFrom(Map.of())) {
      Engine empty = site.newEngine(new PositionRange(position, site.range.last()));
      parts.add(new Part(empty, Map.of()));
      finish();
    } else if (lost != null) {
      phase = "waiting for every lane, to start again without its lost state";
      emptyStart = new EmptyStart(site, lost);
      askLanes(emptyStart);
    } else if (donor == null) {
      phase = "waiting for a running copy of its positions";
      after(RETRY_NS, this::fetch);
    } else {
      long last =
          site.range.contains(donor.lastPosition()) ? donor.lastPosition() : site.range.last();
      fetch(donor, new PositionRange(position, last));
    }
  }

  /** The positions from one on that this copy may start empty, if that one is among them. */
  private @Nullable PositionRange lostFrom(long position) {
    ShardCopy self = site.map().shard(site.copy.id());
    if (self == null || !self.restored()) {
      return null;
    }
    PositionRange lost = new PositionRange(position, site.range.last());
    for (ShardCopy other : site.map().shards()) {
      // Of several that may start empty, the first does, and the others take its state.
      boolean mayGive =
          !emptyDonors.contains(other.id()) || (other.restored() && other.id() < self.id());
      if (other.id() != self.id()
          && isUp(other)
          && mayGive
          && ShardSite.rangeOf(other).overlaps(lost)) {
        if (ShardSite.rangeOf(other).contains(position)) {
          return null;
        }
        lost = new PositionRange(position, other.firstPosition() - 1);
      }
    }
    return lost;
  }

  private void askLanes(EmptyStart start) {
    start.ask();
    after(RETRY_NS, () -> askLanes(start));
  }

  private void fetch(ShardCopy donor, PositionRange range) {
    phase =
        "%s from copy %d on node %d"
            .formatted(
                fallback.isEmpty() ? ShardStatus.FETCHING : "taking a newer state",
                donor.id(),
                donor.node());
    long id = site.context.random().nextLong();
    transfer = new Transfer(id, donor, range, new StateReader(site, range));
    ask(transfer);
  }

  /**
   * The copy most likely to give the most, soonest. One that is not live yet may have state too.
   */
  private @Nullable ShardCopy donorOf(long position) {
    return site.map().shards().stream()
        .filter(
            other -> other.id() != site.copy.id() && ShardSite.rangeOf(other).contains(position))
        .min(
            Comparator.comparing((ShardCopy other) -> !isUp(other))
                .thenComparingInt(other -> failuresByDonor.getOrDefault(other.id(), 0))
                .thenComparing(other -> !other.live())
                .thenComparing(other -> !ShardSite.rangeOf(other).contains(site.range.last()))
                .thenComparing(other -> other.node() != site.copy.node())
                .thenComparingLong(other -> (other.id() + site.copy.id()) % 2))
        .orElse(null);
  }

  private boolean isUp(ShardCopy other) {
    Member member = site.map().member(other.node());
    return member != null && member.up();
  }

  private void ask(Transfer current) {
    if (current.tries++ >= StateSender.patienceNs(current.page) / RETRY_NS
        || site.map().shard(current.donor.id()) == null
        || (!fallback.isEmpty() && !isUp(current.donor))) {
      fail(current, "it does not answer");
    } else {
      request(current);
    }
  }

  private void request(Transfer current) {
    site.context.send(
        Address.shard(current.donor.node(), current.donor.id()),
        new FetchState(
            current.id,
            current.range.first(),
            current.range.last(),
            current.page,
            !fallback.isEmpty() || hasAnotherChoice(current.donor)));
    after(RETRY_NS, () -> ask(current));
  }

  /**
   * A new copy gives way to live checking, but see {@link TurnSchedule#isQuickToCut}. A twin that
   * catches up does not while alerts are late anyway, or if the state is small.
   */
  private void requestNext(Transfer current, long nowNs) {
    long restNs = site.services.cpuPriority().restNs(current.lastPageTookNs, nowNs);
    boolean isQuickPiece =
        !ShardSite.rangeOf(current.donor).equals(current.range)
            && TurnSchedule.isQuickToCut(current.reader.tileBytes());
    if (restNs > 0 && !isQuickPiece && !isUrgent) {
      after(restNs, () -> request(current));
    } else {
      request(current);
    }
  }

  /** One of two twins may be far behind, so each is first asked for a state that is fresh. */
  private boolean hasAnotherChoice(ShardCopy donor) {
    return !failuresByDonor.containsKey(donor.id())
        && site.map().shards().stream()
            .filter(other -> other.id() != donor.id() && other.live() && isUp(other))
            .anyMatch(other -> ShardSite.rangeOf(other).equals(ShardSite.rangeOf(donor)));
  }

  void receive(Message message) {
    if (emptyStart != null && message instanceof LaneMessage.OpenGaps answer) {
      Part part = emptyStart.take(answer);
      if (part != null) {
        emptyStart = null;
        parts.add(part);
        goOn();
      }
    }
    Transfer current = transfer;
    if (current == null) {
      return;
    }
    if (message instanceof StateRefused refused && refused.transfer() == current.id) {
      if (refused.hasNone()) {
        emptyDonors.add(current.donor.id());
      } else {
        emptyDonors.remove(current.donor.id());
      }
      if (!awaitsTwin || refused.hasNone() || current.page > 0) {
        fail(current, "it has none to give");
      }
    } else if (message instanceof StatePage page
        && page.transfer() == current.id
        && page.page() == current.page) {
      take(current, page);
    }
  }

  private void take(Transfer current, StatePage page) {
    if (current.page > 0 && page.snapshot() != current.snapshot) {
      fail(current, "it has started another snapshot");
      return;
    }
    current.snapshot = page.snapshot();
    current.page++;
    current.tries = 0;
    long startNs = site.context.monotonicNs();
    if (!page.last()) {
      requestNext(current, startNs);
    }
    try {
      page.chunks().forEach(current.reader::add);
      current.lastPageTookNs = site.context.monotonicNs() - startNs;
      if (!fallback.isEmpty() && isBehindOwn(current.reader.offsets())) {
        throw new IllegalArgumentException("it is older than this copy's own checkpoint");
      }
      if (!page.last()) {
        return;
      }
      parts.add(current.reader.finish());
    } catch (RuntimeException e) {
      fail(current, whyUnusable(e));
      return;
    }
    transfer = null;
    if (!fallback.isEmpty()) {
      Shard.LOG.info("{} took its twin's state in place of its own checkpoint", site);
    }
    goOn();
  }

  private boolean isBehindOwn(Map<Integer, Long> offsets) {
    return offsets.entrySet().stream()
        .anyMatch(lane -> lane.getValue() < ownOffsets.getOrDefault(lane.getKey(), 0L));
  }

  private void goOn() {
    if (parts.getLast().engine().range().last() == site.range.last()) {
      finish();
    } else {
      after(0, this::fetch);
    }
  }

  private void fail(Transfer current, String why) {
    awaitsTwin = false;
    isUrgent = false;
    Shard.LOG.debug("{} got no state from copy {}: {}", site, current.donor.id(), why);
    current.reader.close();
    transfer = null;
    if (resumes.getAsBoolean()) {
      cancel();
      return;
    }
    failures++;
    long pauseNs = hasAnotherChoice(current.donor) ? 0 : PAUSE_NS;
    failuresByDonor.merge(current.donor.id(), 1, Integer::sum);
    List<Long> numbers = fallback;
    fallback = List.of();
    after(pauseNs, () -> load(numbers));
  }

  private void after(long delayNs, Runnable task) {
    cancel();
    timer = site.context.schedule(delayNs, task);
  }

  private void cancel() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void finish() {
    cancel();
    done.accept(parts);
  }

  /** Frees what has been gathered, when the copy stops. */
  void close() {
    closed = true;
    cancel();
    parts.forEach(part -> part.engine().close());
    if (loading != null) {
      loading.close();
    }
    if (transfer != null) {
      transfer.reader.close();
    }
  }
}
