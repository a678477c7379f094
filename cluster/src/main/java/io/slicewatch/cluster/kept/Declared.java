package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.EventSchema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Since when JSON has been read as an event's present declaration needs. Lanes get no more of a
 * posted event than is declared at the time.
 *
 * @param addedNs the same for each field that some earlier declaration lacked
 */
public record Declared(long sinceNs, Map<String, Long> addedNs) {
  /** Since when all of some fields have been kept. */
  public long sinceNs(Collection<String> fields) {
    return fields.stream()
        .map(field -> addedNs.getOrDefault(field, sinceNs))
        .reduce(sinceNs, Math::max);
  }

  /** One stretch of an event's history. */
  private record Version(long fromNs, EventDeclaration event, boolean followsUnbroken) {}

  /** Works it out for every event of a program, which was built from these changes. */
  public static Map<String, Declared> of(List<Change> changes, Program program) {
    Map<String, List<Version>> versions = new TreeMap<>();
    Set<String> listed = new HashSet<>();
    for (int i = 0; i < program.history().size(); i++) {
      AppliedRules applied = program.history().get(i);
      Map<String, EventDeclaration> events = applied.rules().declarations();
      if (applied.removed() == null) {
        listed.retainAll(events.keySet());
      } else if (changes.get(i).level() < Release.SECOND_LEVEL) {
        // Such an edit does not say which events it removed.
        versions
            .values()
            .forEach(all -> all.add(new Version(applied.fromNs(), all.getLast().event, false)));
      } else {
        Objects.requireNonNull(changes.get(i).edit()).removedEvents().forEach(listed::remove);
      }
      events.forEach((name, event) ->
          versions
              .computeIfAbsent(name, _ -> new ArrayList<>())
              .add(new Version(applied.fromNs(), event, !listed.add(name))));
    }
    Map<String, Declared> declared = new TreeMap<>();
    versions.forEach((name, all) -> declared.put(name, of(all)));
    return declared;
  }

  private static Declared of(List<Version> versions) {
    EventDeclaration present = versions.getLast().event;
    Map<String, Long> addedNs = new TreeMap<>();
    for (EventSchema.Field field : present.schema().declaredFields()) {
      if (!versions.stream().allMatch(each -> each.event.schema().fields().contains(field))) {
        addedNs.put(
            field.name(),
            holdsSinceNs(versions, event -> event.schema().indexOf(field.name()) >= 0));
      }
    }
    return new Declared(holdsSinceNs(versions, present::takesNoMoreRecordsThan), addedNs);
  }

  private static long holdsSinceNs(List<Version> versions, Predicate<EventDeclaration> test) {
    int first = versions.size() - 1;
    while (versions.get(first).followsUnbroken && test.test(versions.get(first - 1).event)) {
      first--;
    }
    return versions.get(first).fromNs;
  }
}
