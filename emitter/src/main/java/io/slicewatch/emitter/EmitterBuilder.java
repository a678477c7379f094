package io.slicewatch.emitter;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.emitter.SourcePlan.AtExit;
import io.slicewatch.emitter.host.ClusterEndpoint;
import io.slicewatch.emitter.host.HostSenders;
import io.slicewatch.emitter.sender.Sender;
import io.slicewatch.emitter.spool.SpoolLayout;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.SourceKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Describes an {@link Emitter}. A wrong setting throws {@link IllegalArgumentException}. */
public final class EmitterBuilder {

  /** Rounded up, it must stay under {@link Protocol#MAX_ERROR_NS}. */
  private static final Duration MAX_OWN_ERROR = Duration.ofMillis(900);

  private static final Duration CONNECT_WAIT = Duration.ofSeconds(2);
  private static final Duration CONNECT_POLL = Duration.ofMillis(100);
  private static final int MOST_CONNECT_POLLS = 130;

  private final String source;
  private final Map<String, EventType> types = new LinkedHashMap<>();
  private @Nullable String cluster;
  private @Nullable Path credentials;
  private @Nullable Path spoolDirectory;
  private int bufferBytes = 32 << 20;
  private int maxEventBytes = 16_000;
  private int knownDrops = 1000;
  private boolean ownTimes;
  private boolean isRecording;
  private boolean mayRelayAnyType;
  private boolean actsOnceAccepted;
  private long ownErrorNs;
  private boolean sharedConnection;
  private boolean closeOnExit = true;
  private @Nullable Duration connectWait;

  EmitterBuilder(String source) {
    require(
        source.getBytes(UTF_8).length <= Protocol.MAX_NAME_BYTES,
        "a source's name is at most " + Protocol.MAX_NAME_BYTES + " bytes");
    this.source = source;
  }

  /**
   * Gives {@code HOST:PORT[,HOST:PORT…]} of any nodes. The default is {@code $SLICEWATCH_CLUSTER}.
   */
  public EmitterBuilder cluster(String addresses) {
    cluster = addresses;
    return this;
  }

  /** Names a secured cluster's credentials file. The default is {@code $SLICEWATCH_CREDENTIALS}. */
  public EmitterBuilder credentials(@Nullable Path file) {
    credentials = file;
    return this;
  }

  /** Declares event types. The source delays only rules that use these, so declare no others. */
  public EmitterBuilder declare(EventType... eventTypes) {
    return declare(List.of(eventTypes));
  }

  public EmitterBuilder declare(Collection<EventType> eventTypes) {
    for (EventType type : eventTypes) {
      EventType earlier = types.putIfAbsent(type.schema().name(), type);
      if (earlier != null && !earlier.equals(type)) {
        throw new IllegalArgumentException(
            "one name is declared as " + earlier + " and as " + type);
      }
    }
    return this;
  }

  // Lets a bridge keep the times at which its events really happened. It is off because the caller
  // must then promise, and is trusted about its clock. Turn it on when the events happened
  // elsewhere or earlier. See journal/relayed-logs.md.
  /**
   * For bridges: the caller gives times by {@link Event#at}, and calls {@link Emitter#promise}. The
   * times may be wrong by up to 50 ms, either way.
   */
  public EmitterBuilder ownTimes() {
    return ownTimes(Duration.ofNanos(Protocol.DEFAULT_OWN_ERROR_NS));
  }

  /**
   * Like {@link #ownTimes()}, for times that may be wrong by up to so much, either way. A failure
   * that hangs on a closer order is a suspect. Give zero only if one clock dates all of a rule's
   * events.
   */
  public EmitterBuilder ownTimes(Duration error) {
    require(
        !error.isNegative() && error.compareTo(MAX_OWN_ERROR) <= 0,
        "the error of own times is 0 to 900 ms");
    ownTimes = true;
    ownErrorNs = error.toNanos();
    return this;
  }

  /**
   * Like {@link #ownTimes()}, for a program that plays a recording. Its times are exact, and it is
   * no bridge: its events stop when it does, so rules do not wait for a successor.
   */
  public EmitterBuilder recordedTimes() {
    isRecording = true;
    return ownTimes(Duration.ZERO);
  }

  // With this, a bridge's first event of an undeclared type is not late, and so cannot follow a
  // violation that it would have averted. It is off because every rule then waits for the bridge.
  // Turn it on if the bridge cannot list its types. See journal/bridges.md.
  /** Lets this bridge emit types that it has not declared. Every rule then waits for it. */
  public EmitterBuilder mayRelayAnyType() {
    mayRelayAnyType = true;
    return this;
  }

  // With this, a host that is lost makes no gap, so rules that never forget stay conclusive. It is
  // off because each action then waits for a commit, and stops while the cluster is down. Turn it
  // on for events that are rare or costly enough for that. See journal/pods-that-die.md.
  /**
   * Promises that the application does what an event says only after a {@link Emitter#flush} has
   * given another answer than {@link Delivery#PENDING}. Its silence and its death are then no gap.
   */
  public EmitterBuilder actsOnceAccepted() {
    actsOnceAccepted = true;
    return this;
  }

