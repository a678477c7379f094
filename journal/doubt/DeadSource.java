import io.slicewatch.engine.*;
import io.slicewatch.engine.gaps.*;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.*;
import java.nio.file.*;
import java.util.*;

/**
 * One engine, the example rules and a token rule, and one mishap at 60 s. A silent source is retired
 * or returns at 120 s. Prints the engine's time for an event, the heap that doubt takes, and for
 * each rule the share of its true violations that were reported, with the last one that was not.
 *
 * <p>java -cp CLASSES journal/doubt/DeadSource.java HOLDS_PER_SECOND SECONDS MISHAP...
 */
public class DeadSource {
  static final long S = 1_000_000_000L, T0 = 1_800_000_000L * S;
  static final String TOKENS =
      """
      event write(file: key, token: int)
      rule tokens per file {
        var last: int = 0
        state start { on write if token < last set last = token fail "went down"
                      on write set last = token }
      }
      rule total per account {
        var sum: int = 0
        state start { on hold if sum + amount < 0 fail "negative"  on hold set sum = sum + amount }
      }
      """;

  record Ev(long ns, int type, byte[] fields) {}

  public static void main(String[] args) throws Exception {
    RuleSet rules = RuleSet.compile(Files.readString(Path.of("examples/tallyfin.rules")) + TOKENS);
    int seconds = Integer.parseInt(args[1]);
    List<Ev> trace = trace(Program.of(rules), Integer.parseInt(args[0]), seconds);
    run(rules, trace, "none", seconds, null);
    List<Verdict> truth = run(rules, trace, "none", seconds, null);
    for (String mishap : Arrays.copyOfRange(args, 2, args.length)) {
      run(rules, trace, mishap, seconds, truth);
    }
  }

  static List<Ev> trace(Program program, int rate, int seconds) {
    SplittableRandom random = new SplittableRandom(1);
    List<Ev> events = new ArrayList<>();
    class Out {
      void add(long ns, String name, Map<String, Object> fields) {
        EventType type = program.typesNamed(name).getFirst();
        if (ns < seconds * S) {
          events.add(new Ev(T0 + ns, type.index(), TraceEvent.of(name, "", 0, fields).encode(type.schema(), false)));
        }
      }
    }
    Out out = new Out();
    for (long ns = 0; ns < seconds * S; ns += S / rate) {
      String hold = new UUID(random.nextLong(), random.nextLong()).toString();
      int story = random.nextInt(rate) < 50 ? random.nextInt(5) : -1;
      String account = story >= 3 ? "c" + ns : "a" + (random.nextInt(10) < 3 ? 0 : random.nextInt(100_000));
      long settleNs = ns + random.nextLong(S / 20, 20 * S);
      out.add(ns, "hold", Map.of("account", account, "hold", hold, "amount", 100L));
      if (story == 3) {
        out.add(ns + S, "close", Map.of("account", account));
        settleNs = ns + 15 * S;
      } else if (story == 4) {
        out.add(Math.max(0, ns - 5 * S), "close", Map.of("account", account));
      }
      if (story == 2 || (story != 0 && random.nextInt(100) < 85)) {
        out.add(settleNs, "capture", Map.of("hold", hold, "amount", story == 2 ? 101L : 100L));
      } else if (story != 0) {
        out.add(settleNs, "release", Map.of("hold", hold));
      }
      if (story == 1) {
        out.add(settleNs + S, "release", Map.of("hold", hold));
      }
    }
    for (long ns = 0; ns < seconds * S; ns += S / 200) {
      long token = random.nextInt(20) == 0 ? ns / 2 : ns;
      out.add(ns, "write", Map.of("file", "f" + random.nextInt(200), "token", token));
    }
    events.sort(Comparator.comparingLong(Ev::ns));
    return events;
  }

  /** A mishap is none, lost (one in 1,000), burst (all of one second lost), flood (a third lost, with :TYPES also in a gap), past, or retired:TYPES or returns:TYPES with + between the types. */
  static List<Verdict> run(RuleSet rules, List<Ev> trace, String mishap, int seconds, List<Verdict> truth) {
    Program program =
        mishap.equals("past")
            ? Program.of(List.of(new AppliedRules(rules, T0 + 60 * S, rules.events().keySet())), 0)
            : Program.of(rules);
    Deque<GapNotice> notices = new ArrayDeque<>();
    if (mishap.contains(":")) {
      List<String> types = List.of(mishap.split(":")[1].split("\\+"));
      notices.add(new GapNotice.Opened(T0 + 60 * S, new Gap(7, "dead", types, T0 + 60 * S, Gap.Reason.SILENT)));
      notices.add(new GapNotice.Ended(T0 + 120 * S, 7, T0 + 120 * S, mishap.startsWith("returns")));
    }
    List<Verdict> verdicts = new ArrayList<>();
    Sources sources = new Sources();
    Engine engine = Engine.create(program, PositionRange.ALL, sources, v -> { if (v.isViolation()) verdicts.add(v); });
    BitSet all = new BitSet();
    all.set(0, program.rules().size());
    EventBlock block = new EventBlock(256);
    int source = sources.intern("app", 0);
    long peakBytes = 0, count = 0, spentNs = 0;
    var cpu = java.lang.management.ManagementFactory.getThreadMXBean();
    for (int second = 0, next = 0; second < seconds; second++) {
      long startNs = cpu.getCurrentThreadCpuTime(), untilNs = T0 + (second + 1) * S - 1;
      int first = next;
      if (!notices.isEmpty() && notices.peek().atNs() <= untilNs) {
        engine.apply(notices.poll(), all);
      }
      for (; next < trace.size() && trace.get(next).ns <= untilNs; next++) {
        Ev event = trace.get(next);
        int index = block.add(event.type, event.ns, source, next, event.fields, 0);
        if ((mishap.equals("lost") && second >= 60 && next % 1000 == 0) || (mishap.equals("burst") && second == 60)
            || (mishap.startsWith("flood") && second >= 60 && next % 3 == 0)) {
          block.markLost(index);
        }
        if (block.isFull()) {
          engine.apply(block, all);
          block.clear();
        }
      }
      engine.apply(block, all);
      block.clear();
      engine.advance(all, untilNs);
      peakBytes = Math.max(peakBytes, engine.gaps().bytes());
      if (second >= 60) {
        spentNs += cpu.getCurrentThreadCpuTime() - startNs;
        count += next - first;
      }
    }
    engine.close();
    if (truth != null) {
      System.out.printf("%-24s %6d ns/event %5d MB", mishap, spentNs / count, peakBytes >> 20);
      Set<String> reported = new HashSet<>();
      verdicts.stream().filter(Verdict::isViolation).forEach(v -> reported.add(v.rule().name() + v.binding() + v.timeNs()));
      for (RuleVersion rule : program.rules().subList(0, 5)) {
        List<Verdict> real = truth.stream().filter(v -> v.rule().name().equals(rule.name()) && v.timeNs() >= T0 + 60 * S).toList();
        List<Verdict> missed = real.stream().filter(v -> !reported.contains(rule.name() + v.binding() + v.timeNs())).toList();
        System.out.printf(" | %s %3.0f%% %s", rule.name().substring(0, 6), 100.0 - 100.0 * missed.size() / real.size(),
            missed.isEmpty() ? "   -" : "%3ds".formatted((missed.getLast().timeNs() - T0) / S));
      }
      System.out.println();
    }
    return verdicts;
  }
}
