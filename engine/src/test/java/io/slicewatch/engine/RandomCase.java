package io.slicewatch.engine;

import io.slicewatch.reference.RandomRules;
import io.slicewatch.reference.RandomTraces;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Random rules and a random trace for them, from one seed. */
public final class RandomCase {
  public static final long START_NS = 1_800_000_000_000_000_000L;

  /**
   * Seeds from this on use the whole language, and from twice this many windows. Lower ones give
   * the rules that they always have.
   */
  public static final int WHOLE_LANGUAGE = 1_000_000_000;

  /** Seeds from this on use look-ups too. */
  public static final int LOOKUPS = 2_100_000_000;

  public final SplittableRandom random;
  public final long tickNs;
  public final RandomRules writer;
  public final String text;
  public final RuleSet rules;
  public final Program program;
  public final RandomTraces traces;
  public final List<TraceEvent> trace;
  public final long endNs;

  /** Long ticks let a short trace outlast the minute for which the engine remembers some things. */
  public RandomCase(int seed, int ruleCount, int eventCount) {
    this(seed, eventCount, given -> given.writer.file(ruleCount));
  }

  /**
   * Does the same with rules that the caller writes, given this with only its first three fields.
   */
  public RandomCase(int seed, int eventCount, Function<RandomCase, String> file) {
    this(seed, eventCount, random -> random.nextBoolean() ? 1_000_000 : 7_000_000_000L, file);
  }

  /** Does the same with a tick that the caller draws. */
  public RandomCase(
      int seed,
      int eventCount,
      ToLongFunction<SplittableRandom> tick,
      Function<RandomCase, String> file) {
    random = new SplittableRandom(seed);
    tickNs = tick.applyAsLong(random);
    writer = new RandomRules(random, tickNs);
    if (seed >= LOOKUPS) {
      (random.nextBoolean() ? writer : writer.withWholeLanguage()).withLookups();
    } else if (seed >= 2 * WHOLE_LANGUAGE) {
      writer.withManyWindows();
    } else if (seed >= WHOLE_LANGUAGE) {
      writer.withWholeLanguage();
    }
    text = file.apply(this);
    rules = RuleSet.compile(text);
    program = Program.of(List.of(AppliedRules.always(rules)), random.nextLong());
    traces = new RandomTraces(random, tickNs, random.nextInt(1, 5));
    trace = TraceEvent.inTraceOrder(traces.generate(rules, START_NS, eventCount));
    endNs = trace.getLast().timeNs() + 40 * tickNs;
  }

  /** The seeds to run: a quick set, or those from {@code -DfirstSeed} on, {@code -Dseeds} many. */
  public static IntStream seeds(int usually) {
    int first = Integer.getInteger("firstSeed", 0);
    return IntStream.range(first, first + Integer.getInteger("seeds", usually));
  }

  /** The same seeds, and half as many more that use the whole language. */
  public static IntStream seedsOfWholeLanguage(int usually) {
    return IntStream.concat(
            seeds(usually),
            seeds(usually / 2).map(seed -> seed % WHOLE_LANGUAGE + (1 + seed % 2) * WHOLE_LANGUAGE))
        .distinct();
  }

  /** As many seeds as {@link #seeds} gives, all with look-ups. */
  public static IntStream seedsOfLookups(int usually) {
    return seeds(usually).map(seed -> LOOKUPS + seed % 10_000_000);
  }

  /** The program, with its first rule replaced at a time by a text whose past is a gap. */
  public Program replacedAt(long timeNs) {
    RuleSet edited = RuleSet.compile(writer.declarations() + writer.rule("r0"));
    return Program.of(
        List.of(
            AppliedRules.always(rules), new AppliedRules(edited, timeNs, edited.events().keySet())),
        program.seed());
  }

  /** The time of some event. */
  public long someTimeNs() {
    return trace.get(random.nextInt(trace.size())).timeNs();
  }
}
