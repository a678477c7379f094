package io.slicewatch.engine.rows;

import static io.slicewatch.engine.EngineDriver.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EngineDriver;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A changed rule inherits what its old text had to look up. Each edit here is at 10 s. */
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

  @Test
  void theNewTextSeesAnEventWhoseMatchIsFromBeforeTheEdit() {
    EngineDriver driver = begin(SPEND.formatted("use", 5, "bill", 400));
    driver.emit(9 * SECOND, "open", "session", "s", "user", "early");
    change(driver, SPEND.formatted("use", 4, "bill", 500), Set.of("open", "use", "bill"));
    driver.advance(11 * SECOND);
    assertThat(driver.engine.holdsNothing(0)).isTrue();

    driver.emit(12 * SECOND, "open", "session", "t", "user", "later");
    driver.emit(13 * SECOND, "use", "session", "s", "size", 600L);
    driver.emit(13 * SECOND, "use", "session", "t", "size", 450L);
    driver.emit(14 * SECOND, "bill", "user", "early");
    driver.emit(14 * SECOND, "bill", "user", "later");

    assertThat(alerts(driver)).containsExactly("suspect early 14");
  }

  @Test
  void alsoThroughAChain() {
    EngineDriver driver = begin(SPEND.formatted("chained", 5, "chained", 400));
    driver.emit(SECOND, "signup", "account", "a", "user", "early");
    change(
        driver,
        SPEND.formatted("chained", 4, "chained", 500),
        Set.of("signup", "login", "chained"));
    driver.emit(12 * SECOND, "login", "session", "s", "account", "a");
    driver.emit(13 * SECOND, "chained", "session", "s", "size", 600L);
    driver.emit(14 * SECOND, "chained", "session", "s", "size", 1L);

    assertThat(alerts(driver)).containsExactly("suspect early 13", "suspect early 14");
  }

  @Test
  void butNotAfterAFreshStart() {
    EngineDriver driver = begin(SPEND.formatted("use", 5, "use", 400));
    driver.emit(9 * SECOND, "open", "session", "s", "user", "early");
    change(driver, SPEND.formatted("use", 4, "use", 500), Set.of());
    driver.emit(13 * SECOND, "use", "session", "s", "size", 600L);

    assertThat(alerts(driver)).isEmpty();
  }

  @Test
  void soItDoesInARuleWithNoWindow() {
    String wait =
        "state start { on use -> due } state due { on bill -> %s after 2s fail \"late\" -> done }";
    EngineDriver driver = begin(wait.formatted("done"));
    driver.emit(9 * SECOND, "open", "session", "s", "user", "early");
    change(driver, wait.formatted("start"), Set.of("open", "use", "bill"));
    driver.emit(13 * SECOND, "use", "session", "s", "size", 1L);

    assertThat(alerts(driver)).containsExactly("suspect early 15");
  }

  @Test
  void andAfterAFurtherEditWithALongerLookUp() {
    String limit = "expect use at most %d times in any 5s";
    EngineDriver driver = begin(limit.formatted(1));
    driver.emit(9 * SECOND, "open", "session", "s", "user", "early");
    change(driver, SPEND.formatted("use", 4, "use", 500), Set.of("open", "use"));
    String longer = EVENTS.replace("6s", "9s") + "rule r per user { " + limit.formatted(1) + " }";
    edit(driver, 11, RuleSet.compile(longer), Set.of("open", "use"));
    driver.emit(16 * SECOND, "use", "session", "s", "size", 1L);
    driver.emit(17 * SECOND, "use", "session", "s", "size", 1L);

    assertThat(alerts(driver)).containsExactly("suspect early 17");
  }

  /** With another message the respelling is an adjustment, and with the same it changes nothing. */
  @ParameterizedTest
  @CsvSource({"other, 1s", "over, 1s", "other, 1000000000", "over, 1000000000"})
  void andAfterANumberInTheOriginsConditionWasRespelled(String message, String lastSpelling) {
    String text =
        """
        event open(session: key, user: key, took: int) if took > %s
        event use(session: key, size: int) with user from last open by session within 1m
        rule r per user { state start { on use if %s fail "%s" } }
        """;
    history.add(
        AppliedRules.always(RuleSet.compile(text.formatted("1000000000", "size > 1", "over"))));
    EngineDriver driver = driverOfHistory();
    driver.emit(SECOND, "open", "session", "s", "user", "early", "took", 2 * SECOND);
    edit(driver, 5, RuleSet.compile(text.formatted("1s", "size > 1", message)), Set.of());
    String changed = text.formatted(lastSpelling, "size > 1 and size < 9", message);
    edit(driver, 10, RuleSet.compile(changed), Set.of("open", "use"));
    driver.emit(13 * SECOND, "use", "session", "s", "size", 2L);

    assertThat(alerts(driver)).singleElement().asString().endsWith(" early 13");
  }

  @Test
  void andAfterAFieldIsTakenUnderAnotherName() {
    String text =
        """
        event open(session: key, user: key, least: int, most: int)
        event use(session: key, size: int) with user, %s from last open by session within 1m
        rule r per user { state start { on use if %s fail "over" } }
        """;
    history.add(
        AppliedRules.always(
            RuleSet.compile(text.formatted("least, most", "size > most and size > least"))));
    EngineDriver driver = driverOfHistory();
    driver.emit(SECOND, "open", "session", "s", "user", "early", "least", 1L, "most", 5L);
    String renamed = text.formatted("most as least", "size > least");
    edit(driver, 10, RuleSet.compile(renamed), Set.of("open", "use"));
    driver.emit(12 * SECOND, "use", "session", "s", "size", 3L);
    driver.emit(13 * SECOND, "use", "session", "s", "size", 6L);

    assertThat(alerts(driver)).containsExactly("suspect early 13");
  }

  private EngineDriver begin(String body) {
    history.add(AppliedRules.always(rule(body)));
    return driverOfHistory();
  }

  private void change(EngineDriver driver, String body, Set<String> past) {
    edit(driver, 10, rule(body), past);
  }

  private static List<String> alerts(EngineDriver driver) {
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
