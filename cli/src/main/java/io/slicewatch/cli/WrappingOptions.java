package io.slicewatch.cli;

import io.slicewatch.traces.Assumption;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that take events out of the JSON that wraps them. */
final class WrappingOptions {
  @Option(
      names = "--events-in",
      paramLabel = "NAME",
      description = "The member of each object that holds its event, or an array of them.")
  @Nullable String eventsIn;

  // Reads a database's changes as events with no other option. It is off because the format cannot
  // be guessed: a plain event may have the envelope's members too. Use it for what Debezium wrote.
  // See journal/debezium.md.
  @Option(
      names = "--debezium",
      description = "Read changes of rows in Debezium's envelope. Each has its table as its type.")
  boolean isDebezium;

  // Lets records be judged that say too little themselves. Nothing is assumed by default, because a
  // wrong assumption gives false violations. State what is true. See journal/debezium.md.
  @Option(
      names = "--assume",
      paramLabel = "FACT",
      split = ",",
      description =
          "What the records cannot show: ${COMPLETION-CANDIDATES}. The command names those that it needs.")
  Set<Assumption> assumed = Set.of();
}
