package io.slicewatch.simulator.load;

import io.slicewatch.simulator.load.TenantHistory.Cause;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Tag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A tenant's application, with a record of what it emitted and of what its faults put at risk. */
public final class EmitterClient implements Client {
  private final SimulatedWorld world;
  private final Application application;
  private final TenantHistory history;

  /** The events that {@code emit} kept, of all the application's sources. */
  private final List<Emission> kept = new ArrayList<>();

  private final long bornNs;
  private @Nullable Emission last;
  private boolean newcomer;
  private int keptBeforeSource;
  private int answered;
  private int dropsDue;
  private int silences;
  private boolean recovering;
  private long silenceEndedNs;
  private long nodesUnsureUntilNs;

  /** The last source that has been seen to have the time. */
  private String settledSource = "";

  EmitterClient(SimulatedWorld world, Application application, TenantHistory history) {
    this.world = world;
    this.application = application;
    this.history = history;
    this.bornNs = world.trueTimeNs();
  }

  /** Emits without waiting for its first contact with the cluster. */
  void startAsNewcomer() {
    newcomer = true;
    application.whenConnected(() -> {
      newcomer = false;
      history.noteFirstContact(name(), world.trueTimeNs());
    });
  }

  public Application application() {
    return application;
  }

  @Override
  public String name() {
    return application.name();
  }

  @Override
  public Host host() {
    return application.host();
  }

  @Override
  public List<EventSchema> schemas() {
    return application.schemas();
  }

  @Override
  public boolean canSend() {
    return newcomer ? application.isRunning() : application.isWatched();
  }

  @Override
  public boolean isConnected() {
    return application.isWatched();
  }

  @Override
  public void send(String type, Map<String, Object> fields, Emission.Tag tag) {
    allowGapIfBornAmongUnsureNodes();
    if (lastOfSource() == null) {
      keptBeforeSource = kept.size();
    }
    Emission emission =
        new Emission(
            history.emissions().size(),
            name(),
            application.incarnation(),
            type,
            fields,
            world.trueTimeNs(),
            application.hasOwnTimes() ? Emission.Timing.OWN : Emission.Timing.EMITTER,
            newcomer ? 0 : application.nextTimeNs(),
            tag);
    history.add(emission);
    last = emission;
    int droppedBefore = application.dropped();
    if (dropsDue > 0) {
      dropsDue--;
      application.emitAsLost(type, fields, tag.asSent());
    } else {
      application.emit(type, fields, tag.asSent());
    }
    if (application.dropped() == droppedBefore) {
      kept.add(emission);
    } else {
      history.allowLoss(emission);
      if (droppedBefore == application.knownDrops()) {
        allowGap(Cause.LOSS);
      }
    }
    if (silences > 0 || recovering) {
      history.allowLoss(emission);
    }
  }

  @Override
  public Emission.Tag tag() {
    Tag tag = application.wholeTag();
    return new Emission.Tag(tag.timeNs(), tag.giver(), lastOfSource(), !newcomer, 0);
  }

  @Override
  public long clusterTimeNs() {
    return application.clusterTimeNs();
  }

  @Override
  public void tick() {
    application.promise();
    allowGapIfBornAmongUnsureNodes();
    if (lastOfSource() != null && application.isWatched() && !application.hasOlderSpools()) {
      int now = keptBeforeSource + (int) application.answered();
      // An answer for an event that came after the silence shows that the source is watched again.
      recovering &= now == answered || kept.get(now - 1).happenedNs() <= silenceEndedNs;
      answered = now;
    }
  }

  @Override
  public Runnable beginSilence() {
    allowGap(Cause.SILENCE);
    allowLossOfUnanswered();
    silences++;
    return () -> {
      silences--;
      recovering = true;
      silenceEndedNs = world.trueTimeNs();
    };
  }

  /** Excuses the loss of what it emitted until a true time, if it has never been in contact. */
  public void allowLateStart(long untilNs) {
    kept.stream()
        .filter(one -> newcomer && one.happenedNs() <= untilNs)
        .forEach(history::allowLoss);
  }

  /** Until a true time, nodes may be unable to tell whose monotonic clock has jumped. */
  public void noteUnsureNodes(long untilNs) {
    nodesUnsureUntilNs = untilNs;
  }

  /** Such nodes state the jump as their error, and a new source has no better reading. */
  private void allowGapIfBornAmongUnsureNodes() {
    if (application.isWatched() && !settledSource.equals(application.incarnation())) {
      settledSource = application.incarnation();
      long errorNs = application.clockErrorNs();
      if (errorNs > Protocol.MAX_ERROR_NS && world.trueTimeNs() <= nodesUnsureUntilNs) {
        allowClockGap(Duration.ofNanos(errorNs));
      }
    }
  }

  /** Drops its next events, whose keys the cluster is then told. */
  public void dropNext(int count) {
    dropsDue = count;
  }

  @Override
  public void allowClockGap(Duration reach) {
    allowGap(Cause.LOSS, reach);
  }

  @Override
  public Runnable beginWrongClock(Duration error) {
    allowGap(Cause.LOSS, error);
    return beginSilence();
  }

  /** Takes the host's power away, and with it whatever the cluster has not answered for. */
  public void loseHost(boolean keepsSpools) {
    allowGap(Cause.LOSS);
    allowLossOfUnanswered();
    application.losePower(keepsSpools);
  }

  /** Takes the host's power away when all is accepted. An operator will dismiss the gap. */
  public void vanish(boolean keepsSpools) {
    allowGap(Cause.EMPTY_DEATH);
    application.losePower(keepsSpools);
  }

  @Override
  public void close() {
    application.close();
  }

  @Override
  public boolean isFinished() {
    return application.isFinished();
  }

  private @Nullable Emission lastOfSource() {
    return last != null && last.source().equals(application.incarnation()) ? last : null;
  }

  private void allowGap(Cause cause) {
    allowGap(cause, Duration.ZERO);
  }

  private void allowGap(Cause cause, Duration reach) {
    Emission after = answered == 0 ? null : kept.get(answered - 1);
    // A new source with its own times may bring events from before the last source's.
    boolean mayReachBack =
        application.hasOwnTimes()
            && after != null
            && !after.source().equals(application.incarnation());
    history.allowGap(
        new TenantHistory.PossibleGap(
            typeNames(), mayReachBack ? null : after, bornNs, cause, reach.toNanos()));
  }

  private void allowLossOfUnanswered() {
    kept.subList(answered, kept.size()).forEach(history::allowLoss);
  }
}
