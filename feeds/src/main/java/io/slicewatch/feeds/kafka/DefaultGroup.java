package io.slicewatch.feeds.kafka;

import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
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
    long named = relay.ask(logUnder.apply(fullName)).position();
    if (named == RelayBatch.NO_POSITION) {
      return NAME;
    }
    long usual = relay.ask(logUnder.apply(NAME)).position();
    if (usual != RelayBatch.NO_POSITION) {
      close.accept(logUnder.apply(named > usual ? NAME : fullName));
    }
    return named > usual ? fullName : NAME;
  }
}
