package io.slicewatch.engine.paths;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.Instance.Story;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Takes each step of random rules both in an engine and by moves. After a timer or a refusal, the
 * row takes that member's instance from the engine.
 */
class MovesMatchTheEngineTest {
  private int moved;
  private int refused;
  private int movedTogether;

  @Test
  void movesLeaveWhatTheEngineLeavesAndHideNoVerdict() {
    RandomCase.seedsOfWholeLanguage(150)
        .forEach(seed -> {
          RandomCase given = new RandomCase(seed, 300, MovesMatchTheEngineTest::rulesWithFamilies);
          try (Run run = new Run(given, "seed " + seed + "\n" + given.text)) {
            given.trace.forEach(run::take);
          }
        });

    assertThat(moved).isGreaterThan(10_000);
    assertThat(refused).isPositive();
    assertThat(movedTogether).isPositive();
  }

  private static String rulesWithFamilies(RandomCase given) {
    StringBuilder text = new StringBuilder(given.writer.declarations());
    for (int rules = 0, tries = 0; rules < 6 && tries < 30; tries++) {
      String rule = given.writer.rule("r" + rules);
      RuleSet alone = RuleSet.compile(given.writer.declarations() + rule);
      if (rules == 0 || SieveObstacles.ofRule(alone.rules().getFirst()) == null) {
        text.append(rule);
        rules++;
      }
    }
    return text.toString();
  }

  private record Key(int family, Binding binding) {}

  private final class Run implements AutoCloseable {
    private final RandomCase given;
    private final String context;
    private final List<Verdict> verdicts = new ArrayList<>();
    private final Sources sources = new Sources();
    private final Engine engine;
    private final Families families;
    private final Moves moves = new Moves();
    private final Map<Key, RowImage> rows = new HashMap<>();
    private final EventBlock block = new EventBlock(1);
    private final long editNs;
    private long sequence;

    Run(RandomCase given, String context) {
      this.given = given;
      this.context = context;
      this.engine = Engine.create(given.program, PositionRange.ALL, sources, verdicts::add);
      this.families = new Families(given.program);
      this.editNs = given.someTimeNs() + 1;
    }

    void take(TraceEvent event) {
      if (families.program().history().size() == 1 && event.timeNs() > editNs - 5 * given.tickNs) {
        edit();
      }
      engine.advance(allRules(), event.timeNs() - 1);
      for (RoutedType type : families.program().typesNamed(event.type())) {
        block.clear();
        int source = sources.intern(event.source(), 0);
        byte[] fields = event.encode(type.schema(), false);
        block.add(type.index(), event.timeNs(), source, sequence++, fields, 0);
        List<Runnable> checks = new ArrayList<>();
        for (Entrance entrance : families.entrances(type.index())) {
          keysReached(entrance).forEach(key -> checks.add(step(key, entrance)));
        }
        verdicts.clear();
        engine.apply(block, allRules());
        checks.forEach(Runnable::run);
      }
    }

    /** Replaces the last rule, a little before that takes effect. */
    private void edit() {
      String last = "r" + (given.rules.rules().size() - 1);
      String kept = given.text.substring(0, given.text.indexOf("rule " + last));
      AppliedRules change =
          new AppliedRules(RuleSet.compile(kept + given.writer.rule(last)), editNs, Set.of());
      Program next =
          Program.of(List.of(AppliedRules.always(given.rules), change), given.program.seed());
      engine.setProgram(next);
      families.setProgram(next);
    }

    private BitSet allRules() {
      BitSet rules = new BitSet();
      rules.set(0, families.program().rules().size());
      return rules;
    }

    private List<Key> keysReached(Entrance entrance) {
      Binding binding = Binding.of(entrance.anyRoute(), block, 0);
      return entrance.isWhole()
          ? List.of(new Key(entrance.family.id, binding))
          : rows.keySet().stream()
              .filter(key -> key.family == entrance.family.id && key.binding.contains(binding))
              .toList();
    }

    /** Steps a row, and returns the check that follows the engine's step. */
    private Runnable step(Key key, Entrance entrance) {
      RuleFamily family = entrance.family;
      RowImage row = rows.computeIfAbsent(key, _ -> new RowImage());
      if (row.shape == null) {
        row.shape = family.empty;
      }
      long members = 0;
      for (int member = 0; member < family.size(); member++) {
        ShapePart part = row.shape.part(member);
        boolean isCurrent = part != null && row.deadlineNs(part) >= block.timeNs(0);
        members |= isCurrent || copyFromEngine(key, row, member) ? 1L << member : 0;
      }
      long first = given.random.nextBoolean() ? members : members & given.random.nextLong();
      long left =
          stepAllThatMove(row, entrance, first) | stepAllThatMove(row, entrance, members ^ first);
      long stepped = members & ~left;
      return () -> {
        for (int member = 0; member < family.size(); member++) {
          if ((stepped >>> member & 1) != 0) {
            check(key, row, member);
          } else {
            moves.drop(row, 1L << member);
          }
        }
      };
    }

