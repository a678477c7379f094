package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.entries.LaneRecords;
import io.slicewatch.cluster.entries.LaneSource;
import io.slicewatch.cluster.entries.RefusedEvent;
import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Loss;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.cluster.services.Reconnections;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.simulator.TrueClock;
import io.slicewatch.simulator.world.FakeConnection;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import io.slicewatch.wire.BlockWriter;
import io.slicewatch.wire.DataFrame;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.EventCursor;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.SourceInfo;
import io.slicewatch.wire.SourceKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A lane on a log in memory, with scripted sources and a readable transcript of the log. */
final class LaneRig implements Log {
  static final long MS = 1_000_000;

  final SimulatedWorld world = new SimulatedWorld(7);
  final List<String> transcript = new ArrayList<>();
  final List<GapNotice> notices = new ArrayList<>();
  final List<Long> incarnations = new ArrayList<>();
  final List<Long> timesNs = new ArrayList<>();
  final List<RefusedEvent> refusals = new ArrayList<>();

  /** Each event's early and late bound, in milliseconds. */
  final List<String> bounds = new ArrayList<>();

  final List<Message> toAgent = new ArrayList<>();
  LaneFrontier frontier = new LaneFrontier(0, Map.of(), 0, 0);
  long freeBytes = Long.MAX_VALUE;
  boolean stalled;

  private final Host node = world.addHost(0);
  private final Host application = world.addHost(100);
  private final List<byte[]> entries = new ArrayList<>();
  private LaneState replayed = new LaneState(0);
  private final Context context = node.spawn(Address.log(0, 0), _ -> new Silent());
  private ClusterMap map =
      ClusterMap.empty(Settings.defaults(1))
          .with(Member.of(0, node.endpoint(), "a", 1, 1L << 30).withBoot(1))
          .with(LogChain.create(LogChain.VERDICTS, 0, List.of(0)))
          .with(LogChain.create(0, 0, List.of(0)))
          .with(new Change(0, Map.of(), false, 1, Set.of(), true));
  private int committed;
  private @Nullable Loss loss;
  private final Reconnections reconnections;
  private Lane lane;

  LaneRig() {
    this(new Reconnections());
  }

  /** A second lane of the same node. The test must run the two in step. */
  LaneRig(LaneRig neighbour) {
    this(neighbour.reconnections);
  }

  private LaneRig(Reconnections reconnections) {
    this.reconnections = reconnections;
    lane = newLane();
    world.network().addObserver((_, _, message) -> toAgent.add(message));
    lane.lead(this);
    context.every(2 * MS, this::commit);
    run(100);
  }

  long nowNs() {
    return world.trueTimeNs();
  }

  void run(long ms) {
    world.runFor(Duration.ofMillis(ms));
  }

  void tell(Message message) {
    tell(0, message);
  }

  void tell(int fromNode, Message message) {
    lane.receive(Address.agent(fromNode), message);
  }

  void post(Post post) {
    tell(new PostDesk.Forward(0, post, false, Integer.MAX_VALUE));
  }

  /** The lane's answers to posts. */
  List<LaneMessage> answers() {
    return toAgent.stream()
        .map(sent -> sent instanceof PostDesk.EarlyRepeat repeat ? repeat.answer() : sent)
        .filter(PostDesk.Return.class::isInstance)
        .map(answer -> ((PostDesk.Return) answer).answer())
        .toList();
  }

  /** Tells the lane that no entry so far is needed any more. */
  void trim() {
    map = map.with(map.log(0).trimmedTo(committed));
    tell(new MapUpdate(map));
  }

  void join(Member member) {
    map = map.with(member);
    tell(new MapUpdate(map));
  }

  void addLane(int id) {
    map = map.with(LogChain.create(id, 0, List.of(0)));
    tell(new MapUpdate(map));
  }

  void decide(Change change) {
    map = map.with(change);
    tell(new MapUpdate(map));
  }

  /** Loses what is not committed, and after a time starts a new primary from a head. */
  void failOver(long afterMs) {
    byte[] head = lane.head();
    lane.resign();
    entries.subList(committed, entries.size()).clear();
    run(afterMs);
    lane = newLane();
    lane.restore(head);
    lane.lead(this);
  }

