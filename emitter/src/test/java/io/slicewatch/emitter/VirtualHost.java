package io.slicewatch.emitter;

import io.slicewatch.emitter.sender.Platform;
import io.slicewatch.emitter.sender.Sender;
import io.slicewatch.emitter.spool.Spool;
import io.slicewatch.emitter.spool.SpoolMemory;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Reply;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;

/** A host and a {@link FakeLane} on three nodes, in virtual time and on the test's thread. */
final class VirtualHost implements Platform {
  static final long MS = 1_000_000;
  static final long EPOCH_NS = 1_800_000_000_000_000_000L;
  static final List<String> NODES = List.of("a:1", "b:1", "c:1");

  private record Due(long atNs, long order, Runnable task) {}

  final FakeLane lane = new FakeLane(this::trueTimeNs, NODES);
  final List<String> warnings = new ArrayList<>();
  final List<Memory> spools = new ArrayList<>();

  /** Nodes that are paused or cut off: what is sent to or by them vanishes. */
  final Set<String> silent = new HashSet<>();

  long hopNs = 200_000;

  /** How long replies wait for a busy sender. */
  long unreadNs;

  long lastKnownTimeNs = Long.MAX_VALUE;
  int laneConnections;
  int directoryConnections;

  /** Whether even a silent node's host accepts connections, as a busy one's does. */
  boolean hostsAccept;

  /** Whether connections to the lane wait behind this process's other handshakes. */
  boolean handshakesQueue;

  long spareBytes = Long.MAX_VALUE;

  /** What is truly left, which other processes may have made less than {@link #spareBytes}. */
  long reservableBytes = Long.MAX_VALUE;

  /** How much faster than the cluster's the host's clock runs. */
  long driftPerMillion;

  /** How far a time daemon has moved the monotonic clock. */
  long slewedNs;

  /** Whether slews are as on Linux: they move the wall clock too, and another clock shows them. */
  boolean hasUnslewedClock;

  /** What the application does while the sender is busy with a warning. */
  Runnable whileWarning = () -> {};

  private final long wallErrorNs;
  private final Random random;
  private final PriorityQueue<Due> agenda =
      new PriorityQueue<>(Comparator.comparingLong(Due::atNs).thenComparingLong(Due::order));
  private final List<Link> links = new ArrayList<>();
  private Sender sender;
  private volatile long elapsedNs;
  private long suspendedNs;
  private long scheduled;

  VirtualHost(long seed) {
    this(seed, 0);
  }

  VirtualHost(long seed, long wallErrorNs) {
    RecentTags.OF_PROCESS.clear();
    this.wallErrorNs = wallErrorNs;
    random = new Random(seed);
    sender = new Sender(this, NODES);
  }

  Emitter start(EmitterBuilder builder) {
    return builder.start(sender);
  }

  Emitter connect(EmitterBuilder builder) {
    Emitter emitter = start(builder);
    run(300);
    return emitter;
  }

  long trueTimeNs() {
    return EPOCH_NS + elapsedNs;
  }

  void run(long ms) {
    long endNs = elapsedNs + ms * MS;
    while (!agenda.isEmpty() && agenda.element().atNs() <= endNs) {
      Due next = agenda.remove();
      elapsedNs = next.atNs();
      next.task().run();
    }
    elapsedNs = endNs;
  }

  /** Lets time pass with nothing running, not even the monotonic clock. */
  void suspend(long ms) {
    List<Due> waiting = List.copyOf(agenda);
    agenda.clear();
    suspendedNs += ms * MS;
    run(ms);
    waiting.forEach(due -> agenda.add(new Due(due.atNs() + ms * MS, due.order(), due.task())));
  }

  void resetConnections() {
    for (Link link : List.copyOf(links)) {
      link.close();
      link.listener.closed("reset");
    }
  }

  void kill() {
    agenda.clear();
    links.clear();
  }

