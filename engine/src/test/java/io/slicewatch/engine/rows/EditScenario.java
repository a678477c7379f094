package io.slicewatch.engine.rows;

import static io.slicewatch.engine.EngineDriver.SECOND;

import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** One rule, whose body is edited while it has events. */
abstract class EditScenario {
  final List<AppliedRules> history = new ArrayList<>();

  EngineDriver start(String body) {
    history.add(AppliedRules.always(compile(body)));
    return driverOfHistory();
  }

  EngineDriver driverOfHistory() {
    return new EngineDriver(Program.of(history, 0), PositionRange.ALL, RowEngine.FAMILY_SIZE);
  }

  void edit(EngineDriver driver, int second, String body, Set<String> past) {
    edit(driver, second, compile(body), past);
  }

  void edit(EngineDriver driver, int second, RuleSet rules, Set<String> past) {
    driver.flush();
    history.add(new AppliedRules(rules, second * SECOND, past));
    driver.engine.setProgram(Program.of(history, 0));
  }

  static void emit(EngineDriver driver, int second, String type, long n) {
    driver.emit(second * SECOND, type, "k", "x", "n", n);
  }

  static RuleSet compile(String body) {
    return RuleSet.compile(
        "event a(k: key, n: int) event b(k: key) event c(k: key) rule r per k { " + body + " }");
  }
}
