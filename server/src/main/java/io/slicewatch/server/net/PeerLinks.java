package io.slicewatch.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.server.process.Fatal;
import io.slicewatch.server.process.HeapGauge;
import io.slicewatch.server.security.Guard;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's links to and from the other members.
 *
 * <p>Control traffic has a loop of its own, and the rest shares a few. A message is dropped when
 * its link's queue is full, or when all queues together hold a quarter of the heap, or for control
 * traffic a little more. Half-read messages may take an eighth, and then the link that has been
 * slowest is closed.
 */
public final class PeerLinks implements AutoCloseable {
  /** Takes the messages that arrive, on a link's thread. */
  public interface Receiver {
    void receive(Envelope envelope, int sizeBytes);
  }

  /** Totals since the node started. */
  public record Counts(
      long sentBytes, long receivedBytes, long droppedMessages, long queuedBytes) {}

  /** What becomes of a hello's claim to its ID. */
  enum Claim {
    UNOPPOSED,
    /** It is refused, and its process must stop. */
    SECOND,
    /** The same, and a new start will not help. */
    REPLACED,
    /** It is refused, and may try again. */
    FOREIGN
  }

  private record LinkId(int node, TrafficKind traffic) {}

  /** A link that another process has opened to this one. */
  private static final class Incoming {
    final Channel channel;
    final PeerHello hello;
    volatile long heardNs = System.nanoTime();

    Incoming(Channel channel, PeerHello hello) {
      this.channel = channel;
      this.hello = hello;
    }

