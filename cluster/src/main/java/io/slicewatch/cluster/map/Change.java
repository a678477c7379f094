package io.slicewatch.cluster.map;

import io.slicewatch.rules.syntax.TeamNames;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A change of rules, lanes or level. Every lane logs a marker and reports its time; the controller
 * then fixes {@code effectiveNs}; every lane reports which event types it accepted before that
 * time; and then the change is in force.
 *
 * @param number counts from 0, which is the cluster's founding
 * @param ruleFiles the text of the cluster's rules from this change on, by file name. Of an old
 *     change the map may keep only the {@code edit}, and this is then empty
 * @param edit how the rules differ from those before, or null if most of them do
 * @param retired the indexes of replaced rule versions that have no instance left, and stop here
 * @param earlyStopsNs by index, where each version of a removed rule stops that was too far behind
 *     to reach its removal
 * @param suspended by name, why each of these files' rules does not run from this change on
 * @param fresh whether the operator declared that new and changed rules have no past
 * @param effectiveNs 1 ns after the greatest marker, or {@link #UNDECIDED}
 * @param typesBefore the event types that {@linkplain PastTypes#forChange have a past}
 * @param adjusts whether an edit of only messages and limits applies in place. A change that
 *     release 0.1.0 stored lacks this, and must link to the versions that it did then
 * @param placesByOwnKey see {@link io.slicewatch.rules.program.AppliedRules#placesByOwnKey}. A
 *     change that an earlier release stored lacks this
 * @param revision null if the cluster made this change by itself, or an earlier release stored it
 * @param level the cluster's {@linkplain Release level} from this change on
 */
public record Change(
    int number,
    Map<String, String> ruleFiles,
    @Nullable RuleEdit edit,
    Set<Integer> retired,
    Map<Integer, Long> earlyStopsNs,
    Map<String, String> suspended,
    boolean fresh,
    long effectiveNs,
    Set<String> typesBefore,
    boolean inForce,
    boolean adjusts,
    boolean placesByOwnKey,
    @Nullable Revision revision,
    int level) {
  /** Why a rule is suspended that only an operator may resume. */
  public static final String SUSPENDED_BY_OPERATOR = "an operator asked for it";

  /** How the reason starts for a rule that its team's quota has suspended. */
  public static final String SUSPENDED_BY_QUOTA = "it had the largest part of ";

  /** Whether a team's token may resume a rule that is suspended for this reason. */
  public static boolean isForTeamToResume(String reason) {
    return !reason.equals(SUSPENDED_BY_OPERATOR) && !reason.startsWith(SUSPENDED_BY_QUOTA);
  }

  /** The effective time while markers are still missing. */
  public static final long UNDECIDED = Long.MAX_VALUE;

  /**
   * Earlier releases stored no early stops, suspensions or level. They had no teams either, so a
   * path of theirs that looks like a team's file is spelt another way.
   */
  public Change {
    if (!placesByOwnKey) {
      Map<String, String> files = new LinkedHashMap<>();
      ruleFiles.forEach((path, text) ->
          files.put(TeamNames.teamOfFile(path).isEmpty() ? path : "./" + path, text));
      ruleFiles = Collections.unmodifiableMap(files);
    }
    level = Math.max(level, Release.FIRST_LEVEL);
    earlyStopsNs = Objects.requireNonNullElse(earlyStopsNs, Map.of());
    suspended = Objects.requireNonNullElse(suspended, Map.of());
  }

  /** A change that is known only by its whole files. */
  public Change(
      int number,
      Map<String, String> ruleFiles,
      boolean fresh,
      long effectiveNs,
      Set<String> typesBefore,
      boolean inForce) {
    this(
        number,
        ruleFiles,
        null,
        Set.of(),
        Map.of(),
        Map.of(),
        fresh,
        effectiveNs,
        typesBefore,
        inForce,
        true,
        true,
        null,
        Release.highestLevel());
  }

  /** The size of some rule files. */
  public static long chars(Map<String, String> files) {
    return files.values().stream().mapToLong(String::length).sum();
  }

  /**
   * Whether a longer timer applies in place. That came in the same release as placing by own keys.
   */
  public boolean lengthens() {
    return placesByOwnKey;
  }

  public Change withFiles(Map<String, String> files) {
    return with(files, revision);
  }

  public Change with(Revision other) {
    return with(ruleFiles, other);
  }

  private Change with(Map<String, String> files, @Nullable Revision newRevision) {
    return new Change(
        number,
        files,
        edit,
        retired,
        earlyStopsNs,
        suspended,
        fresh,
        effectiveNs,
        typesBefore,
        inForce,
        adjusts,
        placesByOwnKey,
        newRevision,
        level);
  }

  public Change decidedAt(long timeNs) {
    return new Change(
        number,
        ruleFiles,
        edit,
        retired,
        earlyStopsNs,
        suspended,
        fresh,
        timeNs,
        typesBefore,
        inForce,
        adjusts,
        placesByOwnKey,
        revision,
        level);
  }

  public Change putInForce(Set<String> types) {
    return new Change(
        number,
        ruleFiles,
        edit,
        retired,
        earlyStopsNs,
        suspended,
        fresh,
        effectiveNs,
        types,
        true,
        adjusts,
        placesByOwnKey,
        revision,
        level);
  }
}