  /** Starts a new primary from an earlier head, as after a vouch for an old disk. */
  void fallBackTo(byte[] head) {
    lane.resign();
    entries.subList(committed, entries.size()).clear();
    replayed = LaneState.fromHead(head);
    frontier = replayed.frontier();
    lane = newLane();
    lane.restore(head);
    lane.lead(this);
  }

  /** Does the same after a vouch for a restored disk, with shards that had judged all there was. */
  void restoreTo(byte[] head) {
    long judgedNs = frontier.commonNs();
    loss = new Loss(0, committed, nowNs());
    fallBackTo(head);
    tell(
        new FeedMessage.Subscribe(
            List.of(new FeedMessage.Subscription(0, 0, 0, -1, 0, 0, 0, 0, 0, judgedNs)), true));
  }

  @Override
  public @Nullable Loss lastLoss() {
    return loss;
  }

  int largestEntryBytes() {
    return entries.stream().mapToInt(entry -> entry.length).max().orElse(0);
  }

  byte[] head() {
    return lane.head();
  }

  Sender sender(String name, String type) {
    return sender(name, type, nowNs());
  }

  Sender sender(String name, String type, long earliestNs) {
    return new Sender(name, type, earliestNs, true, SourceKind.PLAIN);
  }

  /** One whose first hello says that the records before this one have been acknowledged. */
  Sender senderFrom(long sequence, String name, String type, long earliestNs) {
    return new Sender(name, type, earliestNs, false, SourceKind.PLAIN, sequence);
  }

  /** A source that stamps its events with what it takes for the cluster's time. */
  Sender clockedSender(String name, String type) {
    return clockedSender(name, type, SourceKind.PLAIN);
  }

  Sender clockedSender(String name, String type, SourceKind kind) {
    return new Sender(name, type, nowNs(), false, kind);
  }

  private Lane newLane() {
    NodeServices own =
        new NodeServices(1, new TrueClock(world::trueTimeNs), 1, 1L << 30, new Programs());
    NodeServices services =
        new NodeServices(
            own.bootId(),
            own.clock(),
            own.cores(),
            own.memoryBytes(),
            own.programs(),
            own.sources(),
            own.rowBudget(),
            own.diskBudget(),
            own.cpuPriority(),
            reconnections,
            own.passRoom(),
            own.inputRoom(),
            own.leader());
    return new Lane(context, services, map, 0, new ParkedSources());
  }

  private void commit() {
    while (!stalled && committed < entries.size()) {
      byte[] entry = entries.get(committed);
      replayed.apply(committed, entry);
      new CommittedEntries(replayed).read(entry, new Transcriber());
      lane.apply(committed++, entry);
    }
  }

  @Override
  public long append(byte[] entry) {
    entries.add(entry);
    return entries.size() - 1L;
  }

  @Override
  public long uncommittedBytes() {
    return entries.stream().skip(committed).mapToLong(entry -> entry.length).sum();
  }

  @Override
  public long freeBytes() {
    return freeBytes;
  }

  @Override
  public boolean isInTouch() {
    return true;
  }

  @Override
  public long committedEnd() {
    return committed;
  }

  @Override
  public void read(long offset, int maxBytes, Consumer<List<byte[]>> done) {
    done.accept(List.of(entries.get((int) offset)));
  }

  private static final class Silent implements Actor {
    @Override
    public void start() {}

    @Override
    public void receive(Address from, Message message) {}
  }

  /** Writes the transcript, and checks that nothing is placed behind a frontier. */
  private final class Transcriber implements LaneRecords {
    @Override
    public void events(
        LaneSource source, long firstSequence, int count, byte[] bytes, int offset, int length) {
      EventCursor cursor =
          new EventCursor().reset(EventCursor.layouts(source.schemas()), bytes, offset, length);
      while (cursor.nextChecked()) {
        assertThat(cursor.timeNs())
            .isGreaterThan(frontier.ofType(source.schemas().get(cursor.schemaIndex()).name()));
        timesNs.add(cursor.timeNs());
        transcript.add(cursor.valuesLength() == 0 ? "" : Keys.unpack(bytes, cursor.valuesOffset()));
        incarnations.add(source.incarnation());
        bounds.add(cursor.earlyNs() / MS + "/" + cursor.lateNs() / MS);
      }
    }

    @Override
    public void refused(LaneSource source, RefusedEvent event) {
      assertThat(event.placeNs())
          .isGreaterThan(frontier.ofType(source.schemas().get(event.schemaIndex()).name()));
      refusals.add(event);
      transcript.add("refused " + Keys.unpack(event.keys(), 0));
    }

