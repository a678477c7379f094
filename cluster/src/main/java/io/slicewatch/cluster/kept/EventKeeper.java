package io.slicewatch.cluster.kept;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.slicewatch.cluster.lane.LaneReplay;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Disk;
import io.slicewatch.cluster.runtime.DiskFile;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.services.NodeServices;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Serves a node's {@link KeptFile}s, and deletes the oldest to keep within their age and room. It
 * copies those that a {@link KeptCensus} finds to be alone, and hands on all when its node is
 * drained.
 */
public final class EventKeeper implements Actor {
  public static final int PAGE_BYTES = 1 << 20;

  private static final long SERVICE_ID = 118;
  private static final long SWEEP_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long ROUND_NS = TimeUnit.SECONDS.toNanos(30);

  private static final Comparator<KeptFile> BY_AGE =
      Comparator.comparingLong(KeptFile::startNs)
          .thenComparingLong(KeptFile::firstOffset)
          .thenComparingInt(KeptFile::tag);

  /** Asks for the {@link Holdings}. */
  public record Query() implements Message {}

  /**
   * A node's files, and their size at the last sweep.
   *
   * @param isFull whether files may have been deleted for room, before their age was up
   */
  public record Holdings(List<KeptFile> files, long bytes, boolean isFull) implements Message {}

  /** Asks for a {@link Page}. */
  public record Read(KeptFile file, long position) implements Message {}

  /** It is shorter than {@link #PAGE_BYTES} only at the file's end, or if that has been deleted. */
  public record Page(byte[] bytes) implements Message {}

  /** A page of another node's file, to keep. Answered with {@link Inherited}. */
  public record Inherit(KeptFile file, long position, byte[] bytes) implements Message {}

  /** How much of that file is synced here. The greatest long if it is too old to be kept. */
  public record Inherited(KeptFile file, long bytes) implements Message {}

  /** A file has the entries from its first up to, and not including, an offset. */
  public record Extent(KeptFile file, long endOffset, boolean isTail) {}

  /** To the node of a lane's primary: all that the sender has of that lane. */
  public record Extents(int lane, List<Extent> extents) implements Message {}

  /** To the node that has these files: each needs another copy. */
  public record Duplicate(List<KeptFile> files) implements Message {}

  private final Context context;
  private final NodeServices services;
  private final Keeping keeping;
  private final KeptHandover handover;
  private final KeptHandover repair;
  private final TailKeeper tails;
  private final KeptExtents extents;
  private final LostDiskWatch lostDisks = new LostDiskWatch();

  /** Of the lanes whose primary is here. */
  private final Map<Integer, KeptCensus> censusByLane = new TreeMap<>();

  /** The files that need another copy, oldest first, and in which turn each came. */
  private final SequencedMap<KeptFile, Integer> alone = new LinkedHashMap<>();

  private int turns;
  private final Map<KeptFile, Long> bytesByFile = new HashMap<>();

  /** The files that may have grown since they were measured. */
  private final Set<KeptFile> growing = new HashSet<>();

  /** By lane, the file that appeared last. */
  private final Map<Integer, KeptFile> lastOfLanes = new HashMap<>();

  private long bytes;
  private ClusterMap map;

  /** A file that starts at this time has had to go, for its age or for room. */
  private long deletedStartNs;

  public EventKeeper(Context context, NodeServices services, Keeping keeping, ClusterMap map) {
    this.context = context;
    this.services = services;
    this.keeping = keeping;
    this.handover = new KeptHandover(context);
    this.repair = new KeptHandover(context);
    this.tails = new TailKeeper(context, keeping);
    this.extents = new KeptExtents(context);
    this.map = map;
  }

  public static Address address(int node) {
    return new Address(node, Address.Kind.SERVICE, SERVICE_ID);
  }

  public static void deleteAll(Disk disk) {
    if (!disk.list(KeptFile.FOLDER).isEmpty()) {
      disk.delete(KeptFile.FOLDER);
    }
  }

