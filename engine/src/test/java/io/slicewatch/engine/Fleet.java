package io.slicewatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.LateNews;
import io.slicewatch.engine.gaps.Withdrawer;
import io.slicewatch.engine.lookups.Lookups;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.RowEngine;
import io.slicewatch.reference.Finding;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Engines that share the positions between them, and are all given the same inputs. With a source
 * of randomness they are split, merged and restarted as they go, their rules are interrupted, and
 * they get blocks and memory of any size.
 */
public final class Fleet {
  /** An engine sends only so much to disk in each. */
  private static final int MOST_PAUSES = 16;

  private Program program;
  private @Nullable Program later;
  private long laterFromNs;
  private final @Nullable RandomGenerator random;
  private final Sources sources = new Sources();
  private final List<EngineDriver> drivers = new ArrayList<>();
  private final Map<VerdictId, Verdict> verdicts = new LinkedHashMap<>();
  private final Set<LateNews> lateNews = new LinkedHashSet<>();
  private final BitSet allRules = new BitSet();
  private final int blockEvents;
  private final MemoryBudget budget;

  /** Apart from the other dice, so that a seed that once failed still makes the same shapes. */
  private SplittableRandom turns = new SplittableRandom(0);

  private long doubtBytesAtEnd;
  private long budgetedBytesAtEnd;
  private List<Long> digestsAtEnd = List.of();

  private Fleet(Program program, @Nullable RandomGenerator random, long plainBytes) {
    this.program = program;
    this.random = random;
    this.blockEvents = random == null ? 256 : 1 << random.nextInt(8);
    this.budget = new MemoryBudget(random == null ? plainBytes : 1L << random.nextInt(30));
    allRules.set(0, program.rules().size());
  }

  /** One engine that is left alone. */
  public static Fleet plain(Program program) {
    return within(program, 1L << 30);
  }

  /** The same, with so much memory. */
  public static Fleet within(Program program, long bytes) {
    return new Fleet(program, null, bytes);
  }

  public static Fleet restless(Program program, RandomGenerator random) {
    return new Fleet(program, random, 0);
  }

  /** Has the engines move to a program with the same versions, in mid-step, at a place. */
  public Fleet learning(Program next, long placeNs) {
    later = next;
    laterFromNs = placeNs;
    return this;
  }

  /** Returns one verdict for each ID, by time. Any that is repeated must be the same each time. */
  public List<Verdict> run(Collection<? extends Input> inputs, long untilNs) {
    drivers.add(driver(PositionRange.ALL));
    turns = new SplittableRandom(program.seed());
    long lastNs = Long.MIN_VALUE;
    for (Input input : inputs.stream().sorted(Input.ORDER).toList()) {
      if (later != null && input.placeNs() >= laterFromNs) {
        flush();
        program = later;
        later = null;
        engines().forEach(engine -> engine.setProgram(program));
      }
      if (random != null && input.placeNs() > lastNs && random.nextInt(6) == 0) {
        advance(random.nextBoolean() ? lastNs : input.placeNs() - 1);
        inspectSomeRows();
        reshape(random);
      }
      lastNs = input.placeNs();
      give(input);
    }
    advance(untilNs);
    for (int pause = 0; pause < MOST_PAUSES && random == null && budget.isFull(); pause++) {
      advance(untilNs);
    }

    doubtBytesAtEnd = engines().stream().mapToLong(engine -> engine.gaps().bytes()).sum();
    budgetedBytesAtEnd = engines().stream().mapToLong(Engine::bytes).sum();
    if (drivers.size() > 1) {
      replace(0, drivers.size(), List.of(PositionRange.ALL));
    }
    digestsAtEnd = drivers.getFirst().digests();
    drivers.forEach(EngineDriver::close);
    return verdicts.values().stream()
        .sorted(Comparator.comparingLong(Verdict::timeNs).thenComparing(Verdict::id))
        .toList();
  }

  /** Returns the withdrawals that a cluster would add to the verdicts of {@link #run}. */
  public List<Verdict> withdrawals(List<Verdict> stored) {
    return reviews(stored).stream().filter(verdict -> verdict.withdraws() != null).toList();
  }

  /** Returns the verdicts less those that are withdrawn, and with the suspects in their place. */
  public List<Verdict> standing(List<Verdict> stored) {
    List<Verdict> reviews = reviews(stored);
    return Stream.concat(stored.stream(), reviews.stream())
        .filter(verdict -> verdict.withdraws() == null)
        .filter(
            verdict -> reviews.stream().noneMatch(each -> verdict.id().equals(each.withdraws())))
        .toList();
  }