    @Override
    public void gap(GapNotice notice) {
      notices.add(notice);
      transcript.add(notice.getClass().getSimpleName());
    }

    @Override
    public void frontier(LaneFrontier next) {
      assertThat(next.commonNs()).isGreaterThanOrEqualTo(frontier.commonNs());
      next.lagging()
          .forEach((type, ns) -> assertThat(ns).isGreaterThanOrEqualTo(frontier.ofType(type)));
      frontier = next;
    }
  }

  /** A source with one event type that has one key. It sends only what the test tells it to. */
  final class Sender implements FakeConnection.Handler {
    final List<Reply> replies = new ArrayList<>();
    private final SourceInfo info;
    private final SourceKind kind;
    private FakeConnection connection;
    long errorNs;
    private long acknowledged;
    private boolean v2;

    private Sender(String name, String type, long earliestNs, boolean ownTimes, SourceKind kind) {
      this(name, type, earliestNs, ownTimes, kind, 0);
    }

    private Sender(
        String name,
        String type,
        long earliestNs,
        boolean ownTimes,
        SourceKind kind,
        long acknowledged) {
      this.acknowledged = acknowledged;
      this.kind = kind;
      EventSchema schema = EventSchema.of(type, new EventSchema.Field("id", FieldType.KEY));
      info = new SourceInfo(name, 1, name + "-host", 1, ownTimes, List.of(schema));
      connection = open(earliestNs);
    }

    void reconnect(long earliestNs) {
      connection = open(earliestNs);
    }

    /** Reconnects, as a source whose records before this one have been acknowledged. */
    void resume(long sequence) {
      resume(sequence, nowNs());
    }

    void resume(long sequence, long earliestNs) {
      acknowledged = sequence;
      reconnect(earliestNs);
    }

    void reconnectAsVersion2() {
      v2 = true;
      reconnect(nowNs());
    }

    private FakeConnection open(long earliestNs) {
      FakeConnection opened = world.network().connect(application, node.endpoint(), 0, this);
      opened.send(new Request.Hello(0, 0, info, 0, acknowledged, earliestNs, kind, v2).encode());
      return opened;
    }

    /** Sends events whose keys and times alternate in the arguments, and promises the last time. */
    void send(long firstSequence, Object... keysAndTimes) {
      byte[] bytes = new byte[1000 + 64 * keysAndTimes.length];
      DataFrame frame = new DataFrame().begin(bytes, 0, 0, 0, firstSequence);
      BlockWriter block = new BlockWriter().bound(errorNs, errorNs);
      int end = frame.blockOffset();
      long promiseNs = nowNs();
      for (int i = 0; i < keysAndTimes.length; i += 2) {
        promiseNs = (long) keysAndTimes[i + 1];
        end = Keys.pack((String) keysAndTimes[i], bytes, block.event(bytes, end, 0, promiseNs));
      }
      connection.send(
          Arrays.copyOf(
              bytes,
              frame.finish(end, keysAndTimes.length / 2, promiseNs, DataFrame.Asks.URGENTLY)));
    }

    /** Sends a stretch of drops of which nothing is known. */
    void sendStretch(long sequence, long fromNs, long untilNs) {
      byte[] bytes = new byte[100];
      DataFrame frame = new DataFrame().begin(bytes, 0, 0, 0, sequence);
      int end =
          new BlockWriter()
              .unknown(bytes, frame.blockOffset(), -1, fromNs, untilNs, 1, DropReason.OVERFLOW);
      connection.send(Arrays.copyOf(bytes, frame.finish(end, 1, fromNs, DataFrame.Asks.URGENTLY)));
    }

    /** Sends only promises, for a time. */
    void keepUp(long nextSequence, long ms) {
      for (long left = ms; left > 0; left -= 250) {
        send(nextSequence);
        run(250);
      }
    }

    void close(long nextSequence, Request.Ending ending) {
      connection.send(new Request.Close(0, 0, nextSequence, ending).encode());
    }

    <T extends Reply> List<T> got(Class<T> kind) {
      return replies.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    @Override
    public void frame(byte[] payload) {
      if (!v2) {
        replies.add(Reply.decode(payload, 0, payload.length));
      }
    }

    @Override
    public void closed() {}
  }
}
