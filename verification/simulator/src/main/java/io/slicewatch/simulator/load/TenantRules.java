package io.slicewatch.simulator.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import io.slicewatch.reference.RandomLengthening;
import io.slicewatch.reference.RandomRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes one tenant's rule file. All its names start with the tenant's, so tenants never meet. */
public final class TenantRules {
  /** How much of the language rules use. With windows or look-ups they are always random. */
  public enum Language {
    CORE,
    WITH_WINDOWS,
    WITH_LOOKUPS,

    /** The core, where most edits lengthen timers. */
    WITH_LONGER_TIMERS,

    /** Each tenant draws windows, look-ups, events' conditions and longer timers independently. */
    MIXED
  }

  /** The field that numbers a tenant's events. */
  public static final String SERIAL = "serial";

  /** A field that is always true. It is no key, so it is unknown for an event that was lost. */
  static final String SENT = "sent";

  private static final long TICK_NS = MILLISECONDS.toNanos(250);

  /** One lost, repeated or misplaced event changes every later message of this rule. */
  private static final String COUNTING =
      """
      event @_tick(account: key, n: int)
      rule @_counts per account {
        var total: int = 0
        state start {
          on @_tick if n == 0 fail f"total {total}"
          on @_tick if total > 100000 set total = total - 99991 + n
          on @_tick set total = 3 * total + n + 2
        }
      }
      """;

  /** The steps of this rule commute, so no race may make its failures doubtful for long. */
  private static final String SUMMING =
      """
      rule @_sums per account {
        var total: int = 0
        state start {
          on @_tick if total + n > ~ and n > 1 set total = total + n fail "over the limit"
          on @_tick set total = total + n
        }
      }
      """;

  private static final Pattern DURATION = Pattern.compile("(\\d+)ms");
  private static final Pattern DECLARATION = Pattern.compile("(?m)^event (\\S+)\\(([^)]*)\\)");

  private static final String PAYMENT_EVENTS =
      """
      event @_hold(account: key, hold: key)
      event @_capture(hold: key)
      event @_release(account: key, hold: key)
      event @_close(account: key)
      event @_reopen(account: key)
      """;

  private static final List<String> PAYMENT_RULES =
      List.of(
          """
          rule # per hold {
            state start    { on @_hold -> open }
            state open     { on @_capture -> captured
                             on @_release -> done
                             after ~ms fail "unsettled" -> done }
            state captured { on @_release fail "released after capture" -> done
                             after 2s -> done }
          }
          """,
          """
          rule # per account {
            state start  { on @_close -> closed }
            state closed { on @_hold fail "hold on a closed account"
                           on @_reopen -> done
                           after ~0ms -> done }
          }
          """,
          """
          rule # per account, hold {
            state start   { on @_hold -> open }
            state open    { on @_capture or @_release -> done
                            on @_close -> closing
                            after 7d -> done }
            state closing { on @_release -> done
                            on @_capture fail "captured after the close" -> done
                            after ~ms fail "open after the close" -> done }
          }
          """);

  private record Edition(Map<String, String> rules, int limit) {}

  private final List<Edition> earlier = new ArrayList<>();
  private final String tenant;
  private final RandomGenerator random;
  private final @Nullable RandomRules generator;
  private final Map<String, String> rules = new TreeMap<>();
  private final boolean lengthens;
  private int limit = 8;
  private int named;
  private boolean resolves;
  private int fileRenames;

  /** The start of the rule that says {@code prompt}, or of none. */
  private String promptRule = "rule  {";

  TenantRules(String tenant, RandomGenerator random, boolean mayBeRandom, Language language) {
    this.tenant = tenant;
    this.random = random;
    this.lengthens =
        language == Language.WITH_LONGER_TIMERS
            || (language == Language.MIXED && random.nextInt(4) == 0);
    this.generator =
        (random.nextBoolean() || (language != Language.CORE && !lengthens)) && mayBeRandom
            ? new RandomRules(random, TICK_NS)
            : null;
    if (generator != null && language == Language.WITH_LOOKUPS) {
      (random.nextBoolean() ? generator : generator.withWholeLanguage().withoutConditions())
          .withLookups();
    } else if (generator != null && language == Language.WITH_WINDOWS) {
      (random.nextBoolean() ? generator.withManyWindows() : generator.withWholeLanguage())
          .withoutConditions();
    } else if (generator != null && language == Language.MIXED) {
      mix(generator, random);
    }
    for (int i = generator == null ? PAYMENT_RULES.size() : random.nextInt(1, 4); i > 0; i--) {
      write(newName());
    }
  }