  @Override
  public void start() {
    sweep();
    keepTails();
    lostDisks.started(map.member(context.self().node()), !bytesByFile.isEmpty());
    context.every(
        SWEEP_NS,
        () -> {
          keepTails();
          sweep();
          syncLeftFiles();
          handOn();
          if (lostDisks.tick()) {
            compareCopies();
          }
          noteRepair();
        });
    context.every(ROUND_NS, this::compareCopies);
  }

  private void noteRepair() {
    boolean mayBeAlone =
        lostDisks.hurries() && !bytesByFile.isEmpty() && map.level() >= Release.FOURTH_LEVEL;
    keeping.setLacksCopies(mayBeAlone || !alone.isEmpty());
  }

  private void compareCopies() {
    if (map.level() < Release.FOURTH_LEVEL) {
      return;
    }
    censusByLane.keySet().removeIf(lane -> primaryOf(lane) != context.self().node());
    // What is partly too old may rightly have been deleted elsewhere.
    long oldestNs = services.clock().confirmedNs() - keeping.retention().ageNs();
    censusByLane.values().stream()
        .flatMap(census -> census.endRound().stream())
        .filter(file -> file.startNs() >= oldestNs)
        .collect(groupingBy(KeptFile::node, TreeMap::new, toList()))
        .forEach((node, files) -> context.send(address(node), new Duplicate(files)));
    extents.measure(bytesByFile, this::report);
  }

  private void report(List<Extent> all) {
    all.stream()
        .sorted(Comparator.comparing(Extent::file, BY_AGE))
        .filter(extent -> primaryOf(extent.file.lane()) != LogChain.NOBODY)
        .collect(groupingBy(extent -> extent.file.lane(), TreeMap::new, toList()))
        .forEach((lane, some) -> context.send(address(primaryOf(lane)), new Extents(lane, some)));
  }

  private int primaryOf(int lane) {
    LogChain chain = map.findLog(lane);
    return chain == null ? LogChain.NOBODY : chain.primary().node();
  }

  @Override
  public void stop() {
    keeping.setKeepsTails(false);
  }

