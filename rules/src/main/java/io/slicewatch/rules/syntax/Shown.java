package io.slicewatch.rules.syntax;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Transition.Assignment;
import io.slicewatch.rules.ast.Variable;
import io.slicewatch.rules.syntax.Syntax.LineDecl;
import io.slicewatch.rules.syntax.Syntax.RuleDecl;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks the names that a rule lists after {@code show}. One that is a field becomes a variable,
 * which is set by the lines that start an instance.
 */
final class Shown {
  private final RuleDecl declared;
  private final Triggers triggers;
  private final Errors errors;
  private final Map<Token, Expr.VariableRef> fields = new LinkedHashMap<>();

  Shown(RuleDecl declared, Triggers triggers, Errors errors) {
    this.declared = declared;
    this.triggers = triggers;
    this.errors = errors;
  }

  boolean includes(Token variable) {
    return declared.shown().stream().anyMatch(name -> name.text().equals(variable.text()));
  }

  /** Adds a variable for each name that is not one already. */
  void declareFields(List<Variable> variables) {
    for (Token name : declared.shown()) {
      boolean isVariable = variables.stream().anyMatch(each -> each.name().equals(name.text()));
      FieldType type = isVariable ? null : typeOfField(name);
      if (type != null) {
        fields.put(name, new Expr.VariableRef(variables.size(), name.text(), type));
        variables.add(new Variable(name.text(), type, zero(type), true, true));
      }
    }
  }

  /** What a line has to set besides its own assignments. */
  List<Assignment> assignments(LineDecl line, TermChecker terms) {
    List<Assignment> assignments = new ArrayList<>();
    if (!fields.isEmpty() && openingLines().contains(line)) {
      fields.forEach((name, variable) -> {
        Expr value =
            terms.check(
                new Syntax.Name(name),
                variable.type(),
                name.describe(),
                "give it one type in all the events that start an instance");
        if (value != null) {
          assignments.add(new Assignment(variable, value));
        }
      });
    }
    return assignments;
  }

  private List<LineDecl> openingLines() {
    return declared.machine().states().stream()
        .filter(state ->
            state.equals(declared.machine().states().getFirst())
                || (declared.form() != null && state.name().is(FormMachine.OVERDUE)))
        .flatMap(state -> state.on().stream())
        .filter(line -> line.target() != null && !line.target().is("done"))
        .toList();
  }

  private @Nullable FieldType typeOfField(Token name) {
    List<EventSchema> events =
        openingLines().stream()
            .flatMap(line -> line.events().stream())
            .map(triggers::schema)
            .filter(Objects::nonNull)
            .toList();
    if (!events.isEmpty() && events.stream().allMatch(event -> event.indexOf(name.text()) >= 0)) {
      return events.getFirst().fields().get(events.getFirst().indexOf(name.text())).type();
    }
    if (!declared.broken()) {
      errors.add(
          name,
          name.describe()
              + " is neither a variable, nor a field of every event that starts an instance",
          "copy the value into a variable with 'set', and show that; a failing event's own fields are always shown");
    }
    return null;
  }

  private static Expr.Literal zero(FieldType type) {
    return switch (type) {
      case KEY, TEXT -> new Expr.TextLiteral("");
      case INT -> new Expr.IntLiteral(0);
      case DECIMAL -> new Expr.DecimalLiteral(0);
      case BOOL -> new Expr.BoolLiteral(false);
    };
  }
}
