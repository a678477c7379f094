package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.lane.LaneReplay;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Serves a node's {@link KeptFile}s, and deletes the oldest to keep within their age and room. */
public final class EventKeeper implements Actor {
  public static final int PAGE_BYTES = 1 << 20;

  private static final long SERVICE_ID = 118;
  private static final long SWEEP_NS = TimeUnit.SECONDS.toNanos(1);

  /** Asks for the {@link Holdings}. */
  public record Query() implements Message {}

  /** A node's files, and their size at the last sweep. */
  public record Holdings(List<KeptFile> files, long bytes) implements Message {}

  /** Asks for a {@link Page}. */
  public record Read(KeptFile file, long position) implements Message {}

  /** It is shorter than {@link #PAGE_BYTES} only at the file's end, or if that has been deleted. */
  public record Page(byte[] bytes) implements Message {}

  private final Context context;
  private final NodeServices services;
  private final Supplier<EventRetention> retention;
  private final Map<KeptFile, Long> bytesByFile = new HashMap<>();

  /** The files that may have grown since they were measured. */
  private Set<KeptFile> newestOfLanes = Set.of();

  private long bytes;

  public EventKeeper(Context context, NodeServices services, Supplier<EventRetention> retention) {
    this.context = context;
    this.services = services;
    this.retention = retention;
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
    context.every(SWEEP_NS, this::sweep);
  }

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case Query _ -> {
        sweep();
        context.send(from, new Holdings(List.copyOf(bytesByFile.keySet()), bytes));
      }
      case Read read when bytesByFile.containsKey(read.file) -> {
        DiskFile open = context.disk().open(read.file.path());
        open.read(read.position, PAGE_BYTES, page -> context.send(from, new Page(page)));
        open.close();
      }
      case Read _ -> context.send(from, new Page(new byte[0]));
      default -> {}
    }
  }

  private void sweep() {
    List<KeptFile> files = new ArrayList<>(KeptFile.on(context.disk(), context.self().node()));
    files.sort(
        Comparator.comparingLong(KeptFile::startNs).thenComparingLong(KeptFile::firstOffset));
    measure(files);
    EventRetention wanted = retention.get();
    long roomBytes = services.diskBudget().roomForLogs(context.disk().freeBytes());
    long oldestNs =
        services.clock().confirmedNs() - wanted.ageNs() - wanted.fileNs() - LaneReplay.REACH_NS;
    for (KeptFile file : files) {
      if (file.startNs() >= oldestNs && bytes <= wanted.allowedBytes(roomBytes)) {
        break;
      }
      long freedBytes = Objects.requireNonNull(bytesByFile.remove(file));
      context.disk().delete(file.path());
      bytes -= freedBytes;
      roomBytes += freedBytes;
    }
  }

  /** Of each lane's files, only the one that appeared last can grow. */
  private void measure(List<KeptFile> files) {
    bytesByFile.keySet().retainAll(new HashSet<>(files));
    Map<Integer, KeptFile> newest = new HashMap<>();
    newestOfLanes.forEach(file -> newest.put(file.lane(), file));
    for (KeptFile file : files) {
      boolean isNew = !bytesByFile.containsKey(file);
      if (isNew) {
        newest.put(file.lane(), file);
      }
      if (isNew || newestOfLanes.contains(file)) {
        DiskFile open = context.disk().open(file.path());
        bytesByFile.put(file, open.size());
        open.close();
      }
    }
    newestOfLanes = Set.copyOf(newest.values());
    bytes = bytesByFile.values().stream().mapToLong(Long::longValue).sum();
  }
}