    boolean isLive() {
      return channel.isActive() && System.nanoTime() - heardNs < LIVE_FOR_NS;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(PeerLinks.class);
  private static final long MAX_QUEUED_BYTES = Runtime.getRuntime().maxMemory() / 4;
  static final long MAX_QUEUED_CONTROL_BYTES = MAX_QUEUED_BYTES * 5 / 4;
  private static final HeldBytes HALF_READ = new HeldBytes(Runtime.getRuntime().maxMemory() / 8);

  // A link keeps its read buffer between messages, as long as all of them together stay small.
  private static final long MAX_KEPT_BYTES = 4 << 20;
  static final long ALL_KEPT_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private static final long LIVE_FOR_NS = 4_000_000_000L;
  private static final long WARNING_PAUSE_NS = 10_000_000_000L;

  final AtomicLong queuedBytes = new AtomicLong();
  final LongAdder sentBytes = new LongAdder();
  private final LongAdder receivedBytes = new LongAdder();
  private final LongAdder droppedMessages = new LongAdder();
  private final long clusterId;
  private final Member self;
  private final @Nullable Guard guard;
  private final Receiver receiver;
  private final Consumer<Fatal.Explained> onDisplaced;
  private final IoLoop controlLoop;
  private final List<IoLoop> dataLoops = new ArrayList<>();
  private final Map<Integer, String> endpoints = new ConcurrentHashMap<>();
  private final Map<Integer, String> told = new ConcurrentHashMap<>();
  private final Map<Integer, Member> listed = new ConcurrentHashMap<>();
  private final Map<Integer, Long> presumedFolders = new ConcurrentHashMap<>();
  private final Map<Integer, String> pinned = new ConcurrentHashMap<>();
  private final Map<LinkId, PeerLink> outgoing = new ConcurrentHashMap<>();
  private final Map<LinkId, Incoming> incoming = new ConcurrentHashMap<>();

  private volatile long branch;
  private volatile long otherReleaseNs = System.nanoTime() - LIVE_FOR_NS;
  private volatile long warnedNs = System.nanoTime() - WARNING_PAUSE_NS;

  /** {@code onDisplaced} hears that another process is this node, and must not let it go on. */
  public PeerLinks(
      long clusterId,
      Member self,
      @Nullable Guard guard,
      IoLoop controlLoop,
      Receiver receiver,
      Consumer<Fatal.Explained> onDisplaced) {
    this.onDisplaced = onDisplaced;
    this.clusterId = clusterId;
    this.self = self;
    this.guard = guard;
    this.controlLoop = controlLoop;
    this.receiver = receiver;
    for (int i = 0; i < Math.clamp(self.cores() / 4, 1, 4); i++) {
      dataLoops.add(new IoLoop("peers-" + i));
    }
  }

  /** Encodes on the calling thread, and sends in the background. */
  public void send(Envelope envelope) {
    LinkId id = new LinkId(envelope.to().node(), TrafficKind.of(envelope));
    boolean room =
        queuedBytes.get()
            < (id.traffic() == TrafficKind.CONTROL
                ? MAX_QUEUED_CONTROL_BYTES
                : HeapGauge.bound(MAX_QUEUED_BYTES));
    Envelope.Encoded frame = room ? envelope.encode() : null;
    if (frame == null || !outgoing.computeIfAbsent(id, this::newLink).offer(frame)) {
      droppedMessages.increment();
    }
  }

  /**
   * Learns where members are. One that is missing may still be answered where it was, and one that
   * has said itself where it is stays there until this has other news.
   */
  public void setEndpoints(Map<Integer, String> byNode) {
    byNode.forEach((node, endpoint) -> {
      if (!endpoint.equals(told.put(node, endpoint))) {
        setEndpoint(node, endpoint);
      }
    });
  }

  private void setEndpoint(int node, String endpoint) {
    String before = endpoints.put(node, endpoint);
    if (before != null && !before.equals(endpoint)) {
      for (TrafficKind traffic : TrafficKind.values()) {
        Optional.ofNullable(outgoing.get(new LinkId(node, traffic))).ifPresent(PeerLink::reset);
      }
    }
  }

  /** From now on, only control traffic passes to and from nodes on another branch. */
  public void setBranch(long newBranch) {
    if (branch != newBranch) {
      branch = newBranch;
      outgoing.forEach((id, link) -> {
        if (id.traffic() != TrafficKind.CONTROL) {
          link.reset();
        }
      });
    }
  }

  long branch() {
    return branch;
  }

  /** Fixes where some members are, whatever a stored map says. */
  public void pinEndpoints(Map<Integer, String> byNode) {
    pinned.putAll(byNode);
  }

  /** One of the loops that carry logs and routed events. */
  public IoLoop firstDataLoop() {
    return dataLoops.getFirst();
  }

  public long clusterId() {
    return clusterId;
  }

  public Counts counts() {
    return new Counts(
        sentBytes.sum(), receivedBytes.sum(), droppedMessages.sum(), queuedBytes.get());
  }

  @Override
  public void close() {
    dataLoops.forEach(IoLoop::stop);
  }

  /** Where nodes were last known to be. */
  public List<String> knownEndpoints() {
    return List.copyOf(endpoints.values());
  }

  @Nullable String endpointOf(int node) {
    return pinned.getOrDefault(node, endpoints.get(node));
  }

  @Nullable Guard guard() {
    return guard;
  }

  /** Learns which folder each member has, by the newest map. */
  public void setFolders(List<Member> members) {
    members.forEach(member -> listed.put(member.id(), member));
  }

  /** Learns which folders to prefer until the controller has spoken, as after an outage. */
  public void presumeFolders(Map<Integer, Long> byNode) {
    presumedFolders.putAll(byNode);
  }

  /**
   * Decides about a hello with the ID of another process that is being heard, as when a machine
   * returns after another has taken its place.
   *
   * <p>Two branches of the map may each have given out an ID. So this node prefers the process on
   * its own branch, and tells no other to stop. Nor does it stop another folder's process on the
   * word of a stored map, which may be from before the replacement.
   */
  Claim judge(PeerHello hello) {
    if (hello.clusterId() != clusterId) {
      return Claim.UNOPPOSED;
    }
    Claim refusal = hello.branch() == branch ? Claim.SECOND : Claim.FOREIGN;
    if (hello.from() == self.id()) {
      return isReplacedBy(hello, self.folderId(), self.endpoint())
          ? Claim.REPLACED
          : hello.isOtherThan(self.folderId(), self.endpoint()) ? refusal : Claim.UNOPPOSED;
    }
    Member member = listed.get(hello.from());
    return othersWithIdOf(hello)
        .filter(Incoming::isLive)
        .map(link -> link.hello)
        .filter(other -> other.branch() == branch)
        .filter(other -> hasListedFolder(other) || !hasListedFolder(hello))
        // Of two unlisted folders at one address, the controller will list the one that it leads
        // to.
        .filter(other ->
            member == null || hasListedFolder(other) || !other.endpoint().equals(hello.endpoint()))
        .findFirst()
        .map(other -> {
          if (member == null) {
            return other.folder() == hello.folder() ? refusal : Claim.FOREIGN;
          }
          if (isReplacedBy(hello, other.folder(), other.endpoint())) {
            return Claim.REPLACED;
          }
          // The address leads to the listed folder, whichever branch the caller is on.
          boolean isSecond =
              member.folderId() == other.folder() && other.endpoint().equals(hello.endpoint());
          return isSecond ? Claim.SECOND : refusal;
        })
        .orElse(Claim.UNOPPOSED);
  }

  /**
   * Whether a running process is the listed one, and has taken the caller's place. A successor
   * starts at its predecessor's address, so an unlisted caller there may be the next one. It is the
   * earlier one only if the map remembers its folder.
   */
  private boolean isReplacedBy(PeerHello hello, long folder, String endpoint) {
    Member member = listed.get(hello.from());
    if (member == null || member.folderId() != folder || folder == 0 || hello.folder() == 0) {
      return false;
    }
    return member.replacedFolders().contains(hello.folder())
        || (hello.branch() == branch
            && hello.folder() != folder
            && !hello.endpoint().equals(endpoint));
  }

  private boolean hasListedFolder(PeerHello hello) {
    Member member = listed.get(hello.from());
    return member == null
        ? Objects.equals(presumedFolders.get(hello.from()), hello.folder())
        : member.folderId() == hello.folder();
  }

  private Stream<Incoming> othersWithIdOf(PeerHello hello) {
    return Stream.of(TrafficKind.values())
        .map(traffic -> incoming.get(new LinkId(hello.from(), traffic)))
        .filter(link -> link != null && link.hello.isOtherThan(hello.folder(), hello.endpoint()));
  }

  /** Another node has found this one to be such a second process. */
  void displaced(int by, boolean isReplaced) {
    String why =
        isReplaced
            ? "%s hears another node %d, which has replaced this one. Empty this node's folder, and"
                + " join again"
            : "%s hears another process that is node %d. Stop whichever of the two has been"
                + " replaced, and empty its folder";
    onDisplaced.accept(new Fatal.Explained(why.formatted(endpointOf(by), self.id()), isReplaced));
  }

  /** The loop that reads an incoming link, or null if the link is meant for some other node. */
  @Nullable IoLoop admit(PeerHello hello) {
    if (hello.clusterId() != clusterId || (hello.to() >= 0 && hello.to() != self.id())) {
      warn(
          hello.endpoint()
              + (hello.clusterId() != clusterId
                  ? " is in another cluster"
                  : " expects node " + hello.to() + " here"));
      return null;
    }
    othersWithIdOf(hello).forEach(link -> Sockets.abort(link.channel));
    setEndpoint(hello.from(), hello.endpoint());
    return loopFor(new LinkId(hello.from(), hello.traffic()));
  }

  /** The reader of an admitted link. It replaces the link before it, which may be half open. */
  ChannelHandler newReader(Channel channel, PeerHello greeting) {
    PeerHello hello = greeting.with(greeting.branch(), self.id());
    // A node may call this one both by its ID and by its address alone.
    int caller = greeting.to() < 0 ? -1 - hello.from() : hello.from();
    Incoming link = new Incoming(channel, hello);
    Incoming before = incoming.put(new LinkId(caller, hello.traffic()), link);
    if (before != null) {
      Sockets.abort(before.channel);
    }
    Sockets.when(channel.closeFuture(), _ -> doubtEndpoint(hello));
    return new FramePipe(
        new FrameSplitter(IoLoop.of(channel), Envelope.MAX_BYTES, HALF_READ) {
          @Override
          long maxKeptBytes() {
            return Math.min(MAX_KEPT_BYTES, ALL_KEPT_BYTES / incoming.size());
          }

          @Override
          public void abort() {
            stopReading();
            Sockets.abort(channel);
          }

          @Override
          void frame(byte[] bytes, int offset, int length) {
            receivedBytes.add(Integer.BYTES + length);
            link.heardNs = System.nanoTime();
            if (hello.traffic() != TrafficKind.CONTROL) {
              if (hello.branch() != branch) {
                return;
              }
              loop.countFrame();
            }
            Envelope envelope = Envelope.decode(hello, bytes, offset, length);
            if (envelope != null) {
              receiver.receive(envelope, length);
            }
          }
        });
  }

  /** An address that only a hello gave holds while that process has a link open. */
  private void doubtEndpoint(PeerHello closed) {
    String mapped = told.get(closed.from());
    boolean stillThere =
        Stream.of(closed.from(), -1 - closed.from())
            .flatMap(caller ->
                Stream.of(TrafficKind.values())
                    .map(traffic -> incoming.get(new LinkId(caller, traffic))))
            .anyMatch(link -> link != null && link.channel.isActive());
    if (mapped != null && !stillThere) {
      setEndpoint(closed.from(), mapped);
    }
  }

  void heardOtherRelease() {
    otherReleaseNs = System.nanoTime();
  }

  /** Whether a node of this cluster keeps calling, whose release cannot link with this one. */
  public boolean hearsOtherRelease() {
    return System.nanoTime() - otherReleaseNs < LIVE_FOR_NS;
  }

  /**
   * The members at whose address something runs that refuses this node. One of another release
   * does, and stops calling when it has given this node up.
   */
  public List<Integer> refusers() {
    return outgoing.entrySet().stream()
        .filter(
            link -> link.getKey().traffic() == TrafficKind.CONTROL && link.getValue().isRefused())
        .map(link -> link.getKey().node())
        .filter(node -> node >= 0)
        .sorted()
        .toList();
  }

  /** Whether the last attempt to link this node's logs to another's found nobody listening. */
  public boolean findsNoProcessAt(int node) {
    PeerLink link = outgoing.get(new LinkId(node, TrafficKind.LOG));
    return link != null && link.foundNoListener();
  }

  void warn(String problem) {
    if (System.nanoTime() - warnedNs >= WARNING_PAUSE_NS) {
      warnedNs = System.nanoTime();
      LOG.warn("Refused a connection: {}", problem);
    }
  }

  private PeerLink newLink(LinkId id) {
    return new PeerLink(
        new PeerHello(
            clusterId,
            branch,
            self.folderId(),
            self.id(),
            id.node(),
            id.traffic(),
            self.endpoint()),
        this,
        loopFor(id));
  }

  private IoLoop loopFor(LinkId id) {
    return id.traffic() == TrafficKind.CONTROL
        ? controlLoop
        : dataLoops.get(Math.floorMod(id.node() + id.traffic().ordinal(), dataLoops.size()));
  }
}
