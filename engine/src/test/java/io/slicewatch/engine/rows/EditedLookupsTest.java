package io.slicewatch.engine.rows;

import static io.slicewatch.engine.EngineDriver.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EngineDriver;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.testing.KnownBug;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A changed rule starts with nothing to look up. Each edit here is at 10 s. */
class EditedLookupsTest extends EditScenario {
  private static final String EVENTS =
      """
      event signup(account: key, user: key)
      event login(session: key, account: key) with user from last signup by account within 20s
      event open(session: key, user: key)
      event use(session: key, size: int) with user from last open by session within 6s
      event chained(session: key, size: int) with user from last login by session within 6s
      event bill(user: key)
      """;
  private static final String SPEND =
      "window used = sum(%s.size) in any %ds state start { on %s if used > %d fail \"over\" }";

  private EngineDriver driver;

  @Test
  void theOldTextFollowsAKeyWhoseMatchIsFromBeforeTheEdit() {
    begin(SPEND.formatted("use", 5, "bill", 400));
    emit(9, "open", "session", "s", "user", "early");
    change(SPEND.formatted("use", 4, "bill", 500), Set.of("open", "use", "bill"));
    driver.advance(11 * SECOND);
    assertThat(driver.engine.holdsNothing(0)).isFalse();

    emit(12, "open", "session", "t", "user", "later");
    emit(13, "use", "session", "s", "size", 600L);
    emit(13, "use", "session", "t", "size", 450L);
    emit(14, "bill", "user", "early");
    emit(14, "bill", "user", "later");

    assertThat(alerts()).containsExactly("suspect early 14");
    assertThat(driver.engine.holdsNothing(0)).isTrue();
  }

  @Test
  void fromThatEventsOwnStepOnAndThroughAChain() {
    begin(SPEND.formatted("chained", 5, "chained", 400));
    emit(1, "signup", "account", "a", "user", "early");
    change(SPEND.formatted("chained", 4, "chained", 500), Set.of("signup", "login", "chained"));
    emit(12, "login", "session", "s", "account", "a");
    emit(13, "chained", "session", "s", "size", 600L);
    emit(14, "chained", "session", "s", "size", 1L);

    assertThat(alerts()).containsExactly("suspect early 13", "suspect early 14");
  }

  @Test
  void butNotAfterAFreshStart() {
    begin(SPEND.formatted("use", 5, "use", 400));
    emit(9, "open", "session", "s", "user", "early");
    change(SPEND.formatted("use", 4, "use", 500), Set.of());
    emit(13, "use", "session", "s", "size", 600L);

    assertThat(alerts()).isEmpty();
  }

  @Test
  @KnownBug("N6956")
  void soItDoesInARuleWithNoWindow() {
    String wait =
        "state start { on use -> due } state due { on bill -> %s after 2s fail \"late\" -> done }";
    begin(wait.formatted("done"));
    emit(9, "open", "session", "s", "user", "early");
    change(wait.formatted("start"), Set.of("open", "use", "bill"));
    emit(13, "use", "session", "s", "size", 1L);

    assertThat(alerts()).containsExactly("suspect early 15");
  }

  private void begin(String body) {
    history.add(AppliedRules.always(rule(body)));
    driver = driverOfHistory();
  }

  private void change(String body, Set<String> past) {
    edit(driver, 10, rule(body), past);
  }

  private void emit(int second, String type, Object... fields) {
    driver.emit(second * SECOND, type, fields);
  }

  private List<String> alerts() {
    driver.advance(60 * SECOND);
    return driver.verdicts.stream()
        .filter(verdict -> !verdict.binding().isEmpty())
        .map(verdict ->
            "%s %s %d"
                .formatted(
                    verdict.suspect() ? "suspect" : verdict.kind(),
                    verdict.binding().get("user"),
                    verdict.timeNs() / SECOND))
        .toList();
  }

  private static RuleSet rule(String body) {
    return RuleSet.compile(EVENTS + "rule r per user { " + body + " }");
  }
}
