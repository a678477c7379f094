package io.slicewatch.bench;

import io.slicewatch.emitter.EventType;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One set of Tallyfin's event types and rules. With many rules there are 300, told apart by a
 * suffix.
 */
record Team(
    String suffix,
    EventType hold,
    EventType capture,
    EventType release,
    EventType close,
    EventType reopen) {
  /** One player's share of a hot account's total, and how many players there are. */
  static final EventType AUDIT =
      EventType.named("audit" + Workload.SUFFIX)
          .key("account")
          .integer("amount")
          .integer("players");

  static final EventType LEASE =
      EventType.named("lease" + Workload.SUFFIX).key("lease").integer("due").bool("planted");

  /** Somebody has looked at a hold, of any age, and found this amount. */
  static final EventType REVIEW =
      EventType.named("review" + Workload.SUFFIX).key("hold").integer("amount");

  /** A hold has been taken over from another system. */
  static final EventType IMPORTED = EventType.named("imported" + Workload.SUFFIX).key("hold");

  /** No account's real total comes near this. */
  static final long LIMIT = 1_000_000_000_000_000L;

  /** The message of the audit at the end, when an account's events were not all applied once. */
  static final String WRONG_TOTAL = "the total is not what was sent";

  static final long HOLD_NS = 30 * Workload.SECOND_NS;
  static final long CLOSING_NS = 10 * Workload.SECOND_NS;

  /** The messages of those two deadlines. */
  static final String NOT_SETTLED = "neither captured nor released";

  static final String STILL_OPEN = "still open after the account closed";

  private static final int MANY = 300;

  private static final String HOLD_RULES =
      """
      rule hold_settled_once$ per hold {
        about "A hold is captured or released within 30 seconds, never both."
        state start    { on hold$ -> open }
        state open     { on capture$ -> captured
                         on release$ -> released
                         after 30s fail "neither captured nor released" -> done }
        state captured { on release$ fail "released after capture" -> done
                         FORGET }
        state released { on capture$ fail "captured after release" -> done
                         FORGET }
      }

      rule no_hold_on_closed_account$ per account {
        state start  { on close$ -> closed }
        state closed { on hold$ fail "new hold on a closed account"
                       on reopen$ -> done }
      }

      rule holds_end_with_account$ per account, hold {
        about "Once an account closes, its open holds are released within 10 seconds, and not captured."
        state start   { on hold$ -> open }
        state open    { on capture$ or release$ -> done
                        on close$ -> closing
                        after 7d -> done }
        state closing { on release$ -> done
                        on capture$ fail "captured after the account closed" -> done
                        after 10s fail "still open after the account closed" -> done }
      }

      rule capture_within_hold$ per hold {
        var held: int = 0
        state start { on hold$ set held = amount -> open }
        state open  { on capture$ if amount > held fail "captured more than was held" -> done
                      on capture$ or release$ -> done
                      after 30s -> done }
      }
      """;

  private static final String TOTAL_RULE =
      """
      rule account_within_limit$ per account {
        about "What an account has had held, less what was captured, stays within its limit."
        var total: int = 0
        var audits: int = 0
        state start { on hold$ if total + amount > LIMIT set total = total + amount fail "over the limit"
                      on hold$ set total = total + amount
                      on capture$ set total = total - amount
                      AUDIT }
      }
      """;

  /** The total is right only if every event of the account was applied exactly once. */
  private static final String AUDIT_LINES =
      """
      on audit$ if audits + 1 < players set total = total - amount, audits = audits + 1
                      on audit$ if total != amount fail "WRONG" -> done
                      on audit$ -> done\
      """;

  private static final String LEASE_RULE =
      """
      rule lease_runs_out$ per lease {
        var ends: int = 0
        var loud: bool = false
        state start   { on lease$ set ends = due, loud = planted -> running }
        state running { at ends if loud fail "the lease ran out" -> done
                        at ends -> done }
      }
      """;

  /** A row that is lost or damaged while it is old fails the next review of its hold. */
  private static final String LONG_LIVED_RULES =
      """
      rule hold_is_reviewed$ per hold {
        var held: int = 0
        state start { on hold$ set held = amount -> kept
                      on review$ fail "reviewed but never held" }
        state kept  { on review$ if amount != held fail "reviewed with another amount"
                      on review$ -> kept
                      after 7d fail "not reviewed for 7 days" -> done }
      }

      rule hold_is_unique$ per hold {
        expect hold$ or imported$ at most once in any 7d else fail "the ID was in use"
      }
      """;

  private static final String ACCOUNT_RULE =
      """
      rule closed_once_MINUTES$ per account {
        state start  { on close$ -> closed }
        state closed { on close$ fail "closed twice"
                       on reopen$ -> done
                       after MINUTESm -> done }
      }
      """;

  static boolean isDeadline(String message) {
    return message.equals(NOT_SETTLED) || message.equals(STILL_OPEN);
  }

  static List<Team> all(Workload workload) {
    List<Team> teams = new ArrayList<>();
    boolean many = workload.has(Profile.MANY_RULES);
    for (int i = 0; i < (many ? MANY : 1); i++) {
      teams.add(of((many ? "_" + i : "") + Workload.SUFFIX, !workload.has(Profile.HOLD_ONLY)));
    }
    return teams;
  }

  /** The rule file for a workload. */
  static String rules(Workload workload) {
    BenchShape shape = workload.shape();
    if (shape != null && shape != BenchShape.TALLYFIN) {
      return resource(shape + ".rules");
    }
    StringBuilder text = new StringBuilder();
    for (Team team : all(workload)) {
      List.of(team.hold, team.capture, team.release, team.close, team.reopen)
          .forEach(type -> declare(type, text));
      if (workload.has(Profile.CHURN)) {
        // A hold mints its ID, so a host that was lost before cannot have named it.
        int key = text.indexOf("hold: key", text.lastIndexOf("event hold" + team.suffix));
        text.insert(key + "hold: ".length(), "new ");
      }
      StringBuilder rules =
          new StringBuilder(
              HOLD_RULES.replace(
                  "FORGET", workload.has(Profile.PILE_UP) ? "" : "after 3m -> done"));
      if (workload.hasTotal()) {
        rules.append(
            TOTAL_RULE
                .replace("LIMIT", Long.toString(LIMIT))
                .replace(
                    "AUDIT", workload.hasAudit() ? AUDIT_LINES.replace("WRONG", WRONG_TOTAL) : ""));
      }
      for (int i = 1; workload.has(Profile.MANY_RULES) && i <= 5; i++) {
        rules.append(ACCOUNT_RULE.replace("MINUTES", Integer.toString(i)));
      }
      text.append(rules.toString().replace("$", team.suffix));
    }
    if (workload.hasAudit()) {
      declare(AUDIT, text);
    }
    if (workload.has(Profile.TIMERS)) {
      declare(LEASE, text);
      text.append(LEASE_RULE.replace("$", Workload.SUFFIX));
    }
    if (workload.oldShare() > 0) {
      declare(REVIEW, text);
      declare(IMPORTED, text);
      text.append(LONG_LIVED_RULES.replace("$", Workload.SUFFIX));
    }
    return workload.has(Profile.PROMPT)
        ? text.toString().replaceAll("(?m)^rule .*\\{$", "$0 prompt")
        : text.toString();
  }

  /** The names of the rules in that file. */
  static Set<String> ruleNames(Workload workload) {
    return Pattern.compile("(?m)^rule (\\w+)")
        .matcher(rules(workload))
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.toSet());
  }

  private static String resource(String name) {
    try (InputStream in = Objects.requireNonNull(Team.class.getResourceAsStream(name), name)) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void declare(EventType type, StringBuilder text) {
    text.append("event ").append(type).append('\n');
  }

  static Team of(String suffix, boolean settlesByAccount) {
    Function<String, EventType> ofAccount = name -> EventType.named(name + suffix).key("account");
    Function<String, EventType> settling =
        settlesByAccount ? ofAccount : name -> EventType.named(name + suffix);
    return new Team(
        suffix,
        ofAccount.apply("hold").key("hold").integer("amount"),
        settling.apply("capture").key("hold").integer("amount"),
        settling.apply("release").key("hold"),
        ofAccount.apply("close"),
        ofAccount.apply("reopen"));
  }
}
