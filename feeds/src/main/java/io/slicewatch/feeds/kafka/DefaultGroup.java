package io.slicewatch.feeds.kafka;

import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A cluster's default group has one position in each log, however the group is named. Release 0.2.0
 * kept another under its full name, if the operator gave that.
 */
final class DefaultGroup {
  /** Its positions are usually kept under this name. */
  static final String NAME = "slicewatch";

  private DefaultGroup() {}

  /**
   * Gives the name under which a log has been read furthest, and closes it under the other.
   *
   * @param logUnder gives the log as it is kept under a name
   */
  static String keeperOf(
      String fullName,
      Function<String, RelayedLog> logUnder,
      Relay relay,
      Consumer<RelayedLog> close) {
    long named = positionOf(logUnder.apply(fullName), relay);
    if (named == RelayBatch.NO_POSITION) {
      return NAME;
    }
    long usual = positionOf(logUnder.apply(NAME), relay);
    if (usual != RelayBatch.NO_POSITION) {
      close.accept(logUnder.apply(named > usual ? NAME : fullName));
    }
    return named > usual ? fullName : NAME;
  }

  /**
   * Asks with no types, which any token allows. Rules wait for a log that its token keeps out, and
   * this one may never be used.
   */
  private static long positionOf(RelayedLog log, Relay relay) {
    return relay
        .ask(new RelayedLog(log.name(), log.incarnation(), List.of(), log.layout(), 0, null, null))
        .position();
  }
}
