package io.slicewatch.engine.gaps;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Input;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.gaps.GapNotice.Dismissed;
import io.slicewatch.engine.gaps.GapNotice.Ended;
import io.slicewatch.engine.gaps.GapNotice.Opened;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.engine.gaps.RandomGaps.Fate;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.LookupMiss;
import io.slicewatch.reference.LookupValues;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each promise about gaps, on random rules and traces. */
class GapsPropertyTest {
  private static final int RULES = 3;
  private static final int EVENTS = 120;
  private static final int IMAGINED_TRACES = 12;
  private static final int IMAGINED_SLICES = 30;
  private static final List<Fate> LIKELY_FATES =
      List.of(Fate.OVERFLOW, Fate.OVERFLOW, Fate.RETIRED, Fate.RETURNS, Fate.KNOWN_DROPS);
  private static final int[] ONCE_FAILED = {
    96, 374, 1077, 1247, 1372, 1568, 1688, 2157, 2366, 5343, 6373, 6838, 8363, 11118, 11167, 17251,
    18983, 207526, 231166, 231744, 236738
  };

  /** The first seeds to find some bugs that were planted. */
  private static final int[] TELLING = {498, 590, 882, 1126, 1939, 2818};

  static IntStream seeds() {
    return IntStream.concat(
        RandomCase.seeds(100), IntStream.concat(IntStream.of(ONCE_FAILED), IntStream.of(TELLING)));
  }

  static IntStream seedsOfLookups() {
    return RandomCase.seedsOfLookups(60);
  }

  private static RandomCase withLookups(int seed) {
    return new RandomCase(RandomCase.LOOKUPS + seed % 10_000_000, RULES, EVENTS);
  }

  static IntStream seedsOfWholeLanguage() {
    return IntStream.concat(seeds(), RandomCase.seedsOfWholeLanguage(100)).distinct();
  }

  @ParameterizedTest
  @MethodSource("seedsOfWholeLanguage")
  void knownDropsAreReportedAndLeaveOtherBindingsExact(int seed) {
    RandomCase given = new RandomCase(seed, RULES, EVENTS);
    RandomGaps gaps = new RandomGaps(given);
    gaps.add(Fate.KNOWN_DROPS);

    List<Verdict> verdicts = runWithAnyCuts(given, given.program, gaps.inputs());

    assertSound(given, gaps, verdicts);
    List<Finding> found = findings(verdicts, _ -> true);
    List<Finding> whole = interpret(given.rules, given.trace, given.endNs);
    assertThat(unfounded(given.rules, verdicts, whole)).as(given.text).isEmpty();
    Predicate<Finding> isUntouched =
        f -> !f.binding().isEmpty() && !isTouched(given, f, gaps.dropped());
    assertThat(found.stream().filter(isUntouched).toList())
        .as(given.text)
        .isEqualTo(whole.stream().filter(isUntouched).toList());
    Set<String> doubted =
        found.stream()
            .filter(f -> !f.isViolation())
            .map(GapsPropertyTest::slice)
            .collect(Collectors.toSet());
    assertThat(whole)
        .as("violations passed over in silence\n" + given.text)
        .allMatch(
            f -> doubted.contains(slice(f)) || found.stream().anyMatch(told -> says(told, f)));
    given.rules.rules().forEach(rule -> assertDropsReported(given, rule, gaps, found));
  }

  private static void assertDropsReported(
      RandomCase given, Rule rule, RandomGaps gaps, List<Finding> found) {
    Interpreter truth = new Interpreter(rule);
    for (Input input : gaps.inputs()) {
      Input.Event event = (Input.Event) input;
      if (event.flags() != 0
          && rule.triggers().stream().anyMatch(t -> t.event().equals(event.event().type()))) {
        for (Map<String, String> binding : truth.concernedBy(event.event())) {
          assertThat(found)
              .as(given.text)
              .contains(new Finding(false, rule.name(), binding, event.placeNs(), ""));
        }
        long secondNs = event.placeNs() - event.placeNs() % 1_000_000_000;
        assertThat(found).contains(new Finding(false, rule.name(), Map.of(), secondNs, ""));
      }
      truth.apply(event.event());
    }
  }

