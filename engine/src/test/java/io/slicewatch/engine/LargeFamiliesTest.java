package io.slicewatch.engine;

import static io.slicewatch.engine.RandomCase.START_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.order.Router;
import io.slicewatch.engine.order.SourceNames;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.wire.Tags;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A parent's events need no heap for each of its children. Each case runs one shard in a process
 * whose heap is far too small for that, with times that are good to 0.3 ms.
 */
final class LargeFamiliesTest {
  private static final long MS = 1_000_000;
  private static final int HOLDS = 60_000;
  private static final int PAIRS = 1000;
  private static final String PARENT = "on release fail \"unknown\"  on close -> closing";

  /** What comes with the account's close, and how many violations and suspects that gives. */
  enum Case {
    A_RACING_REOPEN("", "-> closing", "10s", 0, 0),
    A_RACING_REOPEN_FIRST("", "-> closing", "10s", 0, HOLDS),
    A_REOPEN_AT_THE_DEADLINE("", "-> closing", "10s", 0, HOLDS),
    A_COMPUTED_DEADLINE("", "-> closing", "10s since open", HOLDS, 0),
    A_GUARD_ON_TIME("", "if time > 0 -> closing", "10s", HOLDS, 0),
    ONE_LARGE_POST("", "-> closing", "48h since open", 0, 0),
    A_BACKLOG("", "-> closing", "10s", PAIRS, 0),
    A_DROP("", "-> closing", "1h", 0, 0),
    LATENESS("", "-> closing", "1h", 0, HOLDS),
    A_GAP(PARENT, "fail \"open\" -> done", "1h", 0, HOLDS);

    private final String rules;
    private final String expected;

    Case(String inStart, String onClose, String wait, int violations, int suspects) {
      this.rules =
          """
          event hold(account: key, hold: key)
          event release(account: key, hold: key)
          event close(account: key)
          event reopen(account: key)
          rule holds_end_with_account per account, hold {
            state start   { on hold -> open  %s }
            state open    { on release -> done  on close %s  after 7d -> done }
            state closing { on release -> done  on reopen -> open  after %s fail "still open" -> done }
          }
          """
              .formatted(inStart, onClose, wait);
      this.expected = violations + " violations, " + suspects + " suspects";
    }
  }

  @ParameterizedTest
  @EnumSource
  void aParentsEventsDoNotFillTheHeap(Case which) throws IOException, InterruptedException {
    Process shard =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-XX:MaxDirectMemorySize=1g",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                which.name())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(shard.waitFor(5, TimeUnit.MINUTES)).isTrue();
      assertThat(new String(shard.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .endsWith(which.expected);
    } finally {
      shard.destroyForcibly();
    }
  }

  public static void main(String[] words) {
    Case which = Case.valueOf(words[0]);
    Shard shard = new Shard(Program.of(RuleSet.compile(which.rules)));
    boolean isBusy = which == Case.A_BACKLOG || which == Case.ONE_LARGE_POST;
    for (int i = 0; i < (isBusy ? PAIRS : HOLDS); i++) {
      long apartNs = which == Case.A_BACKLOG ? 20 * MS : isBusy ? 1 : 10_000;
      shard.send(apartNs, 0, 0, "hold", "h" + i);
      if (isBusy) {
        shard.send(apartNs, 0, 0, i % 2 == 0 ? "close" : "reopen", "");
      } else if (i % 1000 == 999) {
        shard.deliver(0);
      }
    }
    shard.deliver(5000 * MS);
    if (which == Case.A_GAP) {
      Gap gap = new Gap(1, "releases", List.of("release"), shard.nowNs, Gap.Reason.SILENT);
      shard.router.route(new GapNotice.Opened(shard.nowNs, gap));
    } else if (which == Case.A_RACING_REOPEN_FIRST) {
      shard.send(MS, 0, 0, "reopen", "");
    }
    int flags =
        which == Case.A_DROP ? EventBlock.LOST : which == Case.LATENESS ? EventBlock.LATE : 0;
    shard.send(MS / 10, 1, flags, "close", "");
    switch (which) {
      case A_RACING_REOPEN -> shard.send(MS / 10, 0, 0, "reopen", "");
      case A_REOPEN_AT_THE_DEADLINE -> {
        shard.deliver(5000 * MS);
        shard.send(5000 * MS + 1000, 0, 0, "reopen", "");
      }
      case A_BACKLOG -> {}
      default -> shard.send(100 * MS, 0, 0, "hold", "next");
    }
    shard.deliver(100 * MS);
    shard.send(MS, 0, 0, "release", "next");
    shard.deliver(which == Case.A_DROP || which == Case.LATENESS ? 100 * MS : 20_000 * MS);
    System.out.print(shard.violations + " violations, " + shard.suspects + " suspects");
  }

  /** Its sink keeps verdicts until the next turn, as a shard's publisher does. */
  private static final class Shard implements VerdictSink {
    final Program program;
    final Engine engine;
    final Inbox inbox;
    final Router router;
    final List<Verdict> unpublished = new ArrayList<>();
    long nowNs = START_NS;
    long sequence;
    int violations;
    int suspects;

    Shard(Program program) {
      Sources sources = new Sources();
      SourceNames names = new SourceNames();
      names.put(0, "payments", 1);
      names.put(1, "accounts", 2);
      this.program = program;
      this.engine = Engine.create(program, PositionRange.ALL, sources, this);
      this.inbox = new Inbox(program, sources, null);
      this.router = new Router(program, List.of(PositionRange.ALL), names);
    }

    @Override
    public void accept(Verdict verdict) {
      unpublished.add(verdict);
      if (verdict.binding().getOrDefault("hold", "").startsWith("h")) {
        violations += verdict.isViolation() ? 1 : 0;
        suspects += verdict.suspect() ? 1 : 0;
      }
    }

    @Override
    public boolean isOverflowing() {
      return unpublished.size() >= 1000;
    }

    void send(long afterNs, int source, int flags, String name, String hold) {
      nowNs += afterNs;
      RoutedType type = program.latestType(name);
      byte[] fields =
          TraceEvent.of(name, "", nowNs, Map.of("account", "big", "hold", hold))
              .encode(type.schema(), flags != 0);
      long ownNs = flags == EventBlock.LATE ? nowNs - 50 * MS : nowNs;
      router.setTiming(300_000, 300_000, Tags.NONE);
      router.route(
          type.index(), flags, nowNs, ownNs, source, sequence++, fields, 0, fields.length, -1);
    }

    void deliver(long afterNs) {
      nowNs += afterNs;
      byte[] batch = router.take(0);
      router.clear();
      if (batch != null) {
        inbox.add(0, sequence, batch);
      }
      do {
        unpublished.clear();
        engine.startTurn(Integer.MAX_VALUE, _ -> true);
        engine.resume(0);
      } while (engine.isInterrupted(0)
          || inbox.advance(new EngineSink(engine), _ -> nowNs - 300_000)
          || engine.isInterrupted(0));
      inbox.release(engine::cutNs, Long.MAX_VALUE);
    }
  }
}
