package io.slicewatch.simulator.load;

import io.slicewatch.emitter.CausalTag;
import io.slicewatch.emitter.EmitStatus;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterBuilder;
import io.slicewatch.emitter.Event;
import io.slicewatch.emitter.EventType;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.world.EmitterHost;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A process on a host of its own that emits through the real emitter. */
public final class Application {
  private static final int FIRST_HOST = 10_000;

  private final SimulatedCluster cluster;
  private final String name;
  private final Host host;
  private final Map<String, EventType> types = new LinkedHashMap<>();
  private final int bufferBytes;
  private final int knownDrops;
  private final int maxEventBytes;
  private final @Nullable Duration lag;
  private EmitterHost process;
  private Emitter emitter;

  private String incarnation = "";
  private long promisedNs;
  private boolean idle;
  private boolean closing;
  private int dropped;

  public Application(
      SimulatedCluster cluster,
      String name,
      List<EventSchema> schemas,
      int bufferBytes,
      int knownDrops) {
    this(cluster, name, schemas, bufferBytes, knownDrops, null);
  }

  /** With a lag, it gives its events their own times, that far behind the cluster's. */
  public Application(
      SimulatedCluster cluster,
      String name,
      List<EventSchema> schemas,
      int bufferBytes,
      int knownDrops,
      @Nullable Duration lag) {
    this(cluster, name, schemas, bufferBytes, knownDrops, lag, 1_000);
  }

  /** Its emitter drops an event whose values take more than {@code maxEventBytes}. */
  public Application(
      SimulatedCluster cluster,
      String name,
      List<EventSchema> schemas,
      int bufferBytes,
      int knownDrops,
      @Nullable Duration lag,
      int maxEventBytes) {
    this(cluster, name, schemas, bufferBytes, knownDrops, lag, maxEventBytes, cluster.endpoints());
  }

  /** Its emitter is given only these nodes' addresses. */
  public Application(
      SimulatedCluster cluster,
      String name,
      List<EventSchema> schemas,
      int bufferBytes,
      int knownDrops,
      @Nullable Duration lag,
      int maxEventBytes,
      List<String> seeds) {
    this.maxEventBytes = maxEventBytes;
    this.lag = lag;
    this.cluster = cluster;
    this.name = name;
    this.host = cluster.world().addHost(FIRST_HOST + cluster.world().hosts().size());
    this.bufferBytes = bufferBytes;
    this.knownDrops = knownDrops;
    schemas.forEach(schema -> types.put(schema.name(), EventType.of(schema)));
    this.process = new EmitterHost(cluster.world(), host, seeds);
    this.emitter = open();
  }

  public String name() {
    return name;
  }

  public Host host() {
    return host;
  }

  public List<EventSchema> schemas() {
    return types.values().stream().map(EventType::schema).toList();
  }

  /** The present source's name and incarnation, in a form that sorts as ties in time are broken. */
  long clockErrorNs() {
    return emitter.stats().clockErrorNs();
  }

  String incarnation() {
    return incarnation;
  }

  boolean hasOwnTimes() {
    return lag != null;
  }

  int knownDrops() {
    return knownDrops;
  }

  /** The cluster's time as the emitter knows it, which it does once it is watched. */
  public long clusterTimeNs() {
    return emitter.clusterTimeNs();
  }

  /** The time that an event emitted now would be given, before any tag lifts it. */
  long nextTimeNs() {
    return lag == null ? emitter.clusterTimeNs() : ownTimeNs(lag);
  }

  /** How many kept events of the present source the cluster has accepted or refused. */
  long answered() {
    return emitter.stats().accepted() + emitter.stats().refused();
  }

  /** Whether an earlier source of this host has still to be closed. */
  boolean hasOlderSpools() {
    return process.openSpools() > 1;
  }

  /** How many events {@code emit} did not keep. */
  public int dropped() {
    return dropped;
  }

  /** Whether it can emit now. */
  public boolean isRunning() {
    return host.running() && !host.paused() && !closing && !idle;
  }

  /** Whether it can emit now, and the cluster has made first contact with its source. */
  public boolean isWatched() {
    return isRunning() && emitter.connected().isDone();
  }