  private List<Verdict> reviews(List<Verdict> stored) {
    Withdrawer withdrawer =
        new Withdrawer(program, PositionRange.ALL, List.copyOf(lateNews), Lookups::couldSpare);
    return stored.stream()
        .filter(withdrawer::wantsLike)
        .flatMap(verdict -> withdrawer.review(verdict).stream())
        .toList();
  }

  /** What twins would compare when {@link #run} ended, by rule. */
  public List<Long> digestsAtEnd() {
    return digestsAtEnd;
  }

  /** The memory that doubt took when {@link #run} ended. */
  public long doubtBytesAtEnd() {
    return doubtBytesAtEnd;
  }

  /** The memory that the engines counted against their budget then. */
  public long budgetedBytesAtEnd() {
    return budgetedBytesAtEnd;
  }

  public static Finding finding(Verdict v) {
    return new Finding(v.isViolation(), v.rule().name(), v.binding(), v.timeNs(), v.message());
  }

  public static List<String> json(List<Verdict> verdicts) {
    return verdicts.stream().map(Verdict::toJson).toList();
  }

  private void give(Input input) {
    switch (input) {
      case Input.Event event ->
          program.typesNamed(event.event().type()).forEach(type -> add(event, type));
      case Input.Notice news -> {
        flush();
        engines().forEach(engine -> engine.apply(news.notice(), allRules));
      }
    }
  }

  private void add(Input.Event input, RoutedType type) {
    drivers.forEach(driver -> driver.queue(input, type));
    if (drivers.getFirst().isBlockFull()) {
      flush();
    }
  }

  private void flush() {
    engines().forEach(this::startTurn);
    drivers.forEach(EngineDriver::flush);
  }

  private void advance(long timeNs) {
    flush();
    engines().forEach(engine -> engine.advance(allRules, timeNs));
    for (Engine engine : engines()) {
      while (!engine.interrupted().isEmpty()) {
        startTurn(engine);
      }
    }
  }

  /** Asking what is in doubt must change no verdict. */
  private void inspectSomeRows() {
    for (Engine engine : engines()) {
      for (int rule : allRules.stream().toArray()) {
        List<Binding> bindings = new ArrayList<>();
        engine.forEachDue(
            rule, Long.MIN_VALUE, Long.MAX_VALUE, _ -> true, row -> bindings.add(row.binding()));
        bindings.stream().limit(3).forEach(binding -> engine.gaps().gapsDoubting(rule, binding));
      }
    }
  }

  private void startTurn(Engine engine) {
    if (random != null) {
      engine.startTurn(1 << turns.nextInt(6), _ -> true);
      engine.interrupted().stream().filter(_ -> turns.nextBoolean()).forEach(engine::resume);
    }
  }

  private void reshape(RandomGenerator dice) {
    int index = dice.nextInt(drivers.size());
    PositionRange range = engines().get(index).range();
    int choice = dice.nextInt(8);
    if (choice < 3 && drivers.size() < 6) {
      long[] samples = engines().get(index).sampleRows(8);
      long near = samples.length == 0 ? dice.nextLong() : samples[dice.nextInt(samples.length)];
      // Half of the cuts fall among the bindings of one first key.
      long cut = dice.nextBoolean() ? near : near ^ Integer.toUnsignedLong(dice.nextInt());
      if (range.contains(cut) && cut != range.first()) {
        replace(index, 1, List.of(range.below(cut), range.from(cut)));
      }
    } else if (choice == 3 && index + 1 < drivers.size()) {
      replace(index, 2, List.of(range.join(engines().get(index + 1).range())));
    } else if (choice == 4) {
      replace(index, 1, List.of(range));
    }
  }

  private void replace(int index, int count, List<PositionRange> ranges) {
    List<byte[]> chunks = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      try (EngineDriver old = drivers.remove(index)) {
        chunks.addAll(old.snapshot());
      }
    }
    ranges.reversed().forEach(range -> drivers.add(index, driver(range).restore(chunks)));
  }

  private EngineDriver driver(PositionRange range) {
    int familySize = random == null ? RowEngine.FAMILY_SIZE : random.nextInt(1, 4);
    EngineDriver driver =
        new EngineDriver(
            program,
            range,
            familySize,
            sources,
            blockEvents,
            EngineDriver.sinkOf(this::take, this::take));
    driver.limitMemory(budget).engine.gaps().onLateNews(lateNews::add);
    return driver;
  }

  private List<Engine> engines() {
    return drivers.stream().map(driver -> driver.engine).toList();
  }

  private void take(Verdict verdict) {
    Verdict earlier = verdicts.putIfAbsent(verdict.id(), verdict);
    if (earlier != null) {
      assertThat(verdict.toJson()).isEqualTo(earlier.toJson());
    }
  }
}