  // Saves a socket and a handshake for each source; the gain has not been measured. It is off
  // because one broken or slow connection then holds up all of them. Turn it on when a process
  // would run short of descriptors or ports. See journal/switches.md.
  /** Shares connections with other such emitters in the process, for one that has thousands. */
  public EmitterBuilder sharedConnection() {
    sharedConnection = true;
    return this;
  }

  /** Limits unacknowledged events: 32 MiB by default. Memory is taken only as it is needed. */
  public EmitterBuilder bufferBytes(int bytes) {
    require(bytes > 0 && bytes <= SpoolLayout.MAX_BUFFER_BYTES, "bufferBytes is 1 to 2^30");
    bufferBytes = bytes;
    return this;
  }

  /** Limits one event's encoded values: 16,000 by default, and 131,072 at most. */
  public EmitterBuilder maxEventBytes(int bytes) {
    require(bytes > 0 && bytes <= Protocol.MAX_EVENT_BYTES, "maxEventBytes is 1 to 131072");
    maxEventBytes = bytes;
    return this;
  }

  /**
   * Says how many drops in a row are sure to keep their keys: 1,000 by default, which is as many as
   * the cluster uses.
   */
  public EmitterBuilder knownDrops(int drops) {
    require(drops >= 0, "knownDrops cannot be negative");
    knownDrops = drops;
    return this;
  }

  // A folder on a disk lets unsent events outlive a reboot. It is off because write-back can stall
  // emit; that has not been measured. Choose one where a lost host's events matter more than the
  // slowest emit. See journal/switches.md.
  /** Says where spools go. The default is {@code $SLICEWATCH_SPOOL_DIR}, or else shared memory. */
  public EmitterBuilder spoolDirectory(@Nullable Path directory) {
    spoolDirectory = directory;
    return this;
  }

  /** Says whether it is closed, or paused if a bridge, after the application's shutdown hooks. */
  public EmitterBuilder closeOnExit(boolean close) {
    closeOnExit = close;
    return this;
  }

  /**
   * Limits how long {@link #connect} waits. By default that is 2 s, or more if this process is
   * slow.
   */
  public EmitterBuilder connectWait(Duration limit) {
    connectWait = limit;
    return this;
  }

  /**
   * Creates the emitter, and waits briefly until the cluster watches it. If the cluster is down the
   * emitter still works, and its events wait in the spool. {@link Emitter#isWatched} tells which it
   * was, and a source that is not watched yet is logged.
   *
   * @throws java.io.UncheckedIOException if the credentials cannot be read or no spool can be made
   */
  public Emitter connect() {
    Emitter emitter = start();
    CompletableFuture<Long> welcomed = emitter.session().welcomed();
    Emitter.await(welcomed, connectWait != null ? connectWait : CONNECT_WAIT);
    // This process may itself be slow to start, as under a limit on its CPU.
    for (int polls = 0; connectWait == null && polls < MOST_CONNECT_POLLS; polls++) {
      if (emitter.session().stalledNs() >= CONNECT_WAIT.toNanos()
          || Emitter.await(welcomed, CONNECT_POLL)) {
        break;
      }
    }
    if (emitter.session().welcomed().isCompletedExceptionally()) {
      throw new IllegalStateException(
          "the cluster refuses the source: " + emitter.stats().problem());
    } else if (!emitter.isWatched()) {
      emitter.session().complain(List.of("it is not watched yet:", emitter.stats().problem()));
    }
    return emitter;
  }

  /** Creates the emitter without waiting. Events before {@link Emitter#connected} may be late. */
  public Emitter start() {
    Sender sender = HostSenders.of(ClusterEndpoint.of(cluster, credentials, spoolDirectory));
    ExitHook.install();
    Emitter emitter = plan(sender, closeOnExit ? AtExit.HOOK : AtExit.APPLICATION).open();
    WarmUp.startOnce(sender);
    return emitter;
  }

  /** Creates the emitter on a given sender, as a simulation does. */
  public Emitter start(Sender sender) {
    return plan(sender, AtExit.NOBODY).open();
  }

  private SourcePlan plan(Sender sender, AtExit atExit) {
    require(types.size() <= Protocol.MAX_EVENT_TYPES, "a source declares at most 4096 event types");
    SourcePlan plan =
        new SourcePlan(
            sender,
            source,
            kind(),
            List.copyOf(types.values()),
            ownTimes,
            ownErrorNs,
            bufferBytes,
            maxEventBytes,
            knownDrops,
            sharedConnection,
            atExit);
    require(plan.describe().fitsInHello(), "the declarations are over 1 MiB");
    return plan;
  }

  private SourceKind kind() {
    require(!(actsOnceAccepted && ownTimes), "actsOnceAccepted() does not go with own times");
    if (!ownTimes || isRecording) {
      require(!mayRelayAnyType, "mayRelayAnyType() goes with ownTimes()");
      return actsOnceAccepted ? SourceKind.ACTS_ONCE_ACCEPTED : SourceKind.PLAIN;
    }
    return mayRelayAnyType || types.isEmpty() ? SourceKind.BRIDGE_OF_ANY_TYPE : SourceKind.BRIDGE;
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw new IllegalArgumentException(message);
    }
  }
}