  /** Kills the process, and starts another that adopts its spools. */
  void killAndAdopt() {
    kill();
    startProcess();
    adoptAll();
  }

  Sender startProcess() {
    sender = new Sender(this, NODES);
    return sender;
  }

  void adoptAll() {
    spools.forEach(memory -> sender.adopt(Spool.open(memory)));
  }

  @Override
  public long monotonicNs() {
    long nowNs = elapsedNs - suspendedNs;
    return nowNs + nowNs * driftPerMillion / 1_000_000 - 5_000 * MS + slewedNs;
  }

  @Override
  public long unslewedNs() {
    return monotonicNs() - (hasUnslewedClock ? slewedNs : 0);
  }

  @Override
  public long wallNs() {
    return trueTimeNs() + wallErrorNs + (hasUnslewedClock ? slewedNs : 0);
  }

  @Override
  public long randomLong() {
    return random.nextLong();
  }

  @Override
  public String hostName() {
    return "host";
  }

  @Override
  public long pid() {
    return 1;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  /** Does nothing, so that other threads may emit. The sender's ticks do the same work. */
  @Override
  public Runnable signal(Runnable task) {
    return () -> {};
  }

  @Override
  public void schedule(long delayNs, Runnable task) {
    agenda.add(new Due(elapsedNs + delayNs + 1000, scheduled++, task));
  }

  @Override
  public Connection connect(String address, int laneId, Listener listener) {
    Link link = new Link(address, lane.new Peer(address, laneId), listener);
    link.isQueued = handshakesQueue && laneId == 0;
    links.add(link);
    laneConnections += laneId == 0 ? 1 : 0;
    directoryConnections += laneId == Protocol.DIRECTORY ? 1 : 0;
    return link;
  }

  @Override
  public SpoolMemory allocate(int bytes, long likelyPeakBytes) {
    Memory memory = new Memory(ByteBuffer.allocateDirect(bytes));
    spools.add(memory);
    return memory;
  }

  @Override
  public long lastKnownTimeNs() {
    return lastKnownTimeNs;
  }

  @Override
  public void warn(String message) {
    whileWarning.run();
    warnings.add(message);
  }

  final class Memory implements SpoolMemory {
    private final ByteBuffer buffer;

    Memory(ByteBuffer buffer) {
      this.buffer = buffer;
    }

    @Override
    public ByteBuffer buffer() {
      return buffer;
    }

    @Override
    public long spareBytes() {
      return spareBytes;
    }

    @Override
    public boolean reserve(int offset, int bytes) {
      reservableBytes -= bytes;
      return reservableBytes >= 0;
    }

    @Override
    public void delete() {
      spools.remove(this);
    }
  }

  /** Once it has lost something it carries nothing more, since TCP leaves no holes. */
  private final class Link implements Connection {
    private final String node;
    private final FakeLane.Peer far;
    private final Listener listener;
    private boolean broken;
    private boolean isQueued;

    Link(String node, FakeLane.Peer far, Listener listener) {
      this.node = node;
      this.far = far;
      this.listener = listener;
    }

    @Override
    public void send(byte[] payload, int offset, int length) {
      byte[] bytes = Arrays.copyOfRange(payload, offset, offset + length);
      carry(hopNs, () -> far.answer(bytes).forEach(this::reply));
    }

    private void reply(Reply reply) {
      byte[] bytes = reply.encode();
      carry(hopNs + unreadNs, () -> listener.frame(bytes, 0, bytes.length));
    }

    private void carry(long delayNs, Runnable arrival) {
      schedule(
          delayNs,
          () -> {
            broken |= isQueued || silent.contains(node);
            if (!broken) {
              arrival.run();
            }
          });
    }

    @Override
    public boolean isComputing() {
      return isQueued;
    }

    @Override
    public boolean isEstablished() {
      return hostsAccept;
    }

    @Override
    public void close() {
      broken = true;
      links.remove(this);
    }
  }
}