  private void keepTails() {
    EventRetention wanted = keeping.retention();
    if (map.level() < Release.THIRD_LEVEL || wanted.allowedBytes(roomBytes()) == 0) {
      map.lanes().forEach(keeping::releaseSegments);
    } else {
      // A tail from before events were kept would pass for the start of what is kept.
      tails.keepSealed(map, wanted.dueFromNs(bytesByFile.keySet(), services.clock().confirmedNs()));
    }
  }

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case Query _ -> {
        sweep();
        boolean isFull = bytes >= keeping.retention().allowedBytes(roomBytes()) / 4 * 3;
        context.send(from, new Holdings(List.copyOf(bytesByFile.keySet()), bytes, isFull));
      }
      case Read read when bytesByFile.containsKey(read.file) -> {
        DiskFile open = context.disk().open(read.file.path());
        open.read(read.position, PAGE_BYTES, page -> context.send(from, new Page(page)));
        open.close();
      }
      case Read _ -> context.send(from, new Page(new byte[0]));
      case Inherit page -> inherit(from, page);
      case Inherited answer when bytesByFile.containsKey(answer.file) -> {
        if (isLeaving() && handover.take(from.node(), answer, sizeOf(answer.file))) {
          delete(answer.file);
          handOn();
        } else if (alone.containsKey(answer.file)
            && repair.take(from.node(), answer, sizeOf(answer.file))) {
          alone.remove(answer.file);
          handOn();
        }
      }
      case Extents told ->
          censusByLane
              .computeIfAbsent(told.lane, _ -> new KeptCensus())
              .take(from.node(), told.extents);
      case Duplicate wanted -> {
        turns++;
        wanted.files.forEach(file -> alone.putIfAbsent(file, turns));
      }
      case MapUpdate update -> {
        lostDisks.mapChanged(map, update.map());
        map = update.map();
        noteRepair();
      }
      default -> {}
    }
  }

  /** Whether a drain hands kept events on, and so must wait until the node has none. */
  public static boolean handsOn(ClusterMap map) {
    return EventRetention.of(map.settings()).isOn();
  }

  private boolean isLeaving() {
    Member self = map.member(context.self().node());
    return self != null && self.draining() && handsOn(map) && !keeping.isWriting();
  }

  private void syncLeftFiles() {
    for (KeptFile file; (file = keeping.takeUnsynced()) != null; ) {
      if (bytesByFile.containsKey(file)) {
        DiskFile open = context.disk().open(file.path());
        open.sync(() -> keeping.countWriter(false));
        open.close();
      } else {
        keeping.countWriter(false);
      }
    }
  }

  private void handOn() {
    alone.keySet().removeIf(file -> isLeaving() || !bytesByFile.containsKey(file));
    if (isLeaving()) {
      bytesByFile.keySet().stream()
          .max(BY_AGE)
          .ifPresent(file -> handover.send(file, KeptHandover.heirsOf(file, map)));
    } else if (!alone.isEmpty()) {
      Map.Entry<KeptFile, Integer> next = alone.firstEntry();
      repair.send(next.getKey(), KeptHandover.partnerOf(next.getKey(), next.getValue(), map));
    }
  }

  private void inherit(Address from, Inherit page) {
    if (page.file.startNs() <= deletedStartNs) {
      context.send(from, new Inherited(page.file, Long.MAX_VALUE));
      return;
    }
    DiskFile open = context.disk().open(page.file.path());
    // What lies beyond the page may be torn by a loss of power, so it is not vouched for.
    long size = open.size() < page.position ? 0 : page.position + page.bytes.length;
    if (size > 0) {
      open.write(page.position, page.bytes, 0, page.bytes.length);
    }
    growing.add(page.file.copyOn(context.self().node()));
    open.sync(() -> context.send(from, new Inherited(page.file, size)));
    open.close();
  }

  private long sizeOf(KeptFile file) {
    DiskFile open = context.disk().open(file.path());
    long size = open.size();
    open.close();
    return size;
  }

  /** Returns how many bytes that frees. */
  private long delete(KeptFile file) {
    long freedBytes = Objects.requireNonNull(bytesByFile.remove(file));
    context.disk().delete(file.path());
    bytes -= freedBytes;
    return freedBytes;
  }

  private void sweep() {
    boolean wasWriting = keeping.isWriting();
    List<KeptFile> files = new ArrayList<>(KeptFile.on(context.disk(), context.self().node()));
    files.sort(BY_AGE);
    measure(files);
    EventRetention wanted = keeping.retention();
    long roomBytes = roomBytes();
    long oldestNs = services.clock().confirmedNs() - wanted.ageNs() - LaneReplay.REACH_NS;
    for (KeptFile file : files) {
      if (wanted.latestEndNs(file) >= oldestNs && bytes <= wanted.allowedBytes(roomBytes)) {
        break;
      }
      roomBytes += delete(file);
      deletedStartNs = Math.max(deletedStartNs, file.startNs());
    }
    keeping.setHasFiles(!bytesByFile.isEmpty() || wasWriting);
    services.diskBudget().lend(keeping, bytes);
  }

  private long roomBytes() {
    return services.diskBudget().room(context.disk().freeBytes()).freeBytes();
  }

  /** Of each lane's files, the one that appeared last and the youngest grow unannounced. */
  private void measure(List<KeptFile> files) {
    bytesByFile.keySet().retainAll(new HashSet<>(files));
    Map<Integer, KeptFile> youngest = new HashMap<>();
    for (KeptFile file : files) {
      youngest.put(file.lane(), file);
      boolean isNew = !bytesByFile.containsKey(file);
      if (isNew) {
        lastOfLanes.put(file.lane(), file);
      }
      if (isNew || growing.contains(file)) {
        DiskFile open = context.disk().open(file.path());
        bytesByFile.put(file, open.size());
        open.close();
      }
    }
    growing.clear();
    growing.addAll(lastOfLanes.values());
    growing.addAll(youngest.values());
    bytes = bytesByFile.values().stream().mapToLong(Long::longValue).sum();
  }
}