  @ParameterizedTest
  @MethodSource({"seedsOfWholeLanguage", "seedsOfLookups"})
  void aViolationHoldsWhateverTheGapsHeld(int seed) {
    RandomCase given = new RandomCase(seed, RULES, EVENTS);
    RandomGaps gaps = someGaps(given);

    List<Verdict> verdicts = runWithAnyCuts(given, given.program, gaps.inputs());

    assertSound(given, gaps, verdicts);
    List<Finding> failures = findings(verdicts, v -> v.isViolation() || v.suspect());
    assertThat(interpret(given.rules, gaps.accepted(), given.endNs))
        .as("a slice that would have failed is a violation or a suspect\n" + given.text)
        .allMatch(real ->
            real.isViolation()
                ? failures.stream().anyMatch(told -> step(told).equals(step(real)))
                : verdicts.stream().anyMatch(v -> step(Fleet.finding(v)).equals(step(real))));
  }

  /** Random rules seldom have events whose keys are not one inside the other, so these all do. */
  @ParameterizedTest
  @MethodSource("seeds")
  void andDoesWhenEventsNameDifferentKeys(int seed) {
    RandomCase given =
        new RandomCase(seed, EVENTS / 2, _ -> crossedRule(new SplittableRandom(seed)));
    RandomGaps gaps = someGaps(given);

    assertSound(given, gaps, runWithAnyCuts(given, given.program, gaps.inputs()));
  }

  private static String crossedRule(SplittableRandom random) {
    String unit = random.nextBoolean() ? "ms" : "0s";
    StringBuilder text =
        new StringBuilder(
            """
            event both(a: key, b: key) event left(a: key) event right(b: key) event poke(a: key, b: key)
            rule crossed per a, b { state s0 { on both -> s1 }
            """);
    for (int state = 1; state <= 3; state++) {
      text.append("state s").append(state).append(" {");
      for (String event :
          List.of(
              "on both",
              "on left",
              "on right",
              "on poke",
              "after " + random.nextInt(1, 9) + unit)) {
        String fail = random.nextInt(3) == 0 ? " fail \"" + event + state + '"' : "";
        String arrow = random.nextInt(4) == 0 ? " -> done " : " -> s" + random.nextInt(1, 4) + " ";
        text.append(random.nextInt(3) == 0 ? " " : " " + event + fail + arrow);
      }
      text.append("}\n");
    }
    return text.append("}").toString();
  }