  private static void mix(RandomRules generator, RandomGenerator random) {
    switch (random.nextInt(4)) {
      case 0 -> generator.withRounding();
      case 1 -> generator.withManyWindows();
      default -> generator.withWholeLanguage();
    }
    if (random.nextInt(3) == 0) {
      generator.withoutConditions();
    }
    if (random.nextInt(3) == 0) {
      generator.withLookups();
    }
  }

  /** From now on, some lines that do not fail say {@code resolve}. */
  public void addResolvingLines() {
    resolves = true;
  }

  public String text() {
    String written = String.join("", rules.values());
    String text =
        COUNTING
            + SUMMING.replace("~", Integer.toString(limit))
            + events()
            + (resolves ? RandomRules.resolving(written) : written);
    String types =
        DECLARATION.matcher(text).results().map(found -> found.group(1)).collect(joining(" or "));
    String extra = "event $1($2, %s: key, %s: bool)".formatted(SERIAL, SENT);
    return (DECLARATION.matcher(text).replaceAll(extra)
            + "rule %s per %s { state start { on %s if %s fail \"seen\" } }\n"
                .formatted(witness(), SERIAL, types, SENT))
        .replaceAll("\\be(\\d)\\b", "@_e$1")
        .replace("@", tenant)
        .replace(promptRule, promptRule + " prompt");
  }

  /** Makes all of the tenant's event types prompt, or one, or none. */
  public void drawPromptRule() {
    List<String> starts =
        List.of(witness() + " per " + SERIAL + " {", tenant + "_counts per account {", promptRule);
    promptRule = starts.get(random.nextInt(starts.size()));
  }

  private String events() {
    return generator == null ? PAYMENT_EVENTS : generator.declarations();
  }

  /** The name of the rule that fails once for each accepted event, at its effective time. */
  public String witness() {
    return tenant + "_witness";
  }

  /** One of the durations in the rules. */
  long anyDurationNs(RandomGenerator chooser) {
    List<MatchResult> found = DURATION.matcher(String.join("", rules.values())).results().toList();
    return found.isEmpty()
        ? TICK_NS
        : MILLISECONDS.toNanos(Long.parseLong(found.get(chooser.nextInt(found.size())).group(1)));
  }

  /**
   * Adds a rule, rewrites or removes one, changes only messages and limits, or lengthens timers.
   */
  public void edit() {
    earlier.add(new Edition(Map.copyOf(rules), limit));
    if (lengthens && random.nextInt(4) > 0) {
      rules.replaceAll((_, text) ->
          RandomLengthening.of(
              text, rule -> (events() + rule).replace("@", tenant), TICK_NS, random));
      return;
    }
    List<String> names = List.copyOf(rules.keySet());
    int choice = names.isEmpty() ? 0 : random.nextInt(4);
    String name = choice == 0 ? newName() : names.get(random.nextInt(names.size()));
    if (choice == 2) {
      rules.remove(name);
    } else if (choice == 3) {
      rules.computeIfPresent(name, (_, text) -> text.replace("fail \"", "fail \"now "));
      limit = random.nextInt(4, 40);
    } else {
      write(name);
    }
  }

  /** Gives one rule a name that none has had, if there is any. */
  public void renameRule() {
    if (!rules.isEmpty()) {
      earlier.add(new Edition(Map.copyOf(rules), limit));
      String old = List.copyOf(rules.keySet()).get(random.nextInt(rules.size()));
      String name = newName();
      rules.put(name, Objects.requireNonNull(rules.remove(old)).replace(old, name));
    }
  }

  /** The file's name, which starts with the tenant's. */
  public String fileName() {
    return fileRenames == 0 ? tenant : tenant + "-" + fileRenames;
  }

  public void renameFile() {
    fileRenames++;
  }

  /** Goes back to the rules as they were before one of the edits, if there was any. */
  public void rollBack() {
    if (!earlier.isEmpty()) {
      Edition edition = earlier.get(random.nextInt(earlier.size()));
      rules.clear();
      rules.putAll(edition.rules);
      limit = edition.limit;
    }
  }

  /** The names of all the rules but the witness. */
  public List<String> names() {
    return Stream.concat(rules.keySet().stream(), Stream.of(tenant + "_counts", tenant + "_sums"))
        .toList();
  }

  private String newName() {
    return tenant + "_r" + named++;
  }

  private void write(String name) {
    String template = PAYMENT_RULES.get(name.charAt(name.length() - 1) % PAYMENT_RULES.size());
    String duration = Integer.toString(random.nextInt(300, 4_000));
    rules.put(
        name,
        generator == null
            ? template.replace("#", name).replace("~", duration)
            : generator.rule(name));
  }
}
