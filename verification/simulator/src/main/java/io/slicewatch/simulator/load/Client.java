package io.slicewatch.simulator.load;

import io.slicewatch.simulator.world.Host;
import io.slicewatch.wire.EventSchema;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** One sender of a tenant's events, which writes all that it does in the tenant's history. */
public interface Client {
  String name();

  Host host();

  List<EventSchema> schemas();

  default Set<String> typeNames() {
    return schemas().stream().map(EventSchema::name).collect(Collectors.toSet());
  }

  /** Whether it can send an event now. */
  boolean canSend();

  /** Whether it can send, and the cluster has heard from it. */
  boolean isConnected();

  /** Sends the tenant's next event. */
  void send(String type, Map<String, Object> fields, Emission.Tag tag);

  /** A tag that follows what it has sent. */
  Emission.Tag tag();

  /** What it takes the cluster's time to be, once it is connected. */
  long clusterTimeNs();

  /** Does what is due a few times a second, such as promising. */
  void tick();

  /** Notes that it may go unheard for longer than the cluster waits, until the task is run. */
  Runnable beginSilence();

  /** Notes that the clock that stamps its events may be this wrong, until the task is run. */
  Runnable beginWrongClock(Duration error);

  /** Allows a gap of its types that reaches this far back, which excuses no lost event. */
  void allowClockGap(Duration reach);

  /** Notes what a fault of the cluster may cost it, which for an emitter is nothing. */
  default void noteFaultOfCluster() {}

  /** Notes that the cluster may have forgotten events that it has answered for. */
  default void noteRestore() {}

  /** Sends no new events, and ends its source. */
  void close();

  /** Whether it is closed, and the cluster has answered for all that it sent. */
  boolean isFinished();
}
