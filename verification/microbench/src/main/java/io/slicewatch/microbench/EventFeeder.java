package io.slicewatch.microbench;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.order.SourceNames;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Varints;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** An engine, and a block that is filled outside the timed code and applied inside it. */
final class EventFeeder implements AutoCloseable {
  static final int BLOCK_EVENTS = 4096;

  private static final int SOURCES = 40_000;
  private static final int MAX_EVENT_BYTES = 512;

  /** How keys are spelled. */
  enum Spelling {
    UUID("xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx", "0123456789abcdef"),
    ACCOUNT(
        "acct_xxxxxxxxxxxxxx", "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"),
    LONG_NON_ASCII("заказ/" + "x".repeat(50), "абвгдежзиклмнопрстуфхцчшщыэюя日本語");

    private final String pattern;
    private final String alphabet;

    Spelling(String pattern, String alphabet) {
      this.pattern = pattern;
      this.alphabet = alphabet;
    }
  }

  final Program program;
  final List<Engine> engines;
  long verdicts;
  long nowNs = 1_800_000_000_000_000_000L;
  private final EventBlock block = new EventBlock(BLOCK_EVENTS);
  private final BitSet rules = new BitSet();
  private final byte[] bytes = new byte[BLOCK_EVENTS * MAX_EVENT_BYTES];
  private final StringBuilder key = new StringBuilder();
  private final SplittableRandom random = new SplittableRandom(1);
  private final @Nullable RoutedShards shards;
  private int used;
  private long sequence;

  /** Makes one engine that takes blocks directly, or several that are {@code routed} to. */
  EventFeeder(String ruleText, boolean routed) {
    program = Program.of(RuleSet.compile(ruleText));
    Sources sources = new Sources();
    SourceNames names = new SourceNames();
    for (int i = 0; i < SOURCES; i++) {
      names.put(i, "service-" + i, i);
      sources.intern("service-" + i, i);
    }
    VerdictSink sink = _ -> verdicts++;
    shards = routed ? new RoutedShards(program, sources, names, sink) : null;
    engines =
        shards != null
            ? shards.engines
            : List.of(Engine.create(program, PositionRange.ALL, sources, sink));
    rules.set(0, program.rules().size());
  }

  int type(String name) {
    return program.typesNamed(name).getFirst().index();
  }

  /** Starts an event, 1 ns after the last. Its fields follow. */
  EventFeeder event(int type) {
    int source = random.nextInt(random.nextBoolean() ? 100 : SOURCES);
    block.add(type, ++nowNs, source, sequence++, bytes, used);
    return this;
  }

  /** Adds the random-looking key that belongs to a number. */
  EventFeeder key(Spelling spelling, long number) {
    SplittableRandom letters = new SplittableRandom(number);
    key.setLength(0);
    for (int i = 0; i < spelling.pattern.length(); i++) {
      char next = spelling.pattern.charAt(i);
      key.append(
          next == 'x'
              ? spelling.alphabet.charAt(letters.nextInt(spelling.alphabet.length()))
              : next);
    }
    used = Keys.pack(key, bytes, used);
    return this;
  }

  void number(long value) {
    used = Varints.writeSigned(value, bytes, used);
  }

  /** Says that the last event was caused by the one at a time. */
  void tag(long tagNs) {
    block.setTiming(block.size() - 1, 0, 0, tagNs);
  }

  boolean isFull() {
    return block.isFull();
  }

  /** Does the work on a full block that is not the engine's, and so is not to be timed. */
  void route() {
    if (shards != null) {
      shards.route(block, used);
    }
  }

  void apply() {
    if (shards != null) {
      shards.advance();
    } else {
      engines.getFirst().apply(block, rules);
      engines.getFirst().advance(rules, nowNs);
    }
    block.clear();
    used = 0;
  }

  @Override
  public void close() {
    engines.forEach(Engine::close);
  }
}
