package io.slicewatch.engine.gaps;

import io.slicewatch.engine.RandomCase;
import java.util.List;
import java.util.SplittableRandom;

/** Writes small random rules whose instances soon end, and whose states ignore many events. */
final class BriefRules {
  private static final List<String> GUARDS = List.of(" if n > v", " if n == v", " if n > 0");
  private static final List<String> SETS = List.of(" set v = n", " set v = 1", " set v = v + 1");

  private final SplittableRandom random;
  private final long tickMs;
  private final int states;
  private final boolean hasVariable;
  private final boolean goesForward;
  private final StringBuilder text = new StringBuilder();

  private final boolean isOfOneKeyAndEnds;

  private BriefRules(RandomCase given, boolean isOfOneKeyAndEnds) {
    this.isOfOneKeyAndEnds = isOfOneKeyAndEnds;
    this.random = given.random;
    this.tickMs = given.tickNs / 1_000_000;
    this.states = random.nextInt(2, 5);
    this.hasVariable = random.nextInt(3) == 0;
    this.goesForward = random.nextBoolean() || isOfOneKeyAndEnds;
  }

  static String write(RandomCase given) {
    return new BriefRules(given, false).file();
  }

  /** Writes a rule with one key, whose instances all end in a bounded time. */
  static String ending(RandomCase given) {
    return new BriefRules(given, true).file();
  }

  /** Writes a rule of one sentence, in which some event can only end an instance. */
  static String form(RandomCase given) {
    long waitMs = given.tickNs / 1_000_000 * given.random.nextInt(1, 12);
    return "event e0(a: key) event e1(a: key) event e2(a: key) rule form per a { expect %s }"
        .formatted(
            given.random.nextBoolean()
                ? "e0 followed by e1 within " + waitMs + "ms"
                : "no e2 after e0 until e1");
  }

  private String file() {
    boolean hasParent = random.nextBoolean() && !isOfOneKeyAndEnds;
    boolean parentHasInstance = hasParent && random.nextInt(3) == 0;
    String whole = hasParent ? "a: key, b: key" : "a: key";
    text.append("event e0(%s, n: int) event e1(%s, n: int)".formatted(whole, whole));
    text.append(" event e2(%s, n: int) event e3(a: key, n: int)\n".formatted(whole));
    text.append("rule brief per ").append(hasParent ? "a, b" : "a").append(" {\n");
    text.append(hasVariable ? "var v: int = 0\n" : "");
    text.append("state s0 { on e0").append(effects(0, "e0", false)).append(" -> s1");
    for (int event = 1; event < (hasParent && !parentHasInstance ? 3 : 4); event++) {
      if (random.nextInt(4) == 0 || (event == 3 && parentHasInstance)) {
        line(0, "e" + event);
      }
    }
    for (int state = 1; state < states; state++) {
      text.append(" }\nstate s").append(state).append(" {");
      for (int event = 0; event < 4; event++) {
        if (random.nextBoolean() || (state == 1 && event == 3)) {
          line(state, "e" + event);
        }
      }
      if (state + 1 < states) {
        text.append(" on e1 -> s").append(state + 1);
      }
      if (random.nextInt(6) > 0 || isOfOneKeyAndEnds) {
        text.append(" after ").append(tickMs * random.nextInt(1, 12)).append("ms");
        text.append(effects(state, "timer", false)).append(arrow(state));
      }
    }
    return text.append(" }\n}").toString();
  }

  private void line(int state, String event) {
    boolean isGuarded = event.equals("e1") || random.nextInt(4) == 0;
    String guard = !isGuarded ? "" : GUARDS.get(hasVariable ? random.nextInt(3) : 2);
    boolean stays = random.nextInt(4) == 0;
    text.append(" on ").append(event).append(guard).append(effects(state, event, stays));
    text.append(stays ? "" : arrow(state));
  }

  private String effects(int state, String step, boolean isNeeded) {
    boolean sets = hasVariable && !step.equals("timer") && random.nextBoolean();
    boolean fails = random.nextInt(state == 0 ? 8 : 2) == 0 || (isNeeded && !sets);
    return (sets ? SETS.get(random.nextInt(3)) : "")
        + (fails ? " fail \"" + step + " in s" + state + '"' : "");
  }

  private String arrow(int state) {
    int target = random.nextInt(goesForward ? state + 1 : 1, states + 1);
    return target == states ? " -> done" : " -> s" + target;
  }

  static String leases(RandomCase given) {
    long stayMs = Math.max(1, given.tickNs * given.random.nextInt(1, 12) / 1_000_000);
    return """
    event grant(a: key, b: key) event beat(a: key) event write(a: key, b: key)
    rule leased per a, b {
      state start { on grant -> held  on write fail "no lease" }
      state held  { on beat -> held  %s  after %dms %s -> done }
    }
    """
        .formatted(
            List.of("", "on write -> done", "on grant fail \"twice\"").get(given.random.nextInt(3)),
            stayMs,
            given.random.nextBoolean() ? "" : "fail \"ran out\"");
  }

  /** The same, where a beat takes the parent to the state "held" or "up". */
  static String leasesWithParent(RandomCase given, String state) {
    String up =
        "state up { on grant -> held  on write fail \"early\"  after %dms -> done } "
            .formatted(Math.max(1, 3 * given.tickNs / 1_000_000));
    return leases(given)
        .replace("start { on", "start { on beat -> " + state + " on")
        .replace("state held", (state.equals("up") ? up : "") + "state held");
  }
}
