package io.slicewatch.microbench;

import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The kinds of traffic that {@link StepBenchmark} measures. Each varies the standard one. */
public enum TrafficMix {
  /** Tallyfin's five rules at a twentieth of its rate, which is what one core's shards get. */
  STANDARD,
  /**
   * The same rules at an eighth of Tallyfin's rate and with all its accounts, for four shards, with
   * their ordering and their search for races.
   */
  WHOLE,
  /** Captures and releases name only the hold, and there is no running total. */
  HOLD_ONLY,
  /** Keys of about 120 bytes that are not ASCII. */
  LONG_KEYS,
  /** Amounts are decimals. */
  DECIMALS,
  /** One more rule keeps each account's last hold in a text variable. */
  TEXTS,

  /** 600 copies of the five rules, each with its own event types. */
  MANY_RULES,
  /** Fifty rules on the same holds, each with its own tolerance and deadline. */
  FIFTY_RULES,
  /** One rule per organisation, account and hold. One event in 50 flips a parent's children. */
  THREE_LEVELS,
  /** Only the running total, and only one account. */
  ONE_SLICE;

  private static final String DECLARATIONS =
      """
      event hold#(account: key, hold: key, amount: NUMBER)
      event capture#(ACCOUNT hold: key, amount: NUMBER)
      event release#(ACCOUNT hold: key)
      event close#(account: key)
      event reopen#(account: key)
      """;

  private static final String FOUR_RULES =
      """
      rule hold_settled_once# per hold {
        state start    { on hold# -> open }
        state open     { on capture# -> captured  on release# -> released
                         after 30s fail "neither captured nor released" -> done }
        state captured { on release# fail "released after capture" -> done  after 3m -> done }
        state released { on capture# fail "captured after release" -> done  after 3m -> done }
      }
      rule no_hold_on_closed_account# per account {
        state start  { on close# -> closed }
        state closed { on hold# fail "new hold on a closed account"  on reopen# -> done }
      }
      rule holds_end_with_account# per account, hold {
        state start   { on hold# -> open }
        state open    { on capture# or release# -> done  on close# -> closing  after 7d -> done }
        state closing { on release# -> done
                        on capture# fail "captured after the account closed" -> done
                        after 10s fail "still open after the account closed" -> done }
      }
      rule capture_within_hold# per hold {
        var held: NUMBER = 0
        state start { on hold# set held = amount -> open }
        state open  { on capture# if amount > held fail "captured more than was held" -> done
                      on capture# or release# -> done  after 30s -> done }
      }
      """;

  private static final String RUNNING_TOTAL =
      """
      rule running_total# per account {
        var total: NUMBER = 0
        state start { on hold# set total = total + amount
                      on capture# if amount > total fail "captured more than was ever held"
                      on capture# set total = total - amount }
      }
      """;

  private static final String LAST_HOLD =
      """
      rule not_held_twice# per account {
        var last: text = ""
        state start { on hold# if hold == last fail "the same hold again"
                      on hold# set last = hold }
      }
      """;

  static final String WITHIN_TOLERANCE =
      """
      rule within_%1$d per hold {
        var held: int = 0
        state start { on hold0 set held = amount -> open }
        state open  { on capture0 if amount > held + %1$d fail "captured too much" -> done
                      on capture0 or release0 -> done  after %1$ds -> done }
      }
      """;

  private static final String THREE_LEVEL_RULE =
      """
      event hold0(org: key, account: key, hold: key, amount: int)
      event capture0(org: key, account: key, hold: key, amount: int)
      event release0(org: key, account: key, hold: key)
      event close0(org: key, account: key)
      event reopen0(org: key, account: key)
      event join0(org: key)
      rule frozen_holds per org, account, hold {
        state start  { on join0 -> active  on close0 -> frozen  on hold0 -> open }
        state active { on close0 -> frozen  on hold0 -> open }
        state frozen { on reopen0 -> active  on hold0 -> paused }
        state open   { on capture0 or release0 -> done  on close0 -> paused
                       after 1m fail "never settled" -> done }
        state paused { on capture0 or release0 -> done  on reopen0 -> open  after 1m -> done }
      }
      """;

  /** Returns the first four rules, with plain names for their events. */
  static String fourRules() {
    return (DECLARATIONS + FOUR_RULES)
        .replace("NUMBER", "int")
        .replace("ACCOUNT", "account: key,")
        .replace("#", "");
  }

  int holdsASecond() {
    return switch (this) {
      case WHOLE -> 125_000;
      case FIFTY_RULES -> 10_000;
      default -> 50_000;
    };
  }

  int accounts() {
    return this == WHOLE ? 5_000_000 : 250_000;
  }

  int copies() {
    return this == MANY_RULES ? 600 : 1;
  }

  /** Returns the rules. The names of event types end in the number of their copy. */
  String rules() {
    if (this == THREE_LEVELS) {
      return THREE_LEVEL_RULE;
    } else if (this == FIFTY_RULES) {
      return DECLARATIONS
              .replace("NUMBER", "int")
              .replace("ACCOUNT", "account: key,")
              .replace('#', '0')
          + IntStream.range(30, 80)
              .mapToObj(WITHIN_TOLERANCE::formatted)
              .collect(Collectors.joining());
    }
    String one =
        (DECLARATIONS
                + (this == ONE_SLICE ? "" : FOUR_RULES)
                + (this == TEXTS ? LAST_HOLD : "")
                + (this == HOLD_ONLY ? "" : RUNNING_TOTAL))
            .replace("NUMBER", this == DECIMALS ? "decimal" : "int")
            .replace("ACCOUNT", this == HOLD_ONLY ? "" : "account: key,");
    StringBuilder all = new StringBuilder();
    for (int copy = 0; copy < copies(); copy++) {
      all.append(one.replace("#", Integer.toString(copy)));
    }
    return all.toString();
  }
}