  /** Whether the cluster has closed every source that this host has had. */
  public boolean isFinished() {
    return process.openSpools() == 0;
  }

  public long tag() {
    return emitter.tag();
  }

  /** A tag that, unlike {@link #tag}, owes nothing to other simulations in this process. */
  public Tag wholeTag() {
    return Tags.parse(emitter.tagAsText());
  }

  public void emit(String type, Map<String, Object> fields) {
    emit(type, fields, Tag.NONE);
  }

  /** Emits an event after a causal tag, or after none if that is 0. */
  public void emit(String type, Map<String, Object> fields, long tag) {
    emit(type, fields, Tags.parse(CausalTag.format(tag)));
  }

  public void emit(String type, Map<String, Object> fields, Tag tag) {
    if (event(type, fields, tag).emit() != EmitStatus.BUFFERED) {
      dropped++;
    }
  }

  /** Has the emitter treat an event as one that found its buffer full. */
  void emitAsLost(String type, Map<String, Object> fields, Tag tag) {
    var _ = event(type, fields, tag).emitAsLost();
    dropped++;
  }

  private Event event(String type, Map<String, Object> fields, Tag tag) {
    EventType declared = Objects.requireNonNull(types.get(type), type);
    byte[] values = TraceEvent.of(type, name, 0, fields).encode(declared.schema(), false);
    Event event = emitter.event(declared).values(values, 0, values.length).after(Tags.format(tag));
    return lag == null ? event : event.at(ownTimeNs(lag));
  }

  /** Promises what it can, if it brings its own times. */
  public void promise() {
    if (lag != null
        && host.running()
        && !host.paused()
        && !closing
        && emitter.connected().isDone()) {
      promisedNs = ownTimeNs(lag) - 1;
      emitter.promise(promisedNs);
    }
  }

  private long ownTimeNs(Duration behind) {
    long leastNs = Math.max(promisedNs, emitter.connected().join()) + 1;
    return Math.max(leastNs, emitter.clusterTimeNs() - behind.toNanos());
  }

  /**
   * Emits nothing until it boots again. Calls back once every event is accepted, unless the process
   * has been killed by then, or has more than one source.
   */
  public void whenIdle(Runnable listener) {
    Emitter idler = emitter;
    idle = process.openSpools() == 1;
    if (idle) {
      whenAccepted(() -> {
        if (idle && emitter.equals(idler)) {
          listener.run();
        }
      });
    }
  }

  void whenConnected(Runnable listener) {
    var _ = emitter.connected().thenRun(listener);
  }

  /** Calls back once the cluster has answered for everything emitted so far. */
  public void whenAccepted(Runnable listener) {
    var _ = emitter.flushAsync().thenRun(listener);
  }

  /** Closes the source. The sender goes on until the cluster has answered for all of it. */
  public void close() {
    closing = true;
    var _ = emitter.closeAsync();
  }

  /** Closes the source, and opens a new one under the same name. */
  public void reopen() {
    if (isWatched()) {
      var _ = emitter.closeAsync();
      emitter = open();
    }
  }

  /** Ends the process, and leaves its spools. */
  public void kill() {
    host.kill();
  }

  /** Ends the host. Its spools then close with a gap if it keeps them, and otherwise never. */
  public void losePower(boolean keepsSpools) {
    host.losePower();
    process.distrustSpools();
    if (!keepsSpools) {
      process = new EmitterHost(cluster.world(), host, cluster.endpoints());
    }
  }

  /** Starts a new process, which adopts the spools that it finds. */
  public void boot() {
    if (!host.running()) {
      idle = false;
      host.boot();
      var _ = process.adoptSpools();
      if (!closing) {
        emitter = open();
      }
    }
  }

  private Emitter open() {
    EmitterBuilder builder =
        EmitterHost.small(name)
            .declare(types.values())
            .bufferBytes(bufferBytes)
            .knownDrops(knownDrops)
            .maxEventBytes(maxEventBytes);
    Emitter opened = process.start(lag == null ? builder : builder.ownTimes(Duration.ZERO));
    incarnation =
        name + "#" + HexFormat.of().toHexDigits(process.newestIncarnation() ^ Long.MIN_VALUE);
    return opened;
  }
}
