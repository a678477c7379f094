package io.slicewatch.traces;

import static java.util.stream.Collectors.joining;

import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;

/**
 * Decides what an operator must have stated before a database's changes can be judged. That depends
 * only on the kind of its log and format, and never on a change's own time. See
 * journal/debezium.md.
 */
public final class RequiredAssumptions {
  /** These connectors' times may be cut to the second. */
  private static final Set<String> OF_WHOLE_SECONDS =
      Set.of("mysql", "mariadb", "vitess", "mongodb", "oracle", "informix");

  private RequiredAssumptions() {}

  /**
   * Says why a change cannot be judged, and what to state, unless it can.
   *
   * @param hasWholeSeconds whether its time gets the bound of one that was cut to the second
   */
  public static Optional<String> refusalOf(
      RowChange change, TraceOptions options, boolean hasWholeSeconds) {
    Set<Assumption> missing = requiredBy(change, options.timeColumn(), hasWholeSeconds);
    missing.removeAll(options.assumed());
    if (missing.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        "changes of %s can give false violations, unless you state that %s. If that is so, add --assume %s.%s%s"
            .formatted(
                change.database(),
                missing.stream().map(Assumption::meaning).collect(joining("; and that ")),
                missing.stream().map(Assumption::toString).collect(joining(",")),
                missing.contains(Assumption.EXACT_TIMES)
                    ? " For times in whole seconds, give `slicewatch kafka` --whole-seconds in place of exact-times."
                    : "",
                change.database().equals("mysql")
                        && (missing.contains(Assumption.EXACT_TIMES)
                            || missing.contains(Assumption.QUICK_COMMITS))
                    ? " MySQL 8 gives the exact time of each commit with gtid_mode=ON, and otherwise the second of each statement."
                    : ""));
  }

  private static Set<Assumption> requiredBy(
      RowChange change, String timeColumn, boolean hasWholeSeconds) {
    Set<Assumption> required = EnumSet.noneOf(Assumption.class);
    if (change.isSnapshot()) {
      // It comes from a query, and has the connector's clock.
      return required;
    }
    String database = change.database();
    if (change.isOfBinlog()) {
      required.add(Assumption.NO_XA);
      required.add(Assumption.NO_CASCADES);
      if (change.lacksTypes()) {
        // Any value may then be the default that a zero date was replaced by.
        required.add(Assumption.NO_ZERO_DATES);
      }
    }
    if (!timeColumn.equals("time") && !timeColumn.startsWith("source.ts_")) {
      return required;
    }
    // Releases of MySQL whose GTIDs come with whole seconds do not log the time of a commit.
    boolean hasCommitTime = database.equals("mysql") && change.hasGtid() && !hasWholeSeconds;
    if ((change.isOfBinlog() && !hasCommitTime) || database.equals("oracle")) {
      required.add(Assumption.QUICK_COMMITS);
    }
    if (OF_WHOLE_SECONDS.contains(database) && !hasWholeSeconds) {
      required.add(Assumption.EXACT_TIMES);
    }
    return required;
  }
}