  /** Here only a quiet time ends doubt. The trace is sparse, so that some bindings have one. */
  @ParameterizedTest
  @MethodSource("seeds")
  void andDoesWhenAParentsEventRenewsTimers(int seed) {
    for (int variant = 0; variant < 4; variant++) {
      RandomCase given = new RandomCase(4 * seed + variant, EVENTS / 2, BriefRules::leases);
      RandomGaps gaps = someGaps(given);
      gaps.addBeforeTheTrace();
      assertSoundForEachBinding(given, gaps);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void alsoIfTheParentHasAnInstance(int seed) {
    for (int variant = 0; variant < 2; variant++) {
      String arrow = variant == 0 ? "held" : "up";
      RandomCase given =
          new RandomCase(
              2 * seed + variant, EVENTS / 2, start -> BriefRules.leasesWithParent(start, arrow));
      RandomGaps gaps = someGaps(given);
      gaps.addBeforeTheTrace();
      assertSoundForEachBinding(given, gaps);
    }
  }

  /** Here every binding is first seen after hidden events may have created its instance. */
  @ParameterizedTest
  @MethodSource("seeds")
  void andDoesForBindingsFirstSeenAfterTheGap(int seed) {
    RandomCase given =
        new RandomCase(seed, EVENTS / 4, _ -> crossedRule(new SplittableRandom(seed)));
    RandomGaps gaps = new RandomGaps(given);
    gaps.addBeforeTheTrace();

    assertSound(given, gaps, runWithAnyCuts(given, given.program, gaps.inputs()));
  }

  /** Keys come back often here, so that what a row has forgotten matters. */
  @ParameterizedTest
  @MethodSource("seeds")
  void andDoesWhenInstancesEndAndStartAgain(int seed) {
    for (int variant = 0; variant < 4; variant++) {
      RandomCase given = new RandomCase(4 * seed + variant, EVENTS / 3, BriefRules::write);
      RandomGaps gaps = someGaps(given);

      assertSound(given, gaps, runWithAnyCuts(given, given.program, gaps.inputs()));
    }
  }

  /** In a sparse trace one or two hidden events decide, so each binding gets tries of its own. */
  @ParameterizedTest
  @MethodSource("seeds")
  void andDoesWhenFewEventsAreHidden(int seed) {
    for (int variant = 0; variant < 8; variant++) {
      RandomCase given = new RandomCase(8 * seed + variant, EVENTS / 4, BriefRules::write);
      RandomGaps gaps = new RandomGaps(given);
      if (given.random.nextBoolean()) {
        gaps.addBeforeTheTrace();
      }
      for (int i = given.random.nextInt(4); i > 0; i--) {
        gaps.add(LIKELY_FATES.get(given.random.nextInt(LIKELY_FATES.size())));
      }

      assertSoundForEachBinding(given, gaps);
    }
  }

  /** Steps that an overflow could have held leave no mark, so here there are many overflows. */
  @ParameterizedTest
  @MethodSource("seeds")
  void andDoesUnderOverflowsOfWhichSomeAreDismissed(int seed) {
    for (int variant = 0; variant < 4; variant++) {
      RandomCase given = new RandomCase(4 * seed + variant, EVENTS / 4, BriefRules::write);
      RandomGaps gaps = new RandomGaps(given);
      for (int i = given.random.nextInt(2, 6); i > 0; i--) {
        gaps.addOverflow(given.random.nextInt(3) == 0);
      }
      if (given.random.nextBoolean()) {
        gaps.add(LIKELY_FATES.get(given.random.nextInt(LIKELY_FATES.size())));
      }
      assertSoundForEachBinding(given, gaps);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyViolationThatLateNewsMakesFalseIsWithdrawn(int seed) {
    for (int variant = 0; variant < 5; variant++) {
      RandomCase given =
          variant == 4
              ? withLookups(seed)
              : variant < 2
                  ? new RandomCase(4 * seed + variant, RULES, EVENTS)
                  : new RandomCase(4 * seed + variant, EVENTS / 3, BriefRules::write);
      RandomGaps gaps = new RandomGaps(given);
      gaps.add((variant == 4 ? seed : variant) % 2 == 0 ? Fate.LATE_EVENTS : Fate.LATE_NEWS);
      Fleet fleet = Fleet.restless(given.program, given.random);

      List<Verdict> standing = fleet.standing(fleet.run(gaps.inputs(), given.endNs));

      List<Finding> heard = findings(standing, v -> v.isViolation() || v.suspect());
      assertThat(interpret(given.rules, gaps.accepted(), given.endNs))
          .as("a slice that would have failed is a violation or a suspect\n" + given.text)
          .filteredOn(Finding::isViolation)
          .allMatch(real -> heard.stream().anyMatch(told -> step(told).equals(step(real))));
      for (int i = 0; i < IMAGINED_TRACES; i++) {
        List<Finding> truth = interpret(given.rules, gaps.imagine(), given.endNs);
        // A step that fails either way stands, even if a value in its message would differ.
        Set<String> failing =
            truth.stream().map(GapsPropertyTest::step).collect(Collectors.toSet());
        assertThat(unfounded(given.rules, standing, truth))
            .as(given.text)
            .allMatch(told -> failing.contains(step(told)));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSliceThatFailsWithItsLateEventsHasAViolationOrASuspect(int seed) {
    for (int variant = 0; variant < 12; variant++) {
      RandomCase given =
          variant == 0
              ? new RandomCase(8 * seed, RULES, EVENTS)
              : new RandomCase(
                  8 * seed + variant,
                  EVENTS / 4,
                  variant < 8 ? BriefRules::write : BriefRules::form);
      RandomGaps gaps = new RandomGaps(given);
      gaps.add(Fate.LATE_EVENTS);
      Fleet fleet = Fleet.plain(given.program);

      List<Verdict> standing = fleet.standing(fleet.run(gaps.inputs(), given.endNs));

      runWithAnyCuts(given, given.program, gaps.inputs());
      List<Finding> heard = findings(standing, v -> v.isViolation() || v.suspect());
      assertThat(interpret(given.rules, given.trace, given.endNs))
          .as(given.text)
          .filteredOn(Finding::isViolation)
          .allMatch(real ->
              heard.stream()
                  .anyMatch(told ->
                      told.rule().equals(real.rule())
                          && told.timeNs() <= real.timeNs()
                          && real.binding().entrySet().containsAll(told.binding().entrySet())));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void twinsHaveOneDigestOfTheirDoubtWhateverTheirPasts(int seed) {
    for (int variant = 0; variant < 5; variant++) {
      RandomCase given =
          variant == 4
              ? withLookups(seed)
              : variant == 0
                  ? new RandomCase(4 * seed, RULES, EVENTS)
                  : new RandomCase(4 * seed + variant, EVENTS / 3, BriefRules::write);
      long cutNs = given.someTimeNs() + given.random.nextInt(20) * given.tickNs;
      List<Input> inputs =
          someGaps(given).inputs().stream().filter(input -> input.placeNs() <= cutNs).toList();
      Fleet plain = Fleet.plain(given.program);
      Fleet restless = Fleet.restless(given.program, given.random);

      plain.run(inputs, cutNs);
      restless.run(inputs, cutNs);

      assertThat(restless.digestsAtEnd()).as(given.text).isEqualTo(plain.digestsAtEnd());
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void andDoesWhenAnEventMintsItsKey(int seed) {
    for (int variant = 0; variant < 4; variant++) {
      RandomCase given =
          new RandomCase(
              4 * seed + variant,
              EVENTS / 2,
              each -> BriefRules.write(each).replaceFirst("key, n: int", "new key, n: int"));
      RandomGaps gaps = new RandomGaps(given);
      for (int i = given.random.nextInt(1, 4); i > 0; i--) {
        gaps.add(List.of(Fate.OVERFLOW, Fate.RETIRED, Fate.LATE_NEWS).get(given.random.nextInt(3)));
      }
      String key = given.text.contains("b: new key") ? "b" : "a";
      Map<Object, TraceEvent> mints = new HashMap<>();
      gaps.accepted().stream()
          .filter(event -> event.type().equals("e0"))
          .forEach(event ->
              mints.merge(
                  event.fields().get(key),
                  event,
                  (first, next) -> given.random.nextInt(3) == 0 ? next : first));
      Predicate<TraceEvent> isAllowed =
          event -> {
            TraceEvent mint = mints.get(event.fields().get(key));
            return mint == null
                || Objects.equals(mint, event)
                || (event.timeNs() > mint.timeNs() && !event.type().equals("e0"));
          };
      List<Input> inputs = gaps.inputs();
      inputs.removeIf(
          input -> input instanceof Input.Event event && !isAllowed.test(event.event()));

      List<Verdict> told =
          runWithAnyCuts(given, given.program, inputs).stream()
              .filter(verdict -> gaps.isAllToldAt(verdict.decidedNs()))
              .toList();

      for (int i = 0; i < IMAGINED_SLICES; i++) {
        List<TraceEvent> trace = gaps.imagine().stream().filter(isAllowed).toList();
        assertThat(unfounded(given.rules, told, interpret(given.rules, trace, given.endNs)))
            .as(given.text)
            .isEmpty();
      }
    }
  }

  static void assertSoundForEachBinding(RandomCase given, RandomGaps gaps) {
    runWithAnyCuts(given, given.program, gaps.inputs()).stream()
        .filter(verdict -> verdict.isViolation() && gaps.isAllToldAt(verdict.decidedNs()))
        .collect(Collectors.groupingBy(Verdict::binding, LinkedHashMap::new, Collectors.toList()))
        .forEach((binding, told) -> {
          for (int i = 0; i < IMAGINED_SLICES; i++) {
            List<Finding> truth = interpret(given.rules, gaps.imagineFor(binding), given.endNs);
            assertThat(unfounded(given.rules, told, truth)).as(given.text).isEmpty();
          }
        });
  }

  static RandomGaps someGaps(RandomCase given) {
    RandomGaps gaps = new RandomGaps(given);
    for (int i = given.random.nextInt(1, 4); i > 0; i--) {
      gaps.add(Fate.values()[given.random.nextInt(Fate.values().length)]);
    }
    return gaps;
  }

  @ParameterizedTest
  @MethodSource({"seeds", "seedsOfLookups"})
  void gapsThatDidNotMatterLeaveTheExactViolations(int seed) {
    RandomCase given = new RandomCase(seed, RULES, EVENTS);
    RandomGaps gaps = new RandomGaps(given);
    for (int i = given.random.nextInt(1, 4); i > 0; i--) {
      Gap gap = gaps.gap(given.someTimeNs());
      long endNs = gap.fromNs() + given.random.nextInt(30) * given.tickNs;
      switch (given.random.nextInt(3)) {
        case 0 -> gaps.tell(new Opened(gap.fromNs(), gap), new Ended(endNs, gap.id(), endNs, true));
        case 1 -> gaps.tell(new Opened(gap.fromNs(), gap), new Dismissed(endNs, gap.id()));
        default ->
            gaps.tell(
                new Stretch(gap.fromNs(), gap, gap.fromNs() + given.tickNs),
                new Dismissed(endNs, gap.id()));
      }
    }

    List<Verdict> verdicts = runWithAnyCuts(given, given.program, gaps.inputs());

    List<Verdict> exact = Fleet.plain(given.program).run(Input.accepted(given.trace), given.endNs);
    assertThat(verdicts.stream().filter(Verdict::isViolation).map(Verdict::id).toList())
        .as(given.text)
        .isEqualTo(exact.stream().filter(Verdict::isViolation).map(Verdict::id).toList());
  }

  @ParameterizedTest
  @MethodSource({"seedsOfWholeLanguage", "seedsOfLookups"})
  void aChangedRuleBlamesNoOneForThePastAndItsOldTextFinishes(int seed) {
    RandomCase given = new RandomCase(seed, 1, EVENTS);
    RuleSet edited = RuleSet.compile(given.writer.declarations() + given.writer.rule("r0"));
    long changeNs = given.someTimeNs();
    List<AppliedRules> history =
        List.of(
            AppliedRules.always(given.rules),
            new AppliedRules(edited, changeNs, edited.events().keySet()));
    Program program = Program.of(history, seed);
    long oldVersion = program.rule(0).key();

    List<Verdict> verdicts = runWithAnyCuts(given, program, Input.accepted(given.trace));

    Interpreter old = new Interpreter(given.rules.rules().getFirst());
    if (program.rules().size() > 1) {
      old.replaceFrom(changeNs, edited.rules().getFirst(), true);
    } else {
      old.adjustFrom(changeNs, edited.rules().getFirst());
    }
    LookupValues.addTo(given.trace, given.rules).forEach(old::apply);
    old.advance(given.endNs);
    List<Finding> expected = new ArrayList<>(old.findings());
    expected.addAll(LookupMiss.findings(given.trace, given.rules, given.rules.rules().getFirst()));
    for (Finding suspect : old.suspects()) {
      expected.remove(suspect);
      expected.add(new Finding(false, suspect.rule(), suspect.binding(), suspect.timeNs(), ""));
    }
    assertThat(findings(verdicts, v -> v.rule().version() == oldVersion))
        .as(given.text)
        .isEqualTo(expected.stream().sorted().toList());
    assertThat(verdicts)
        .filteredOn(v -> v.rule().version() == oldVersion && v.suspect())
        .map(v -> step(Fleet.finding(v)) + v.message())
        .as(given.text)
        .containsExactlyInAnyOrderElementsOf(
            old.suspects().stream().map(real -> step(real) + real.message()).toList());
    List<Verdict> newer = verdicts.stream().filter(v -> v.rule().version() != oldVersion).toList();
    assertThat(unfounded(edited, newer, interpret(edited, given.trace, given.endNs)))
        .as(edited.rules().getFirst().text())
        .isEmpty();
  }

  private static List<Verdict> runWithAnyCuts(
      RandomCase given, Program program, List<? extends Input> inputs) {
    List<Verdict> whole = Fleet.plain(program).run(inputs, given.endNs);
    List<Verdict> cut = Fleet.restless(program, given.random).run(inputs, given.endNs);
    assertThat(Fleet.json(cut)).as(given.text).isEqualTo(Fleet.json(whole));
    return whole;
  }

  /** Nothing can be sound about a loss that it has not been told of, so that time is left out. */
  private static void assertSound(RandomCase given, RandomGaps gaps, List<Verdict> verdicts) {
    List<Verdict> informed =
        verdicts.stream().filter(v -> gaps.isAllToldAt(v.decidedNs())).toList();
    for (int i = 0; i < IMAGINED_TRACES; i++) {
      assertThat(
              unfounded(given.rules, informed, interpret(given.rules, gaps.imagine(), given.endNs)))
          .as(given.text)
          .isEmpty();
    }
  }

  /** Uses up a failure of the same binding that a gap has brought forward, if there is one. */
  private static boolean takeEarlier(Finding told, List<Finding> unreported) {
    return unreported.stream()
        .filter(real -> slice(real).equals(slice(told)) && real.timeNs() <= told.timeNs())
        .max(Comparator.comparingLong(Finding::timeNs))
        .map(unreported::remove)
        .orElse(false);
  }

  /** Whether a binding or its parent overflowed by a time, which a gap is taken not to cause. */
  private static boolean hasOverflowed(Finding told, List<Finding> truth) {
    return truth.stream()
        .anyMatch(real ->
            !real.isViolation()
                && real.rule().equals(told.rule())
                && real.timeNs() <= told.timeNs()
                && told.binding().entrySet().containsAll(real.binding().entrySet()));
  }

  /** Returns the violations that are not in the truth. */
  static List<Finding> unfounded(RuleSet rules, List<Verdict> verdicts, List<Finding> truth) {
    List<Finding> left = new ArrayList<>(findings(verdicts, Verdict::isViolation));
    left.removeAll(Set.copyOf(truth));
    left.removeIf(told -> truth.stream().anyMatch(real -> says(told, real)));
    // An overflow that the engine saw is no excuse.
    List<Finding> unseen = new ArrayList<>(truth);
    Set<String> seen =
        verdicts.stream()
            .filter(verdict -> verdict.reason().startsWith(Verdicts.OVERFLOW))
            .map(verdict -> step(Fleet.finding(verdict)))
            .collect(Collectors.toSet());
    unseen.removeIf(real -> seen.contains(step(real)));
    left.removeIf(told -> hasOverflowed(told, unseen));
    List<Finding> unreported = new ArrayList<>(truth);
    unreported.removeIf(real -> !real.isViolation());
    findings(verdicts, Verdict::isViolation).forEach(unreported::remove);
    left.removeIf(told ->
        rules.rule(told.rule()).orElseThrow().variables().isEmpty()
            && takeEarlier(told, unreported));
    return left;
  }

  /**
   * Whether a verdict is a true one, perhaps with {@code ?} for the value that ends its message.
   */
  private static boolean says(Finding told, Finding real) {
    return told.equals(real)
        || (told.message().endsWith("?")
            && step(told).equals(step(real))
            && real.message().startsWith(told.message().replace("?", "")));
  }

  private static List<Finding> interpret(RuleSet rules, List<TraceEvent> ordered, long untilNs) {
    List<Finding> all = new ArrayList<>();
    for (Rule rule : rules.rules()) {
      Interpreter interpreter = new Interpreter(rule);
      LookupValues.addTo(ordered, rules).forEach(interpreter::apply);
      interpreter.advance(untilNs);
      all.addAll(interpreter.findings());
    }
    return all.stream().sorted().toList();
  }

  private static boolean isTouched(RandomCase given, Finding finding, List<TraceEvent> dropped) {
    return given.rules.rule(finding.rule()).orElseThrow().triggers().stream()
        .anyMatch(trigger ->
            dropped.stream()
                .anyMatch(event ->
                    event.type().equals(trigger.event())
                        && event.timeNs() <= finding.timeNs()
                        && finding
                            .binding()
                            .entrySet()
                            .containsAll(event.binding(trigger).entrySet())));
  }

  private static List<Finding> findings(List<Verdict> verdicts, Predicate<Verdict> isWanted) {
    return verdicts.stream().filter(isWanted).map(Fleet::finding).sorted().toList();
  }

  private static String slice(Finding finding) {
    return finding.rule() + finding.binding();
  }

  private static String step(Finding finding) {
    return slice(finding) + finding.timeNs();
  }
}
