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
import io.slicewatch.rules.syntax.RuleCompiler;
import io.slicewatch.rules.syntax.RuleFile;
import io.slicewatch.rules.syntax.TeamNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Refuses a change of rules that takes what is another team's, or more than a quota allows. */
final class TeamBounds {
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
  void check(String team, Settings settings, RuleSet before, RuleSet after) {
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
