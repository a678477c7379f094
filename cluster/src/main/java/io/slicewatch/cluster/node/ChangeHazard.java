package io.slicewatch.cluster.node;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.rules.HandoverSteps;
import io.slicewatch.rules.InheritedLookups;
import io.slicewatch.rules.LongerTotals;
import io.slicewatch.rules.LostKeys;
import io.slicewatch.rules.RepeatingTimers;
import io.slicewatch.rules.RuleChange;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.FieldPath;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.EventSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A reason to refuse a change of rules, for what it would do to live instances. It goes by the
 * texts alone, since an instance may start at any moment until the change takes effect.
 *
 * @param harm what the change would do to those rules, which are named after it
 */
record ChangeHazard(List<String> rules, String harm, String remedy) {
  private static final int MOST_NAMED_RULES = 5;
  private static final String FRESH_OR_ANEW =
      "Pass --fresh if no earlier event matters to the new text. Otherwise apply the file without"
          + " the rule and then with it: its instances are forgotten, and its past is a gap.";

  /** See {@link RuleFileMerge#displacedRules}. */
  static ChangeHazard ofDisplacing(Program present, Map<String, List<String>> rulesByFile) {
    return new ChangeHazard(
        rulesByFile.values().stream()
            .flatMap(List::stream)
            .filter(rule -> runningTexts(present, rule).anyMatch(ChangeHazard::remembers))
            .toList(),
        "the cluster already has %s, with none of the rules that you gave. Replacing that would remove"
            .formatted(String.join(" and ", rulesByFile.keySet())),
        ("If those rules are someone else's, rename your file. To remove them, first run"
                + " `slicewatch rules remove %s`.")
            .formatted(String.join(" ", rulesByFile.keySet())));
  }

  /** See {@link LostKeys}. */
  static ChangeHazard ofLosingKeys(Program present, RuleSet before, RuleSet after) {
    return new ChangeHazard(
        changedRules(present, before, after, (old, next) -> LostKeys.arePossible(old, next, after)),
        "a key could break both the old and the new text, and get no verdict, after this edit of",
        FRESH_OR_ANEW);
  }

  /** See {@link RepeatingTimers#outlastEdit}. */
  static ChangeHazard ofRepeatingTimers(Program present, RuleSet before, RuleSet after) {
    return new ChangeHazard(
        changedRules(present, before, after, RepeatingTimers::outlastEdit),
        "the old text's repeating timer would go on failing at its old pace, as suspects, after"
            + " this edit of",
        FRESH_OR_ANEW);
  }

  /** See {@link HandoverSteps#keepsOldLimitForEver}. */
  static ChangeHazard ofEndlessTotals(Program present, RuleSet before, RuleSet after) {
    return new ChangeHazard(
        changedRules(present, before, after, HandoverSteps::keepsOldLimitForEver),
        "a total that is never reset would give suspects by its old limit for ever, after this edit of",
        FRESH_OR_ANEW + " To keep the old totals too, add the new text under another name.");
  }

  /** See {@link LongerTotals}. */
  static ChangeHazard ofLongerTotals(Program present, RuleSet before, RuleSet after) {
    return new ChangeHazard(
        changedRules(present, before, after, LongerTotals::mayHideFailures),
        "a count or total would reach back to events that the old text has forgotten, so a key"
            + " could break both texts and get no verdict, after this edit of",
        "Add the new text under another name, and remove the old one once the new has run for as"
            + " long as it remembers. Or pass --fresh, and counts start again from nothing.");
  }

  /** See {@link InheritedLookups}. */
  static ChangeHazard ofLackingOrigins(Program present, RuleSet before, RuleSet after) {
    return new ChangeHazard(
        changedRules(present, before, after, ifNewest(present, InheritedLookups::areLacking)),
        "a look-up would need what the old text has not kept, so a key could break both texts and get no verdict, after this edit of",
        "Add the new text under another name, and remove the old one once the new has run for as"
            + " long as its look-ups reach. Or pass --fresh, and it starts with nothing to look up.");
  }

  /** A copy on release 0.4.0 hands no look-ups on, and its twin may come to take its state. */
  static ChangeHazard ofOlderNodes(ClusterMap map, Program present, RuleSet before, RuleSet after) {
    boolean isMixed =
        map.members().stream()
            .mapToInt(member -> member.abilities().level())
            .anyMatch(level -> level > 0 && level < Release.FOURTH_LEVEL);
    return new ChangeHazard(
        isMixed
            ? changedRules(present, before, after, ifNewest(present, InheritedLookups::arePossible))
            : List.of(),
        "a node still runs an older release, which would forget what there is to look up, after this edit of",
        "First upgrade every node. Or pass --fresh, and the new text starts with nothing to look up.");
  }

  /** Only the newest text hands its look-ups on. */
  private static BiPredicate<Rule, Rule> ifNewest(Program present, BiPredicate<Rule, Rule> test) {
    return (old, next) ->
        old.equals(present.rulesNamed(next.name()).getLast().latestText()) && test.test(old, next);
  }

