package io.slicewatch.cluster.feed;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.entries.LaneEntries;
import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.cluster.feed.FeedMessage.Share;
import io.slicewatch.cluster.feed.Subscriber.Span;
import io.slicewatch.cluster.log.CommittedLog;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Loss;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.services.Bugs;
import io.slicewatch.cluster.services.HeapShare;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.engine.PositionRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a lane's log to the shards that subscribe to it.
 *
 * <p>Subscribers at one offset are served together: an entry is read and routed once for all of
 * them, twins share one batch, and each node gets one message. Routing an entry costs nearly as
 * much for one subscriber as for all, so a slow one stays in that group, and its batches queue
 * here. Only when the queues are full does it fall behind, and its input wait in the log.
 *
 * <p>An entry's batches can be many times its size, since an event may go to every shard, once for
 * each of its declarations. Such an entry is served in {@linkplain FeedMessage.Piece pieces}.
 *
 * <p>Those at the end of the log always come first, then those whose entries are still in memory,
 * then the {@linkplain Subscribers#mostUrgent most urgent} of the rest. A group that reaches the
 * next joins it, so the fifty shards of a restarted node cost one pass over the log, not fifty.
 * Catching up gets a third of the thread at most, or two thirds if alerts are waiting for it. While
 * the whole cluster is behind, all but the slowest range share a tenth, so that their groups join.
 */
public final class Feed {
  private static final Logger LOG = LoggerFactory.getLogger(Feed.class);

  /** A delivery is routed inside the processor's cache, unless that would make its batches tiny. */
  private static final int MIN_DELIVERY_BYTES = 512 << 10;

  private static final int MAX_DELIVERY_BYTES = 4 << 20;
  private static final int DELIVERY_BYTES_PER_SUBSCRIBER = 8 << 10;

  /** The batches of one delivery take about this much together, by the node's memory. */
  private static final long MIN_PIECE_BYTES = 2 << 20;

  private static final long MAX_PIECE_BYTES = 16 << 20;

  /** Below the second level entries go whole, if their batches fit this part of the memory. */
  private static final int WHOLE_ENTRY_PARTS = 16;

  /** The ranges that did not fit wait this long, while the others' batches are worked off. */
  private static final long TURN_NS = TimeUnit.SECONDS.toNanos(1);

  private static final int READ_BYTES = 2 << 20;
  private static final long MAX_RECENT_BYTES = 12 << 20;
  private static final long IDLE_NS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long EXPIRY_NS = TimeUnit.SECONDS.toNanos(6);
  private static final long TAKEN_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** When some range has taken nothing this recent, every further pass over the log delays it. */
  private static final long BEHIND_NS = TimeUnit.SECONDS.toNanos(3);

  private static final int SIDE_PASS_PAUSES = 9;
  private static final long BUG_PAUSE_NS = TimeUnit.SECONDS.toNanos(2);

  private final Context context;
  private final NodeServices services;
  private final int lane;
  private final CommittedLog log;
  private final LaneEntries entries;
  private final LongSupplier reliefNs;
  private final RecentEntries recent;
  private final Subscribers subscribers = new Subscribers();
  private final RouteSampler sampler;
  private final EntryRouter.Shared shared;
  private final Map<Integer, EntryRouter> routersByChange = new TreeMap<>();
  private final Context.Timer upkeep;
  private ClusterMap map;
  private Context.@Nullable Timer tick;
  private Context.@Nullable Timer catchUp;
  private boolean reading;
  private boolean hasHeldAnEntry;
  private long pausedUntilNs;

  /** When the log may next be read for copies that do not hold up intake, if some do. */
  private long sidePassNs;

  /** The end of the log at the last tick. */
  private long liveOffset;

  /** The mismatches before this have been counted. */
  private LanePlace counted;

  private long takenNs;
  private long takenAtNs;

  public Feed(
      Context context,
      NodeServices services,
      ClusterMap map,
      int lane,
      CommittedLog log,
      LaneEntries entries,
      LongSupplier reliefNs) {
    this.reliefNs = reliefNs;
    this.context = context;
    this.services = services;
    this.map = map;
    this.lane = lane;
    this.log = log;
    this.entries = entries;
    this.sampler = new RouteSampler(context, lane);
    this.shared = new EntryRouter.Shared(sampler);
    this.liveOffset = log.committedEnd();
    this.counted = LanePlace.before(liveOffset);
    this.recent =
        new RecentEntries(
            liveOffset, Math.min(MAX_RECENT_BYTES, shareOf(HeapShare.RECENT_ENTRIES)));
    this.takenAtNs = context.monotonicNs();
    this.sidePassNs = takenAtNs;
    this.pausedUntilNs = takenAtNs;
    this.upkeep = context.every(IDLE_NS, this::keepUp);
  }

  /** Takes the next entry of the log. */
  public void committed(long offset, byte[] entry) {
    if (recent.wouldDrop(liveOffset, entry)) {
      serveLive();
    }
    recent.add(offset, entry);
    if (tick == null) {
      long tickNs = tickNs();
      tick = context.schedule(tickNs - services.clock().nowNs() % tickNs, this::tick);
    }
  }

  private long tickNs() {
    int rules = services.programs().of(map, map.inForce().number()).latest().rules().size();
    return FeedTick.of(map, rules);
  }

  public void receive(Address from, Message message) {
    switch (message) {
      case FeedMessage.Subscribing progress when !progress.wantsEntries() ->
          subscribers.updateFedElsewhere(from, progress, context.monotonicNs());
      case FeedMessage.Subscribing subscribe -> {
        subscribers.update(from, subscribe, context.monotonicNs());
        List<Subscriber> heard = subscribers.of(subscribe.subscriptions());
        send(heard);
        if (heard.stream().anyMatch(each -> each.nextOffset() < liveOffset)) {
          catchUpAfter(0);
        }
      }
      case MapUpdate update -> {
        map = update.map();
        catchUpAfter(0);
      }
      case FeedMessage.Query _ -> context.send(from, status());
      default -> {}
    }
  }

  /** Stops the timers. */
  public void close() {
    upkeep.cancel();
    if (tick != null) {
      tick.cancel();
    }
    if (catchUp != null) {
      catchUp.cancel();
    }
  }

  /**
   * The lane's frontier as far as, for every position, some copy has kept up with it. It never goes
   * back, and is 0 until every position has a subscriber.
   */
  public long takenFrontierNs() {
    long nowNs = context.monotonicNs();
    if (nowNs - takenAtNs >= TAKEN_PERIOD_NS) {
      takenAtNs = nowNs;
      takenNs = Math.max(takenNs, Math.min(subscribers.takenNs(), services.clock().nowNs()));
    }
    return takenNs;
  }

  private void tick() {
    tick = null;
    serveLive();
    if (map.log(lane).primary().equals(context.self())) {
      sampler.report(map.lanes().size());
    }
  }

  private void serveLive() {
    long fromOffset = Math.max(liveOffset, recent.firstOffset());
    for (NavigableMap<Long, List<Subscriber>> live = waiting().tailMap(fromOffset, true);
        !live.isEmpty();
        live = waiting().tailMap(fromOffset, true)) {
      serve(live, recent.from(live.firstKey()));
      if (!subscribers.anyBetween(fromOffset, recent.endOffset())) {
        break;
      }
    }
    liveOffset = recent.endOffset();
    if (subscribers.anyBetween(0, liveOffset)) {
      catchUpAfter(0);
    }
  }

  private NavigableMap<Long, List<Subscriber>> waiting() {
    if (pausedUntilNs - context.monotonicNs() > 0) {
      return new TreeMap<>();
    }
    return subscribers.waiting(
        map.inForce().number(),
        map.log(lane).trimOffset(),
        recent.endOffset(),
        shareOf(HeapShare.FEED_QUEUES),
        context.monotonicNs());
  }

  private long shareOf(HeapShare share) {
    int self = context.self().node();
    int lanesHere = 0;
    for (LogChain each : map.lanes()) {
      int place = each.open().holders().indexOf(self);
      lanesHere += place == 0 || (place > 0 && FeedZones.backupFeeds(map, each)) ? 1 : 0;
    }
    return share.bytes(services.memoryBytes(), lanesHere);
  }

  private void catchUpAfter(long delayNs) {
    if (catchUp == null) {
      catchUp = context.schedule(delayNs, this::catchUp);
    }
  }

  private void catchUp() {
    catchUp = null;
    waiting().forEach(this::passLoss);
    NavigableMap<Long, List<Subscriber>> waiting = waiting();
    Long nearOffset = waiting.ceilingKey(recent.firstOffset());
    if (nearOffset != null && nearOffset < liveOffset) {
      long startNs = context.monotonicNs();
      boolean awaited = subscribers.leadsAt(nearOffset);
      serve(waiting.tailMap(nearOffset, true), recent.from(nearOffset));
      pause(startNs, awaited);
    } else if (!reading && !waiting.isEmpty() && waiting.firstKey() < recent.firstOffset()) {
      readFor(waiting.headMap(recent.firstOffset(), false));
    }
  }

  private void readFor(NavigableMap<Long, List<Subscriber>> groups) {
    if (takenFrontierNs() <= 0 || services.clock().nowNs() - takenFrontierNs() < BEHIND_NS) {
      read(subscribers.mostUrgent(groups, liveOffset), false);
      return;
    }
    Long slowest = subscribers.ofSlowestRange(groups);
    if (slowest != null) {
      read(slowest, false);
    } else if (context.monotonicNs() - sidePassNs >= 0) {
      read(groups.firstKey(), true);
    }
  }

  private void read(long offset, boolean isSidePass) {
    reading = true;
    log.read(offset, READ_BYTES, read -> serveRead(offset, read, isSidePass));
  }

  private void passLoss(long offset, List<Subscriber> group) {
    Loss loss = log.lossAt(offset);
    if (loss != null) {
      group.forEach(each ->
          each.queue(new Span(each.next, LanePlace.before(loss.endOffset()), 0, null), null));
      send(group);
    }
  }

  private void serveRead(long offset, List<byte[]> read, boolean isSidePass) {
    reading = false;
    long startNs = context.monotonicNs();
    boolean awaited = subscribers.leadsAt(offset);
    if (read.isEmpty()) {
      for (Subscriber subscriber : waiting().getOrDefault(offset, List.of())) {
        subscriber.retryNs = startNs + IDLE_NS;
      }
    }
    long endOffset = Math.min(offset + read.size(), recent.endOffset());
    for (NavigableMap<Long, List<Subscriber>> inside =
            waiting().subMap(offset, true, endOffset, false);
        !inside.isEmpty();
        inside = waiting().subMap(offset, true, endOffset, false)) {
      serve(inside, read.subList((int) (inside.firstKey() - offset), (int) (endOffset - offset)));
    }
    if (isSidePass) {
      sidePassNs = context.monotonicNs() + SIDE_PASS_PAUSES * (context.monotonicNs() - startNs);
    }
    pause(startNs, awaited);
  }

  private void pause(long startNs, boolean awaited) {
    long workedNs = context.monotonicNs() - startNs;
    if (catchUp != null) {
      catchUp.cancel();
    }
    catchUp = context.schedule(awaited ? workedNs / 2 : workedNs * 2, this::catchUp);
  }

  /** After an exception the group starts again, since its sessions may have missed a batch. */
  private void serve(NavigableMap<Long, List<Subscriber>> groups, List<byte[]> available) {
    if (!Bugs.finishes(context, () -> serveFirst(groups, available))) {
      routersByChange.clear();
      subscribers.all().removeAll(groups.firstEntry().getValue());
      pausedUntilNs = context.monotonicNs() + BUG_PAUSE_NS;
    }
  }

  /** Sends the first group one delivery of its next entries, stopping where the second group is. */
  private void serveFirst(NavigableMap<Long, List<Subscriber>> groups, List<byte[]> available) {
    long fromOffset = groups.firstKey();
    Long nextGroup = groups.higherKey(fromOffset);
    long limit =
        Math.min(available.size(), nextGroup == null ? Long.MAX_VALUE : nextGroup - fromOffset);
    List<Subscriber> group = groups.firstEntry().getValue();
    LanePlace from = Collections.min(group.stream().map(each -> each.next).toList());
    Map<Integer, Map<PositionRange, List<Subscriber>>> byChange = new TreeMap<>();
    for (Subscriber subscriber : group) {
      if (subscriber.next.equals(from)) {
        byChange
            .computeIfAbsent(subscriber.change, _ -> new LinkedHashMap<>())
            .computeIfAbsent(subscriber.range, _ -> new ArrayList<>(2))
            .add(subscriber);
      }
    }
    byChange.forEach(
        (change, byRange) -> queue(change, byRange, from, available.subList(0, (int) limit)));
    send(group);
  }

  /** Below the second level, an entry that is too large for all ranges goes to a few at a time. */
  private void queue(
      int change,
      Map<PositionRange, List<Subscriber>> byRange,
      LanePlace from,
      List<byte[]> available) {
    List<PositionRange> ranges = List.copyOf(byRange.keySet());
    EntryRouter router = router(change, byRange);
    Span span = route(router, from, available);
    int served = ranges.size();
    for (int fewer = served; span.to().isInsideEntry() && !maySendPieces(from); fewer /= 2) {
      routersByChange.remove(change);
      if (fewer == 0) {
        awaitSecondLevel(byRange.values().stream().flatMap(List::stream).toList());
        return;
      }
      served = fewer;
      router = new EntryRouter(services.programs().of(map, change), shared);
      router.setRanges(ranges.subList(0, served));
      span = route(router, from, available);
    }
    for (int i = 0; i < ranges.size(); i++) {
      List<Subscriber> twins = requireNonNull(byRange.get(ranges.get(i)));
      if (i >= served) {
        twins.forEach(twin -> twin.retryNs = context.monotonicNs() + TURN_NS);
        continue;
      }
      byte[] batch = router.take(ranges.get(i), twins.stream().map(twin -> twin.told).toList());
      for (Subscriber twin : twins) {
        twin.queue(span, batch);
      }
    }
    router.clear();
  }

  /** A copy that has had a piece shows that the level has been raised, whatever this map says. */
  private boolean maySendPieces(LanePlace from) {
    return map.level() >= Release.SECOND_LEVEL || from.isInsideEntry();
  }

  /** Whether an entry is held back until the upgrade is finalized. */
  public boolean awaitsFinalize() {
    return hasHeldAnEntry && map.level() < Release.SECOND_LEVEL;
  }

  /** Holds back an entry that would stop this node if it were sent whole to one range. */
  private void awaitSecondLevel(List<Subscriber> group) {
    group.forEach(each -> each.retryNs = context.monotonicNs() + EXPIRY_NS);
    hasHeldAnEntry = true;
    LOG.warn(
        "Lane {} has an entry that is too large to send whole. Checking waits until you run 'slicewatch upgrade finalize'.",
        lane);
  }

  /** Routes one delivery. It ends inside an entry if the batches would take too much memory. */
  private Span route(EntryRouter router, LanePlace from, List<byte[]> available) {
    long mostEntryBytes =
        Math.clamp(
            (long) DELIVERY_BYTES_PER_SUBSCRIBER * subscribers.all().size(),
            MIN_DELIVERY_BYTES,
            MAX_DELIVERY_BYTES);
    long pieceBytes =
        Math.clamp(shareOf(HeapShare.FEED_QUEUES) / 2, MIN_PIECE_BYTES, MAX_PIECE_BYTES);
    long mostBatchBytes =
        Math.max(pieceBytes, maySendPieces(from) ? 0 : services.memoryBytes() / WHOLE_ENTRY_PARTS);
    LanePlace to = from;
    long entryBytes = 0;
    for (byte[] entry : available) {
      router.setCounting(
          to.offset() == counted.offset()
              ? counted.record()
              : to.offset() > counted.offset() ? 0 : Integer.MAX_VALUE);
      router.startPiece(to.record(), mostBatchBytes);
      entries.read(entry, router);
      to =
          router.endOfPiece() > 0
              ? new LanePlace(to.offset(), router.endOfPiece())
              : LanePlace.before(to.offset() + 1);
      entryBytes += to.isInsideEntry() ? 0 : entry.length;
      if (to.isInsideEntry()
          || entryBytes >= mostEntryBytes
          || router.batchBytes() >= pieceBytes / 2) {
        break;
      }
    }
    counted = to.compareTo(counted) > 0 ? to : counted;
    return new Span(from, to, entryBytes, router.lastFrontier());
  }

  private EntryRouter router(int change, Map<PositionRange, List<Subscriber>> wanted) {
    EntryRouter router =
        routersByChange.computeIfAbsent(
            change, _ -> new EntryRouter(services.programs().of(map, change), shared));
    if (!wanted.keySet().stream().allMatch(router::serves)) {
      router.setRanges(subscribers.ranges(change));
    }
    return router;
  }

  private void send(Collection<Subscriber> some) {
    Subscribers.send(some, recent.endOffset(), context.monotonicNs())
        .forEach((node, spans) -> spans.forEach((span, shares) -> send(node, span, shares)));
  }

  private void send(Address node, Span span, List<Share> shares) {
    Delivery delivery =
        new Delivery(
            lane,
            span.from().offset(),
            span.to().offset(),
            recent.endOffset(),
            span.entryBytes(),
            span.frontier(),
            reliefNs.getAsLong(),
            log.lossAt(span.from().offset()),
            shares);
    boolean isPiece = span.from().isInsideEntry() || span.to().isInsideEntry();
    context.send(
        node,
        isPiece
            ? new FeedMessage.Piece(delivery, span.from().record(), span.to().record())
            : delivery);
  }

  /** Forgets subscribers that have gone, and shows idle ones where the feed thinks they are. */
  private void keepUp() {
    long nowNs = context.monotonicNs();
    subscribers.dropSilentSince(nowNs - EXPIRY_NS);
    routersByChange
        .entrySet()
        .removeIf(each -> subscribers.ranges(each.getKey()).size() < each.getValue().rangeCount());
    if (subscribers.areFedElsewhere() && reliefNs.getAsLong() > 0) {
      Address backup = Address.log(map.log(lane).open().holders().getLast(), lane);
      context.send(backup, new FeedMessage.Relief(reliefNs.getAsLong()));
    }
    long idleNs = IDLE_NS + tickNs();
    for (Subscriber each : subscribers.all()) {
      if (nowNs - each.sentNs >= idleNs) {
        each.sentNs = nowNs;
        List<Share> share = List.of(new Share(each.copy, each.session, null));
        send(each.address, new Span(each.unsent(), each.unsent(), 0, null), share);
      }
    }
    if (subscribers.anyBetween(0, liveOffset)) {
      catchUpAfter(0);
    }
  }

  private FeedMessage.Status status() {
    return new FeedMessage.Status(
        lane,
        subscribers.all().size(),
        (int) subscribers.all().stream().filter(each -> each.unsentOffset() < liveOffset).count(),
        shared.undeclaredEvents().counts(),
        shared.undeclaredFields().counts(),
        shared.malformedEvents().counts());
  }
}
