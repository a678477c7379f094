package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.GapNotice.Ended;
import io.slicewatch.engine.gaps.GapNotice.Opened;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What scenarios of gaps share. Times are in seconds. */
abstract class Scenarios {
  static final String SETTLED = "hold_settled_once";
  static final String CLOSED = "no_hold_on_closed_account";
  static final String ENDS = "holds_end_with_account";
  static final String WITHIN = "capture_within_hold";
  static final long GAP = 7;

  static final String NEEDS_HOLD =
      """
      rule needs_hold per hold {
        state start { on hold -> held  on capture fail "no hold" }
        state held  { on capture -> done  after 30s -> done }
      }
      """;

  static final String TOKENS =
      """
      event write(file: key, token: int)
      rule tokens per file {
        var last: int = 0
        state start { on write if token < last fail "went down"  on write set last = token }
      }
      """;

  static final String EXEMPT =
      """
      event hold(account: key, hold: key, amount: int)
      event release(hold: key)
      event close(account: key)
      rule r per account, hold {
        state start { on hold -> open }
        state open  { on release -> exempt  on close fail "closed"  after 10s -> done }
        state exempt { }
      }
      """;

  final Tallyfin trace = new Tallyfin(0);
  Program program = Tallyfin.PROGRAM;

  Scenarios write(int second, long token) {
    trace.event(second, "write", Map.of("file", "f", "token", token));
    return this;
  }

  static Gap silent(int second, String... types) {
    return new Gap(GAP, "pay-3", List.of(types), at(second), Gap.Reason.SILENT);
  }

  void retire(int silentFrom, int retiredAt, String... types) {
    trace.notice(new Opened(at(silentFrom), silent(silentFrom, types)));
    trace.notice(new Ended(at(retiredAt), GAP, at(retiredAt), false));
  }

  /** Replaces the rules at 100 s. */
  void change(String text, Set<String> acceptedTypes) {
    AppliedRules next = new AppliedRules(RuleSet.compile(text), at(100), acceptedTypes);
    program = Program.of(List.of(Tallyfin.PROGRAM.history().getFirst(), next), 0);
  }

  List<Verdict> run() {
    return Fleet.plain(program).run(trace.inputs(), at(1_000));
  }

  List<String> verdicts(String rule) {
    return Tallyfin.summaries(run()).stream()
        .filter(summary -> summary.startsWith(rule + " "))
        .map(summary -> summary.substring(rule.length() + 1))
        .toList();
  }
}
