package io.slicewatch.cluster.node;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.node.RuleFileMerge.BadRequest;
import io.slicewatch.cluster.teams.EventOwners;
import io.slicewatch.cluster.teams.Quota;
import io.slicewatch.cluster.teams.TeamSettings;
import io.slicewatch.rules.RuleChange;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.syntax.RuleCompiler;
import io.slicewatch.rules.syntax.RuleFile;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.wire.Protocol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Refuses a change of rules that takes what is another team's, or more than a quota allows. */
final class TeamBounds {
  /** The most event types on which a source that names none can be awaited. */
  private static final int MOST_UNLISTED_TYPES = Protocol.MAX_EVENT_TYPES / 2;

  private final Map<String, String> present;
  private final RuleFileMerge merge;
  private final Map<String, String> fileByType = new TreeMap<>();

  /**
   * Finds each event type's owner.
   *
   * @throws BadRequest if two teams declare one
   */
  TeamBounds(Map<String, String> present, RuleFileMerge merge) {
    this.present = present;
    this.merge = merge;
    if (merge.files().keySet().stream().map(TeamNames::teamOfFile).distinct().count() < 2) {
      return;
    }
    Map<String, String> kept = new TreeMap<>(merge.files());
    kept.keySet().removeAll(merge.given());
    fileByType.putAll(EventOwners.declaringFiles(kept));
    for (String file : merge.given()) {
      for (String type :
          RuleCompiler.eventsIn(new RuleFile(file, requireNonNull(merge.files().get(file))))) {
        String first = fileByType.computeIfAbsent(type, _ -> file);
        if (!ownerOf(type).equals(TeamNames.teamOfFile(file))) {
          throw new BadRequest(
              "%s declares the event '%s', which belongs to %s (%s). Use it without declaring it, or choose another name"
                  .formatted(file, type, TeamNames.describe(ownerOf(type)), first));
        }
      }
    }
  }

  /**
   * Checks the compiled files.
   *
   * @param team whose request it is
   */
  void check(String team, Settings settings, Program running, RuleSet before, RuleSet after) {
    for (Rule rule : after.rules()) {
      if (!TeamNames.teamOf(rule.name()).equals(TeamNames.teamOfFile(rule.place().file()))) {
        throw new BadRequest(
            "%s: a rule has the team of its file, so write 'rule %s'"
                .formatted(rule.place(), TeamNames.shortName(rule.name())));
      }
    }
    checkSpellings(after);
    if (!team.isEmpty()) {
      checkOthersRules(team, before, after);
      checkOthersEvents(team, running, after);
      if (before.events().size() <= MOST_UNLISTED_TYPES
          && after.events().size() > MOST_UNLISTED_TYPES) {
        throw new BadRequest(
            ("the cluster would have over %d event types, and would then refuse every source that does"
                    + " not name its own. Only an operator may apply that")
                .formatted(MOST_UNLISTED_TYPES));
      }
      TeamSettings asking = TeamSettings.find(settings, team);
      if (asking != null) {
        checkQuota(asking, Quota.RULES, rulesOf(team, before), rulesOf(team, after));
        checkQuota(asking, Quota.TEXT, charsOf(team, present), charsOf(team, merge.files()));
      }
    }
  }

  private void checkSpellings(RuleSet rules) {
    Map<String, String> typeBySpelling = new HashMap<>();
    for (EventDeclaration event : rules.declarations().values()) {
      String first = typeBySpelling.computeIfAbsent(event.spelling(), _ -> event.name());
      if (!ownerOf(first).equals(ownerOf(event.name()))) {
        throw new BadRequest(
            "the events '%s' of %s and '%s' of %s are spelt alike, so one team must declare both"
                .formatted(
                    first,
                    TeamNames.describe(ownerOf(first)),
                    event.name(),
                    TeamNames.describe(ownerOf(event.name()))));
      }
    }
  }

  private static void checkOthersRules(String team, RuleSet before, RuleSet after) {
    List<String> changed =
        RuleChange.between(before, after).stream()
            .filter(change -> change.kind() != RuleChange.Kind.UNCHANGED)
            .map(RuleChange::rule)
            .filter(rule -> !TeamNames.teamOf(rule).equals(team))
            .toList();
    if (!changed.isEmpty()) {
      throw new BadRequest(
          "this edit of an event would change rules of others: %s. Declare a new event for them to move to"
              .formatted(String.join(", ", changed)));
    }
  }

  /** A rule's key leaves out parts of a declaration that decide what its events mean. */
  private static void checkOthersEvents(String team, Program running, RuleSet after) {
    Stream<Rule> texts =
        running.rules().stream()
            .filter(version -> version.untilNs() == Long.MAX_VALUE)
            .map(RuleVersion::latestText);
    // The files also have the rules that are suspended.
    for (Rule rule : Stream.concat(texts, running.latest().rules().stream()).toList()) {
      for (String event : rule.eventNames()) {
        EventDeclaration next = after.declarations().get(event);
        if (next != null
            && !TeamNames.teamOf(rule.name()).equals(team)
            && !keepsMeaning(running.latestType(event).declaration(), next)) {
          throw new BadRequest(
              ("%s uses the event '%s', so you may only add, remove or reorder fields that it does not"
                      + " read, make them optional, or drop a 'new'. Declare a new event for it to move"
                      + " to, or have an operator apply this without --team")
                  .formatted(rule.name(), event));
        }
      }
    }
  }

  /** Whether the event, and each field that both declarations have, is read as it was. */
  private static boolean keepsMeaning(EventDeclaration old, EventDeclaration next) {
    return !next.respells(old)
        && next.schema().declaredFields().stream()
            .allMatch(field -> {
              int was = old.schema().indexOf(field.name());
              int is = next.schema().indexOf(field.name());
              return was < 0
                  || (old.isSum(was) == next.isSum(is)
                      && (old.isNewKey(was) || !next.isNewKey(is))
                      && (next.schema().isOptional(is) || !old.schema().isOptional(was)));
            });
  }

  /** A team whose quota has been lowered may still mend what it has. */
  private static void checkQuota(TeamSettings team, Quota quota, long before, long after) {
    if (after > before && !team.allows(quota, after)) {
      throw new BadRequest(after + " would be over " + team.describe(quota));
    }
  }

  private String ownerOf(String type) {
    return TeamNames.teamOfFile(fileByType.getOrDefault(type, ""));
  }

  private static long rulesOf(String team, RuleSet rules) {
    return rules.rules().stream()
        .filter(rule -> TeamNames.teamOf(rule.name()).equals(team))
        .count();
  }

  private static long charsOf(String team, Map<String, String> files) {
    return Change.chars(TeamNames.filesOf(team, files));
  }
}
