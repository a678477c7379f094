package io.slicewatch.rules.syntax;

import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.FieldPath;
import io.slicewatch.rules.syntax.Syntax.FieldDecl;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks one event's fields and its condition, and builds its declaration. */
final class EventChecker {
  private EventChecker() {}

  static EventDeclaration check(Syntax.EventDecl event, Errors errors) {
    List<EventSchema.Field> fields = new ArrayList<>();
    List<String> spellings = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (FieldDecl declared : event.fields()) {
      Token name = declared.field().name();
      if (!names.add(name.text())) {
        errors.add(name, "field " + name.describe() + " is declared twice", "");
      } else if (spellings.contains(declared.wholeSpelling())) {
        errors.add(declared.spelling(), "another field is spelled like this too", "keep one");
      } else if (declared.pattern() != null) {
        checkPattern(declared, declared.pattern(), errors);
      } else if (declared.isSum()) {
        checkSum(declared, event.items(), errors);
      }
      fields.add(new EventSchema.Field(name.text(), declared.field().type()));
      spellings.add(declared.wholeSpelling());
    }
    for (FieldDecl declared : event.fields()) {
      if (declared.isOptional()) {
        fields.add(EventSchema.Field.presenceOf(declared.field().name().text()));
        spellings.add(declared.wholeSpelling());
      }
    }
    Token items = event.items();
    if (items != null) {
      checkItems(event, items, errors);
    }
    EventSchema schema = new EventSchema(event.name().text(), fields);
    Syntax.Term condition = event.condition();
    return new EventDeclaration(
        schema,
        event.spelling().text(),
        items == null ? null : items.text(),
        List.copyOf(spellings),
        namesOf(event, FieldDecl::isNew),
        namesOf(event, FieldDecl::isSum),
        condition == null ? null : condition(condition, schema, errors),
        List.of());
  }

  /** Checks an {@code if} that may read only the fields of one event. */
  static @Nullable Expr condition(Syntax.Term term, EventSchema event, Errors errors) {
    TermChecker terms = new TermChecker(Map.of(), List.of(event), List.of(), false, errors);
    terms.setSubject(event);
    return condition(term, terms, errors);
  }

  static @Nullable Expr condition(Syntax.Term term, TermChecker terms, Errors errors) {
    Expr condition = terms.check(term, FieldType.BOOL, "an 'if'", "compare it with something");
    if (condition == null) {
      return null;
    }
    condition.forEach(part -> {
      if (part instanceof Expr.Time) {
        errors.add(
            term.token(),
            "this 'if' reads only the event's fields, and not 'time'",
            "test the time in a line of a state");
      }
    });
    return Saturation.markOfFields(condition);
  }

  private static void checkPattern(FieldDecl declared, Token pattern, Errors errors) {
    String text = pattern.text();
    if (declared.isSum() || declared.field().type() == FieldType.BOOL) {
      errors.add(pattern, "a sum or a bool cannot be part of a text", "leave out 'like'");
    } else if (!text.contains(FieldPath.VALUE)
        || text.indexOf(FieldPath.VALUE) != text.lastIndexOf(FieldPath.VALUE)) {
      errors.add(
          pattern,
          "a pattern has one {}, where the value is",
          "write * for other parts that vary, as in \"/shops/*/orders/{}\"");
    }
  }

  private static void checkItems(Syntax.EventDecl event, Token items, Errors errors) {
    String array = items.text();
    if (!array.matches("[^\\[\\]\0]+") && new FieldPath(array, null).array() == null) {
      errors.add(items, "'each' names one array, with no []", "write each \"items\"");
      return;
    }
    for (FieldDecl field : event.fields()) {
      String spelling = field.spelling().text();
      String rest = FieldPath.insideItem(spelling, array);
      if (!field.isSum()
          && spelling.contains(EventDeclaration.EACH)
          && (rest == null || !FieldPath.leadsToOneValue(rest))) {
        errors.add(
            field.spelling(),
            "only \"" + array + "[]\" stands for the item",
            "write \"%s[].NAME\" for a member of it, or give an index".formatted(array));
      }
    }
  }

  private static void checkSum(FieldDecl declared, @Nullable Token items, Errors errors) {
    String spelling = declared.spelling().text();
    String rest = FieldPath.insideItem(spelling, items == null ? null : items.text());
    String path = rest != null && rest.contains(EventDeclaration.EACH) ? "item" + rest : spelling;
    if (!TermChecker.isNumber(declared.field().type())) {
      errors.add(declared.field().name(), "a sum is a number", "declare it as int or decimal");
    } else if (!path.matches("[^\\[\\]]+\\[](\\.[^\\[\\]]+|\\[])*+")) {
      errors.add(
          declared.spelling(),
          "a sum names an array, and then what to add of each member",
          "write from sum \"legs[].amount\", or \"amounts[]\" for an array of numbers");
    }
  }

  private static Set<String> namesOf(Syntax.EventDecl event, Predicate<FieldDecl> test) {
    return event.fields().stream()
        .filter(test)
        .map(field -> field.field().name().text())
        .collect(Collectors.toUnmodifiableSet());
  }
}
