package io.slicewatch.rules.syntax;

import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.ast.Window;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Checks one rule's windows, and says what each of its lines can read of them. */
final class WindowChecker {
  /** A window as one line finds it. */
  record InLine(Window window, boolean mayBeAbsent) {}

  final Map<String, Window> windows = new LinkedHashMap<>();

  /** The windows that have an {@code if} of their own. */
  private final Set<String> conditional = new HashSet<>();

  private final List<String> parameters;
  private final Triggers triggers;
  private final Map<String, EventDeclaration> declarations;
  private final Errors errors;

  WindowChecker(
      List<String> parameters,
      Triggers triggers,
      Map<String, EventDeclaration> declarations,
      Errors errors) {
    this.parameters = parameters;
    this.triggers = triggers;
    this.declarations = declarations;
    this.errors = errors;
  }

  /** Adds a window. One with an error is added too, so that its readers get no second one. */
  void declare(Syntax.WindowDecl declared) {
    List<EventSchema> events =
        declared.events().stream().map(triggers::schema).filter(Objects::nonNull).toList();
    Map<Trigger, Window.Feed> feeds = new LinkedHashMap<>();
    for (Syntax.EventRef ref : declared.events()) {
      Trigger trigger = triggers.resolve(ref);
      if (trigger != null && !bindsAll(trigger)) {
        errors.add(
            ref.name(),
            "a window's event binds all the parameters, and " + lacks(trigger),
            "add that key to the event, or remove it after 'per'");
      } else if (trigger != null) {
        feeds.put(trigger, feed(declared, trigger, events));
      }
    }
    FieldType type =
        feeds.values().stream()
            .map(Window.Feed::field)
            .filter(Objects::nonNull)
            .map(Expr::type)
            .findFirst()
            .orElse(FieldType.INT);
    String name = declared.name().text();
    windows.put(
        name,
        new Window(
            name, declared.kind(), type, List.copyOf(feeds.values()), declared.durationNs()));
    if (declared.condition() != null) {
      conditional.add(name);
    }
  }

  private Window.Feed feed(Syntax.WindowDecl declared, Trigger trigger, List<EventSchema> events) {
    EventDeclaration event = Objects.requireNonNull(declarations.get(trigger.event()));
    TermChecker terms = new TermChecker(Map.of(), events, List.of(), false, errors);
    terms.setSubject(event.schema());
    terms.assume(event.condition(), true);
    Expr own =
        declared.condition() == null
            ? null
            : EventChecker.condition(declared.condition(), terms, errors);
    terms.assume(own, true);
    Token name = declared.field();
    Expr value = name == null ? null : terms.check(new Syntax.Name(name));
    Expr.FieldRef field =
        value instanceof Expr.FieldRef read && TermChecker.isNumber(read.type()) ? read : null;
    if (name != null && value != null && field == null) {
      errors.add(
          name,
          "'" + declared.kind().word() + "' takes a field that is a number",
          "name an int or a decimal field, or use count");
    }
    return new Window.Feed(trigger, field, Expr.both(event.condition(), own));
  }

  /** What a line for a trigger can read, by name. */
  Map<String, InLine> readableWith(Trigger trigger) {
    Map<String, InLine> readable = new LinkedHashMap<>();
    windows.forEach((name, window) -> {
      boolean hasOwnEvent = window.feedOf(trigger) != null && !conditional.contains(name);
      readable.put(name, new InLine(window, window.kind().mayBeAbsent() && !hasOwnEvent));
    });
    return readable;
  }

  boolean bindsAll(Trigger trigger) {
    return trigger.fieldByParameter().size() == parameters.size();
  }

  /** Says which parameter a trigger does not bind. */
  String lacks(Trigger trigger) {
    String missing =
        parameters.stream()
            .filter(name -> !trigger.fieldByParameter().containsKey(name))
            .findFirst()
            .orElseThrow();
    return "'" + trigger.event() + "' lacks '" + missing + "'";
  }
}
