package io.slicewatch.server.api;

import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.program.Program;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes one rule's state machine, for drawing it. */
final class MachineRoutes {
  /**
   * One line of a state.
   *
   * @param events those that it takes; none for a timer
   * @param to a state, or {@code done}; absent if it has no arrow
   */
  record Line(String label, List<String> events, boolean fails, @Nullable String to) {}

  record Box(String name, List<Line> lines) {}

  record Machine(
      String name,
      String version,
      List<String> parameters,
      String about,
      String text,
      List<Box> states) {}

  private final ClusterAccess cluster;

  MachineRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<HttpRoute> routes() {
    return List.of(
        HttpRoute.read(
            "/v1/machine",
            call -> {
              // A node that is starting says so at once, without a wait for the controller.
              var _ = cluster.viewWithRules();
              return cluster.whenCurrent(this::describe).handle(call);
            }));
  }

  private Answer describe(Call call) {
    String name = Call.required(call.parameter("rule"), "rule");
    Program program = RulesInForce.programOf(cluster.viewWithRules());
    Rule rule =
        program.latest().rules().stream()
            .filter(candidate -> candidate.name().equals(name))
            .findFirst()
            .orElseThrow(() -> {
              var _ = cluster.readyView();
              return new HttpFailure(404, "no rule of this name is in force");
            });
    List<Box> states =
        rule.states().stream()
            .map(state ->
                new Box(
                    state.name(),
                    state.transitions().stream().map(line -> describe(rule, state, line)).toList()))
            .toList();
    String version = HexFormat.of().toHexDigits(program.rulesNamed(name).getLast().key());
    return Answer.json(
        new Machine(name, version, rule.parameters(), rule.info().about(), rule.text(), states));
  }

  private static Line describe(Rule rule, State state, Transition line) {
    String to =
        switch (line.target()) {
          case Transition.STAY -> null;
          case Transition.DONE -> "done";
          default -> rule.states().get(line.target()).name();
        };
    List<String> events = line.triggers().stream().map(Trigger::event).toList();
    return new Line(RuleText.label(state, line), events, line.failure() != null, to);
  }
}