  /** An old text would read another record or member than before, with no gap. */
  static ChangeHazard ofReusedNames(Program present, Program next) {
    RuleSet after = next.latest();
    List<RuleChange> changes = present.changes(present.latest(), after);
    List<String> rules = new ArrayList<>();
    for (RuleChange change : changes.subList(0, after.rules().size())) {
      // The last edit may not have its time yet, so a text that it replaced does not drain yet.
      List<RuleVersion> versions = present.rulesNamed(change.rule());
      int staying = change.kind() == RuleChange.Kind.CHANGED ? 0 : 1;
      if (versions.stream()
          .limit(Math.max(0, versions.size() - staying))
          .flatMap(version -> version.arrivals().stream())
          .filter(route -> route.appliesAt(Long.MAX_VALUE - 1))
          .map(route -> route.type().declaration())
          .anyMatch(old ->
              (reusesName(old, next) && !reusesName(old, present))
                  || respellsHeir(old, present, next)
                  || revivesField(old, present, after))) {
        rules.add(change.rule());
      }
    }
    return new ChangeHazard(
        rules,
        "this gives a former name to another event or field, or a renamed event another `from` or `like`. An old text goes by names, and would read the wrong one, in",
        "Choose a new name, or wait until `status` lists no old text. Or first apply the file without the rule: its instances are forgotten, and its past is a gap.");
  }

  /**
   * Whether an edit moves the pattern or an optional field of an event that it renames, or that has
   * been renamed. Its former name keeps the spelling, and would pass over records, or find the
   * field absent, with no gap.
   */
  private static boolean respellsHeir(EventDeclaration old, Program present, Program next) {
    if (next.latest().declarations().containsKey(old.name())) {
      return false;
    }
    EventDeclaration last = present.latestType(old.name()).declaration();
    Set<String> silent =
        IntStream.range(0, last.fieldSpellings().size())
            .filter(i ->
                last.schema().isOptional(i) || FieldPath.of(last.spelling(i)).pattern() != null)
            .mapToObj(last::spelling)
            .collect(Collectors.toSet());
    BiPredicate<EventDeclaration, String> moves =
        (before, heir) -> {
          List<String> after = next.latest().declaration(heir).fieldSpellings();
          return !before.fieldSpellings().containsAll(after)
              && before.fieldSpellings().stream()
                  .anyMatch(each -> silent.contains(each) && !after.contains(each));
        };
    Map<String, EventDeclaration> known = present.latest().declarations();
    Map<Boolean, List<String>> heirs =
        next.renames().heirsOf(old.name()).stream()
            .collect(Collectors.partitioningBy(known::containsKey));
    List<String> added =
        known.containsKey(old.name()) ? requireNonNull(heirs.get(false)) : List.of();
    return requireNonNull(heirs.get(true)).stream()
            .anyMatch(heir -> moves.test(present.latest().declaration(heir), heir))
        || (!added.isEmpty() && added.stream().allMatch(heir -> moves.test(last, heir)));
  }

  /** Whether a field that was removed comes back with another spelling. */
  private static boolean revivesField(EventDeclaration old, Program present, RuleSet after) {
    EventDeclaration next = after.declarations().get(old.name());
    Set<String> kept =
        present.latestType(old.name()).schema().fields().stream()
            .map(EventSchema.Field::name)
            .collect(Collectors.toSet());
    return next != null && next.respells(old.without(kept).withSpelling(next.spelling()));
  }

  /** Whether a declaration's name, or a field's, and what it stood for have gone different ways. */
  private static boolean reusesName(EventDeclaration old, Program program) {
    RuleSet rules = program.latest();
    EventDeclaration next = rules.declarations().get(old.name());
    if (next == null) {
      String last = program.latestType(old.name()).declaration().spelling();
      return program.renames().heirsOf(old.name()).stream()
          .anyMatch(heir -> !rules.declaration(heir).spelling().equals(last));
    } else if (!next.respells(old)) {
      return false;
    }
    for (EventSchema.Field field : old.schema().declaredFields()) {
      String spelling = old.spelling(old.schema().indexOf(field.name()));
      int now = next.schema().indexOf(field.name());
      if (now >= 0
          && !next.spelling(now).equals(spelling)
          && next.fieldSpellings().contains(spelling)) {
        return true;
      }
    }
    return !next.spelling().equals(old.spelling())
        && program.renames().heirsOf(old.name()).stream()
            .anyMatch(heir -> rules.declaration(heir).spelling().equals(old.spelling()));
  }

  /** Every version that still runs hands its keys to the new text, so each is tested with it. */
  private static List<String> changedRules(
      Program present, RuleSet before, RuleSet after, BiPredicate<Rule, Rule> isHarmful) {
    List<RuleChange> changes = present.changes(before, after);
    List<String> rules = new ArrayList<>();
    for (int i = 0; i < after.rules().size(); i++) {
      Rule next = after.rules().get(i);
      if (changes.get(i).kind() == RuleChange.Kind.CHANGED
          && runningTexts(present, next.name()).anyMatch(old -> isHarmful.test(old, next))) {
        rules.add(next.name());
      }
    }
    return rules;
  }

  /** The texts of a rule's versions that still run. A suspended rule has none. */
  private static Stream<Rule> runningTexts(Program present, String rule) {
    return present.rulesNamed(rule).stream()
        .filter(version -> version.untilNs() == Long.MAX_VALUE)
        .map(RuleVersion::latestText);
  }

  /** Whether an event can leave anything behind in a rule. */
  private static boolean remembers(Rule text) {
    return text.hasWindowsOrLookups()
        || text.states().getFirst().transitions().stream()
            .anyMatch(line -> line.target() >= 0 || !line.assignments().isEmpty());
  }

  /** Throws a {@link RuleFileMerge.BadRequest} if there is any such rule. */
  void refuse() {
    if (rules.isEmpty()) {
      return;
    }
    int named = Math.min(rules.size(), MOST_NAMED_RULES);
    throw new RuleFileMerge.BadRequest(
        "nothing was changed: %s %s%s, which may have live instances.\n%s"
            .formatted(
                harm,
                String.join(", ", rules.subList(0, named)),
                named < rules.size() ? " and " + (rules.size() - named) + " more" : "",
                remedy));
  }
}