    private long stepAllThatMove(RowImage row, Entrance entrance, long members) {
      boolean isInert = moves.isInert(row.shape, entrance, members);
      List<Object> before = contents(row);
      long left = step(row, entrance, members);
      if (left != 0 || isInert) {
        assertThat(contents(row)).as(context).isEqualTo(before);
        assertThat(step(row, entrance, members & ~left)).as(context).isZero();
      }
      refused += Long.bitCount(left);
      if (!contents(row).equals(before)) {
        moved++;
        movedTogether += row.shape.parts.length > 1 ? 1 : 0;
      }
      return left;
    }

    private long step(RowImage row, Entrance entrance, long members) {
      int origin = RowImage.origin(block.source(0), 0, entrance.slot);
      return moves.step(row, entrance, members, block.bytes(0), 0, block.timeNs(0), origin, true);
    }

    private static List<Object> contents(RowImage row) {
      int words = 2 * row.shape.stamps + row.shape.numbers;
      return List.of(row.shape, LongStream.of(row.words).limit(words).boxed().toList());
    }

    /** Tells whether the row can stand for the engine's instance, or for its absence. */
    private boolean copyFromEngine(Key key, RowImage row, int member) {
      RuleFamily family = row.shape.family;
      moves.drop(row, 1L << member);
      Instance instance = engine.find(family.rule(member).index(), key.binding);
      if (instance == null || instance.overflowed()) {
        return instance == null;
      }
      Story story = instance.story();
      boolean byTimer = story.enteredTrigger() == Story.TIMER;
      long[] stamps = {
        story.openedNs(),
        RowImage.origin(0, 0, family.slot(member, story.openedTrigger())),
        story.enteredNs(),
        byTimer
            ? RowImage.origin(Sources.MAX_SOURCES, 0, family.slot(member, 0))
            : RowImage.origin(0, 0, family.slot(member, story.enteredTrigger())),
        story.changedNs(),
        RowImage.origin(0, 0, family.slot(member, story.changedTrigger()))
      };
      Frame frame = new Frame();
      IntStream.range(0, instance.numbers().length)
          .forEach(i -> frame.setNumber(i, instance.numbers()[i]));
      return moves.add(
          row, member, instance.state(), story.openedState(), story.enteredFrom(), stamps, frame);
    }

    private void check(Key key, RowImage row, int member) {
      var rule = row.shape.family.rule(member);
      assertThat(verdicts)
          .as(context)
          .noneMatch(verdict ->
              verdict.rule().name().equals(rule.name())
                  && verdict.rule().version() == rule.key()
                  && verdict.timeNs() == block.timeNs(0)
                  && verdict.binding().equals(key.binding.toMap(rule)));
      Instance expected = engine.find(rule.index(), key.binding);
      ShapePart part = row.shape.part(member);
      if (expected == null || part == null) {
        assertThat(part == null).as(context).isEqualTo(expected == null);
        return;
      }
      Frame frame = new Frame();
      row.loadVariables(part, frame);
      assertThat(IntStream.range(0, rule.variables().count()).mapToLong(frame::number).toArray())
          .as(context)
          .isEqualTo(expected.numbers());
      assertThat(List.of(part.state(), row.deadlineNs(part), story(row, part), false))
          .as(context)
          .isEqualTo(
              List.of(
                  expected.state(),
                  expected.deadlineNs(),
                  expected.story(),
                  expected.overflowed()));
    }

    private static Story story(RowImage row, ShapePart part) {
      return new Story(
          timeNs(row, part.opened()),
          trigger(row, part, part.opened()),
          part.openedState(),
          timeNs(row, part.entered()),
          trigger(row, part, part.entered()),
          part.enteredFrom(),
          timeNs(row, part.changed()),
          trigger(row, part, part.changed()),
          0,
          0);
    }

    private static long timeNs(RowImage row, int stamp) {
      return stamp == ShapePart.NONE ? Story.NO_TIME : row.words[2 * stamp];
    }

    private static int trigger(RowImage row, ShapePart part, int stamp) {
      if (stamp == ShapePart.NONE) {
        return 0;
      }
      int origin = (int) row.words[2 * stamp + 1];
      return RowImage.source(origin) == Sources.MAX_SOURCES
          ? Story.TIMER
          : row.shape.family.trigger(RowImage.slot(origin), part.member());
    }

    @Override
    public void close() {
      engine.close();
    }
  }
}
