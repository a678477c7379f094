package io.slicewatch.server.api;

import static java.util.Objects.requireNonNull;

import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Events that have ever shared a spelling, which is usually one alone, and the changes that bear on
 * how they are read. A backlog may be of any age, so no such change is left out. Going by families
 * keeps one team's edits from adding to the work for all other events.
 */
final class SpellingFamily {
  /** Each of the last changes is a step, so that its events are read for just its own versions. */
  private static final int LAST_CHANGES = 32;

  /**
   * The family as a change left it.
   *
   * @param change its index in the program's history
   * @param declared each event's last declaration so far, the most recently listed last
   * @param listed the events that the files have
   */
  record Step(int change, SequencedMap<String, EventDeclaration> declared, Set<String> listed) {}

  private final SequencedMap<String, EventDeclaration> declared = new LinkedHashMap<>();
  private final Set<String> listed = new HashSet<>();
  private final List<Step> steps = new ArrayList<>();

  private SpellingFamily() {}

  static List<SpellingFamily> allOf(Program program) {
    List<AppliedRules> history = program.history();
    Map<String, SpellingFamily> byName = familiesByName(history);
    Set<SpellingFamily> all = new LinkedHashSet<>(byName.values());
    for (int i = 0; i < history.size(); i++) {
      AppliedRules change = history.get(i);
      boolean isWhole = change.removed() == null;
      boolean isStep = i == 0 || i >= history.size() - LAST_CHANGES;
      if (isWhole) {
        all.forEach(family -> family.listed.clear());
      }
      Set<SpellingFamily> touched = new HashSet<>();
      for (EventDeclaration event : change.rules().declarations().values()) {
        SpellingFamily family = requireNonNull(byName.get(event.name()));
        family.declared.putLast(event.name(), event);
        family.listed.add(event.name());
        touched.add(family);
      }
      for (SpellingFamily family : isWhole || isStep ? all : touched) {
        if (isStep || family.hasChanged()) {
          family.steps.add(
              new Step(i, new LinkedHashMap<>(family.declared), Set.copyOf(family.listed)));
        }
      }
    }
    return List.copyOf(all);
  }

  private static Map<String, SpellingFamily> familiesByName(List<AppliedRules> history) {
    Map<String, Set<String>> spellingsByName = new LinkedHashMap<>();
    Map<String, Set<String>> namesBySpelling = new HashMap<>();
    for (AppliedRules change : history) {
      for (EventDeclaration event : change.rules().declarations().values()) {
        spellingsByName.computeIfAbsent(event.name(), _ -> new HashSet<>()).add(event.spelling());
        namesBySpelling.computeIfAbsent(event.spelling(), _ -> new HashSet<>()).add(event.name());
      }
    }
    Map<String, SpellingFamily> byName = new LinkedHashMap<>();
    for (String first : spellingsByName.keySet()) {
      SpellingFamily family = new SpellingFamily();
      for (List<String> due = new ArrayList<>(List.of(first)); !due.isEmpty(); ) {
        String name = due.removeLast();
        if (byName.putIfAbsent(name, family) == null) {
          for (String spelling : spellingsByName.getOrDefault(name, Set.of())) {
            due.addAll(namesBySpelling.getOrDefault(spelling, Set.of()));
            namesBySpelling.remove(spelling);
          }
        }
      }
    }
    return byName;
  }

  private boolean hasChanged() {
    return !declared.equals(steps.getLast().declared) || !listed.equals(steps.getLast().listed);
  }

  List<Step> steps() {
    return steps;
  }
}
