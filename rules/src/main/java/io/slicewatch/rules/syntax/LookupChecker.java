package io.slicewatch.rules.syntax;

import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Lookup;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.syntax.Syntax.EventDecl;
import io.slicewatch.rules.syntax.Syntax.LookupDecl;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.EventSchema.Field;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks the look-ups of all events, and tells which of them a rule needs. */
final class LookupChecker {
  private static final int MAX_CHAIN = 16;

  private final Map<String, EventDecl> written;
  private final Map<String, EventDeclaration> declarations;
  private final Set<String> brokenEvents;
  private final Errors errors;
  private final Set<String> checked = new HashSet<>();

  /** The events that are being checked, each for a look-up of the one before. */
  private final List<String> chain = new ArrayList<>();

  /** By event, the number of look-ups in its longest chain. */
  private final Map<String, Integer> depths = new HashMap<>();

  /** Gives each declaration its look-ups. An event with a wrong one joins the broken ones. */
  LookupChecker(
      Map<String, EventDecl> written,
      Map<String, EventDeclaration> declarations,
      Set<String> brokenEvents,
      Errors errors) {
    this.written = written;
    this.declarations = declarations;
    this.brokenEvents = brokenEvents;
    this.errors = errors;
    written.values().forEach(this::check);
  }

  /** Gives a rule the look-ups that lead to the fields that it uses, each after those it needs. */
  Rule addTo(Rule rule) {
    Map<String, Set<String>> wanted = new LinkedHashMap<>();
    rule.eventNames().forEach(event -> want(event, rule.fieldsUsed(event), wanted));
    List<Lookup> needed = new ArrayList<>();
    wanted.forEach((event, names) ->
        declaration(event).lookups().forEach(lookup -> needed.add(lookup.takingOnly(names))));
    needed.removeIf(lookup -> lookup.taken().isEmpty());
    needed.sort((one, other) -> depth(one.event()) - depth(other.event()));
    Map<String, Expr> conditions = new HashMap<>(rule.conditions());
    for (Lookup lookup : needed) {
      Expr condition = declaration(lookup.origin()).condition();
      if (condition != null) {
        conditions.put(lookup.origin(), condition);
      }
    }
    return rule.withLookups(needed, conditions);
  }

  private void want(String event, Set<String> names, Map<String, Set<String>> wanted) {
    Set<String> all = wanted.computeIfAbsent(event, _ -> new HashSet<>());
    if (!all.addAll(names)) {
      return;
    }
    for (Lookup lookup : declaration(event).lookups().reversed()) {
      Set<String> ofOrigin = new HashSet<>();
      lookup.takingOnly(all).taken().forEach(taken -> ofOrigin.add(taken.from()));
      if (!ofOrigin.isEmpty()) {
        all.addAll(lookup.by());
        ofOrigin.addAll(lookup.by());
        want(lookup.origin(), ofOrigin, wanted);
      }
    }
  }

  private EventDeclaration declaration(String event) {
    return Objects.requireNonNull(declarations.get(event), event);
  }

  private int depth(String event) {
    return depths.getOrDefault(event, 0);
  }

  private void check(EventDecl event) {
    String name = event.name().text();
    if (!checked.add(name)) {
      return;
    }
    chain.add(name);
    for (LookupDecl declared : event.lookups()) {
      int errorsBefore = errors.count();
      EventSchema origin = origin(declared.origin());
      Lookup lookup = origin == null ? null : lookup(declared, declaration(name), origin);
      if (lookup == null || errors.count() > errorsBefore) {
        brokenEvents.add(name);
        break;
      }
      declarations.put(name, declaration(name).withLookup(lookup));
      depths.merge(name, depth(lookup.origin()) + 1, Math::max);
    }
    chain.removeLast();
  }

  /** The fields of the event that a look-up names, with those that it looks up itself. */
  private @Nullable EventSchema origin(Token name) {
    EventDecl event = written.get(name.text());
    if (event == null) {
      if (!brokenEvents.contains(name.text())) {
        errors.add(
            name,
            "unknown event " + name.describe(),
            Spelling.suggest(name.text(), written.keySet(), "declare it"));
      }
      return null;
    } else if (chain.contains(name.text())) {
      List<String> cycle = chain.subList(chain.indexOf(name.text()), chain.size());
      errors.add(
          name,
          "look-ups form a cycle: " + String.join(" -> ", cycle) + " -> " + name.text(),
          cycle.size() == 1
              ? "keep the last event's value in a variable of the rule"
              : "remove one of them, and have that event's source send the field");
      return null;
    } else if (chain.size() <= MAX_CHAIN) {
      check(event);
    }
    if (chain.size() > MAX_CHAIN || depth(name.text()) >= MAX_CHAIN) {
      errors.add(
          name,
          "a chain has at most " + MAX_CHAIN + " look-ups",
          "have one event's source send the field");
      return null;
    }
    return brokenEvents.contains(name.text()) ? null : declaration(name.text()).joined().schema();
  }

  private Lookup lookup(LookupDecl declared, EventDeclaration own, EventSchema origin) {
    EventSchema event = own.joined().schema();
    List<String> by = new ArrayList<>();
    for (Token key : declared.by()) {
      checkKey(key, event);
      checkKey(key, origin);
      if (by.contains(key.text())) {
        errors.add(key, "key " + key.describe() + " is listed twice", "keep one");
      }
      by.add(key.text());
    }
    List<Lookup.Taken> taken = new ArrayList<>();
    for (Syntax.Taken each : declared.taken()) {
      String from = each.from().text();
      String as = each.as().text();
      int field = origin.indexOf(from);
      if (field < 0) {
        reportMissing(each.from(), origin, "declare it there");
      } else if (event.indexOf(as) >= 0 || taken.stream().anyMatch(t -> t.as().name().equals(as))) {
        errors.add(
            each.as(),
            "event '%s' already has a field '%s'".formatted(event.name(), as),
            "give it another name: with %s as %s_%s".formatted(from, origin.name(), from));
      } else {
        taken.add(new Lookup.Taken(from, new Field(as, origin.fields().get(field).type())));
        if (origin.isOptional(field)) {
          taken.add(new Lookup.Taken(Field.presenceOf(from).name(), Field.presenceOf(as)));
        }
      }
    }
    return new Lookup(
        event.name(), List.copyOf(taken), origin.name(), List.copyOf(by), declared.durationNs());
  }

  private void checkKey(Token key, EventSchema event) {
    int field = event.indexOf(key.text());
    if (field < 0) {
      reportMissing(key, event, "both events need it: add '" + key.text() + ": key'");
    } else if (event.fields().get(field).type() != FieldType.KEY || event.isOptional(field)) {
      String type = event.isOptional(field) ? "optional" : event.types()[field].keyword();
      errors.add(
          key,
          "field %s of event '%s' is %s, but a look-up goes by keys"
              .formatted(key.describe(), event.name(), type),
          "declare it as '" + key.text() + ": key'");
    }
  }

  private void reportMissing(Token field, EventSchema event, String fix) {
    List<String> names = event.declaredFields().stream().map(Field::name).toList();
    errors.add(
        field,
        "event '" + event.name() + "' has no field " + field.describe(),
        Spelling.suggest(field.text(), names, fix));
  }
}
