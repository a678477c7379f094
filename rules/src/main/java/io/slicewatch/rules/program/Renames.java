package io.slicewatch.rules.program;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells which events have taken over from a name, by the history of spellings.
 *
 * <p>Tokens and sources list their events by name, but JSON is read by its spelling. So an event
 * that a change gives another's spelling is that one's <em>heir</em>: it gets the same records.
 * That is so when an event is renamed and keeps its {@code from}, or is split with {@code if}.
 */
public final class Renames {
  public static final Renames NONE = new Renames(List.of(), List.of(), RuleSet.EMPTY);

  /**
   * The changes for which a name had a spelling. Leaving the files does not end that, since a
   * history does not say when an event did.
   */
  private static final class Tenure {
    final String name;
    final String spelling;
    final int from;
    int until = Integer.MAX_VALUE;

    Tenure(String name, String spelling, int from) {
      this.name = name;
      this.spelling = spelling;
      this.from = from;
    }

    boolean passesTo(Tenure other) {
      return from < other.from && other.from <= until;
    }
  }

  private final Map<String, EventDeclaration> declared;
  private final Map<String, List<Tenure>> byName = new HashMap<>();
  private final Map<String, List<Tenure>> bySpelling = new HashMap<>();
  private final Map<String, Set<String>> heirsByName = new ConcurrentHashMap<>();
  private final boolean isEmpty;

  Renames(List<FormerDeclarations.Spelt> former, List<AppliedRules> history, RuleSet latest) {
    declared = latest.declarations();
    for (FormerDeclarations.Spelt each : former) {
      add(each.name(), each.spelling(), each.from()).until = each.until();
    }
    for (int change = 0; change < history.size(); change++) {
      for (EventDeclaration event : history.get(change).rules().declarations().values()) {
        note(event, change);
      }
    }
    isEmpty =
        bySpelling.values().stream().allMatch(all -> all.getFirst().from == all.getLast().from);
  }

  private void note(EventDeclaration event, int change) {
    List<Tenure> own = byName.computeIfAbsent(event.name(), _ -> new ArrayList<>());
    if (!own.isEmpty()) {
      if (own.getLast().spelling.equals(event.spelling())) {
        return;
      }
      own.getLast().until = change;
    }
    add(event.name(), event.spelling(), change);
  }

  private Tenure add(String name, String spelling, int from) {
    Tenure tenure = new Tenure(name, spelling, from);
    byName.computeIfAbsent(name, _ -> new ArrayList<>()).add(tenure);
    bySpelling.computeIfAbsent(spelling, _ -> new ArrayList<>()).add(tenure);
    return tenure;
  }

  /** What the newest files do not show of a history of this many changes, oldest first. */
  List<FormerDeclarations.Spelt> former(int changes) {
    return byName.values().stream()
        .flatMap(List::stream)
        .filter(each -> !isShownByFiles(each))
        .sorted(Comparator.<Tenure>comparingInt(each -> each.from).thenComparing(each -> each.name))
        .map(each ->
            new FormerDeclarations.Spelt(
                each.name,
                each.spelling,
                each.from - changes,
                each.until == Integer.MAX_VALUE ? each.until : each.until - changes))
        .toList();
  }

  private boolean isShownByFiles(Tenure tenure) {
    return bySpelling.getOrDefault(tenure.spelling, List.of()).stream()
        .allMatch(each ->
            each.from == tenure.from
                && declared.containsKey(each.name)
                && byName.getOrDefault(each.name, List.of()).size() == 1);
  }

  /** Whether any file has had an event of this name, if only before a restore. */
  public boolean wasEverDeclared(String name) {
    return byName.containsKey(name);
  }

  /** If this is true, no name has an heir. */
  public boolean isEmpty() {
    return isEmpty;
  }

  /** The events of the newest files that have taken over from this name, at any remove. */
  public Set<String> heirsOf(String name) {
    Set<String> all = allHeirsOf(name);
    return all.isEmpty()
        ? all
        : all.stream().filter(declared::containsKey).collect(toUnmodifiableSet());
  }

  /** Also those that have left the files since. */
  private Set<String> allHeirsOf(String name) {
    return isEmpty || !byName.containsKey(name)
        ? Set.of()
        : heirsByName.computeIfAbsent(name, this::findHeirs);
  }

  private Set<String> findHeirs(String name) {
    Set<String> found = new HashSet<>(Set.of(name));
    Deque<String> due = new ArrayDeque<>(found);
    while (!due.isEmpty()) {
      for (Tenure own : byName.getOrDefault(due.remove(), List.of())) {
        for (Tenure other : bySpelling.getOrDefault(own.spelling, List.of())) {
          if ((own.passesTo(other) || isTakenBack(own, other)) && found.add(other.name)) {
            due.add(other.name);
          }
        }
      }
    }
    found.remove(name);
    return Set.copyOf(found);
  }

  /** Whether a rename has been undone, so that the older name is the heir. */
  private boolean isTakenBack(Tenure own, Tenure older) {
    return older.passesTo(own)
        && older.until == Integer.MAX_VALUE
        && !declared.containsKey(own.name);
  }

  /** The heirs of any of these names. */
  public Set<String> heirsOf(Collection<String> names) {
    Set<String> heirs = new TreeSet<>();
    names.forEach(name -> heirs.addAll(heirsOf(name)));
    return heirs;
  }

  /**
   * Whether a sender of JSON that lists these names has this type. It has their heirs, and the
   * former names under which its backlog is read and old texts get its events.
   */
  public boolean covers(Collection<String> names, String type) {
    return names.contains(type)
        || (!isEmpty && names.stream().anyMatch(name -> allHeirsOf(name).contains(type)))
        || (!declared.containsKey(type) && allHeirsOf(type).stream().anyMatch(names::contains));
  }

  /**
   * The events that an emitter of these types sends under a name which the files no longer have.
   * Its events go by their names, so none of them reaches the heir.
   */
  public Set<String> missedBy(Collection<String> emitted) {
    Set<String> missed =
        heirsOf(emitted.stream().filter(name -> !declared.containsKey(name)).toList());
    missed.removeIf(emitted::contains);
    return missed;
  }
}
