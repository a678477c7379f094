package io.slicewatch.rules.program;

import io.slicewatch.rules.RuleKey;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.wire.EventSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Replays a history of rule changes into rule versions, event types and routes.
 *
 * <p>A rule's key leaves out the fields that it never reads, so a rule can stay unchanged while an
 * event's declaration changes under it. Its route from the old declaration then ends, and one from
 * the new declaration starts, at the time of the change. A replaced version keeps the declarations
 * that it had when it was replaced.
 */
final class Linker {
  final List<RuleVersion> versions = new ArrayList<>();
  final List<EventType> types = new ArrayList<>();
  final Map<String, List<EventType>> typesByName = new HashMap<>();
  final Map<String, List<RuleVersion>> versionsByName = new HashMap<>();
  private final Map<String, EventType> declared = new HashMap<>();
  private Map<String, RuleVersion> current = new HashMap<>();

  void apply(AppliedRules change) {
    declare(change.rules());
    Map<String, RuleVersion> next = new HashMap<>();
    for (Rule rule : change.rules().rules()) {
      long key = RuleKey.of(rule);
      RuleVersion version = current.remove(rule.name());
      if (version != null && version.key() != key) {
        version.drainFrom(change.fromNs());
        version = null;
      }
      if (version == null) {
        version = add(rule, key, change);
      }
      version.infoFromNs.put(change.fromNs(), rule.info());
      version.connect(declared, change.fromNs());
      next.put(rule.name(), version);
    }
    if (change.removed() != null) {
      Map<String, RuleVersion> untouched = new HashMap<>(current);
      change.removed().forEach(untouched::remove);
      untouched.values().forEach(version -> version.connect(declared, change.fromNs()));
      next.putAll(untouched);
      current.keySet().removeAll(untouched.keySet());
    }
    change.retired().forEach(index -> versions.get(index).stopAt(change.fromNs()));
    for (String removed : current.keySet()) {
      versionsByName.getOrDefault(removed, List.of()).forEach(old -> old.stopAt(change.fromNs()));
    }
    current = next;
  }

  void finish() {
    List<List<Route>> routesByType = new ArrayList<>();
    types.forEach(_ -> routesByType.add(new ArrayList<>()));
    for (RuleVersion version : versions) {
      version.routes().forEach(route -> routesByType.get(route.type().index()).add(route));
    }
    types.forEach(type -> type.connect(routesByType.get(type.index())));
  }

  private void declare(RuleSet rules) {
    for (EventSchema schema : rules.events().values()) {
      declared.put(schema.name(), typeFor(schema));
    }
  }

  private EventType typeFor(EventSchema schema) {
    List<EventType> named = typesByName.computeIfAbsent(schema.name(), _ -> new ArrayList<>());
    for (EventType type : named) {
      if (type.schema().fields().equals(schema.fields())) {
        return type;
      }
    }
    EventType type = new EventType(types.size(), schema);
    types.add(type);
    named.add(type);
    return type;
  }

  private RuleVersion add(Rule rule, long key, AppliedRules change) {
    Set<String> accepted = new HashSet<>();
    for (var trigger : rule.triggers()) {
      if (change.acceptedTypes().contains(trigger.event())) {
        accepted.add(trigger.event());
      }
    }
    RuleVersion version = new RuleVersion(versions.size(), key, rule, change.fromNs(), accepted);
    versions.add(version);
    versionsByName.computeIfAbsent(rule.name(), _ -> new ArrayList<>()).add(version);
    return version;
  }
}
