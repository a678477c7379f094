package io.slicewatch.engine.rings;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Varints;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** An engine whose holds are stepped in its rings, if it has any, and otherwise in its rows. */
final class HoldRings implements AutoCloseable {
  static final long SECOND = 1_000_000_000;

  static final String SETTLED =
      """
      rule settled per hold {
        state start    { on hold -> open }
        state open     { on capture -> captured  after 30s -> done }
        state captured { after 3m -> done }
      }
      """;

  static final String KEPT =
      "rule kept per hold { state start { on hold -> open } state open { after 7d -> done }}";

  static final String CHILDREN =
      """
      rule children per account, hold {
        state start { on hold -> open }
        state open  { on capture -> done  on close -> done  after 7d -> done }
      }
      """;

  static final String OTHERS =
      """
      rule amount per hold {
        var held: int = 0
        var unused: int = 7
        state start { on hold set held = amount -> open }
        state open  { on capture -> done  after 100s -> done }
      }
      rule total per account {
        var total: int = 0
        var holds: int = 0
        state start { on hold set total = total + amount, holds = holds + 1 }
      }
      """;

  private static final String EVENTS =
      """
      event hold(account: key, hold: key, amount: int)
      event capture(account: key, hold: key, amount: int)
      event close(account: key)
      """;

  final Engine engine;
  long nowNs = 1_800_000_000 * SECOND;
  LongFunction<String> spelling = hold -> new UUID(hold * 0x9E37_79B9_7F4A_7C15L, hold).toString();

  private final BitSet rules = new BitSet();
  private final RowImage row = new RowImage();
  private final EventBlock block = new EventBlock(1);
  private final byte[] fields = new byte[4 * Keys.MAX_PACKED_BYTES];

  HoldRings(String text, boolean hasRings) {
    AppliedRules applied = AppliedRules.always(RuleSet.compile(EVENTS + text));
    Program program = Program.of(List.of(applied.placingByOwnKey(true)), 0);
    engine = Engine.create(program, PositionRange.ALL, new Sources(), _ -> {});
    rules.set(0, program.rules().size());
    if (hasRings) {
      engine.useRings();
    }
  }

  RingStore rings() {
    return Objects.requireNonNull(engine.rings());
  }

  /** Steps an event, a nanosecond after the last. */
  void step(String type, long account, long hold) {
    int end = Keys.pack(spelling.apply(hold), fields, Keys.pack("acct_" + account, fields, 0));
    Varints.writeSigned(hold % 1000 - 100, fields, end);
    int source = engine.sources().intern("service", hold % 300);
    block.clear();
    block.add(engine.program().latestType(type).index(), ++nowNs, source, nowNs, fields, 0);
    @Nullable RingStore rings = engine.rings();
    if (rings == null) {
      engine.apply(block, rules);
      return;
    }
    for (Entrance entrance : rings.families().entrances(block.type(0))) {
      step(rings, entrance);
    }
  }

  private void step(RingStore rings, Entrance entrance) {
    Binding binding = Binding.of(entrance.anyRoute(), block, 0);
    byte[] all = binding.keys();
    byte[] key =
        entrance.isWide() ? binding.project(1 << entrance.family.ownParameter()).keys() : all;
    long hash = rings.rowHash(entrance.anyRoute().rule().index(), all, 0);
    rings.recall(keys -> keys.add(entrance.family, new long[] {hash}, 0, 1));
    long place = rings.find(hash, entrance.family, key, 0, key.length);
    row.shape = entrance.family.empty;
    if (place != RingStore.NONE) {
      rings.read(place, row);
    }
    int origin = RowImage.origin(block.source(0), 0, entrance.slot);
    if (rings.moves().step(row, entrance, entrance.members(), fields, 0, nowNs, origin, true)
        != 0) {
      throw new AssertionError("no move");
    }
    WideKeys wide = new WideKeys().set(all, 0, all.length, binding.hash(engine.program()));
    rings.put(hash, place, key, 0, key.length, row, entrance.isWide() ? wide : null);
  }

  /** Lets some time pass, and tidies. */
  void advance(long byNs) {
    nowNs += byNs;
    engine.advance(rules, nowNs);
    RingStore rings = engine.rings();
    if (rings != null) {
      rules.stream().forEach(rule -> rings.advanced(rule, nowNs, 0));
      rings.tidy();
    }
  }

  /** Leaves a rule at its cut from now on, as if it waited for a source, or lets it go on. */
  void setWaiting(int rule, boolean waits) {
    rules.set(rule, !waits);
  }

  /** Returns what two engines with the same instances agree on. */
  List<Long> summary() {
    return LongStream.concat(rules.stream().mapToLong(engine::digest), LongStream.of(engine.rows()))
        .boxed()
        .toList();
  }

  List<List<Evidence>> evidence() {
    List<List<Evidence>> all = new ArrayList<>();
    rules.stream()
        .forEach(rule ->
            engine.forEachContaining(rule, Binding.EMPTY, each -> all.add(each.evidence())));
    return all;
  }

  void assertSameAs(HoldRings other) {
    assertThat(summary()).isEqualTo(other.summary());
  }

  @Override
  public void close() {
    engine.close();
  }
}
