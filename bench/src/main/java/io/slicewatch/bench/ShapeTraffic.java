package io.slicewatch.bench;

import static io.slicewatch.bench.ShapeStep.step;

import io.slicewatch.bench.ShapeStep.Field;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;

/**
 * The stories of a shape: the healthy one, and those that break a rule. What a broken one must
 * raise follows from its rule's text, and owes nothing to the engine.
 *
 * @param tagged whether each step carries the causal tag of the last
 * @param pausesMs each healthy story has one of these between its steps
 */
record ShapeTraffic(
    boolean tagged, List<Integer> pausesMs, List<ShapeStep> steps, List<Broken> broken) {
  /**
   * A story on keys of its own, which raises one violation.
   *
   * @param keys the rule's parameters in alphabetical order, which are fields of the last step
   * @param secondsLater from the last step to the violation
   */
  record Broken(
      List<ShapeStep> steps,
      String rule,
      List<String> keys,
      LongFunction<String> message,
      LongUnaryOperator secondsLater) {}

  private static final List<Integer> NONE = List.of(0);
  private static final List<Integer> CALLS = List.of(5, 10, 20, 40, 80, 150, 400, 2000);
  private static final List<Integer> STAGES = List.of(50, 100, 200, 400, 700, 1000, 1500, 2500);
  private static final String[] ROUTES = {"/v1/orders", "/v1/users/me", "/v2/search", "/health"};
  private static final String[] PLACES = {"rotterdam-2", "leipzig-1", "lyon-4", "poznan-1"};
  private static final String[] COUNTRIES = {"DE", "FR", "US", "JP"};
  private static final long CENT = 10_000;

  /** The traffic at so many events a second, which sets how many clients there are. */
  static ShapeTraffic at(long rate, BenchShape shape) {
    // The busiest has about 45 events in 10 s at any rate, which is far from every limit.
    LongUnaryOperator client = story -> zipf(story, 1, 1 + rate / 25.0, 250 + 10.0 * rate);
    return switch (shape) {
      case TALLYFIN -> tallyfin();
      case DEADLINE ->
          timingOut(
              CALLS,
              "answered",
              "not answered",
              step("request", 0, 0, id("call"), uneven("tenant"), oneOf("route", ROUTES)),
              step("response", 1, 1, id("call"), number("status", _ -> 200L)));
      case SAGA -> saga();
      case LEASES -> leases();
      case RATE_LIMIT -> rateLimit(client);
      case WINDOW_SUM -> windowSum();
      case LOOK_UP ->
          timingOut(
              STAGES,
              "is_delivered",
              "not delivered",
              step("packed", 0, 0, id("purchase"), id("parcel")),
              step("delivered", 1, 1, id("parcel")));
      case THREE_LEVELS -> threeLevels();
      case LEDGER -> ledger();
      case WIDE -> wide();
      case HAND_OFFS -> handOffs();
      case PER_ALL -> perAll();
      case DISTINCT -> distinct(client);
      case ESCALATION ->
          timingOut(
              List.of(50, 100, 300, 700, 1500, 2500, 4000, 6000),
              "is_solved",
              "not solved",
              step("raised", 0, 0, id("ticket"), uneven("team")),
              step("solved", 1, 1, id("ticket")));
      case STOCK -> stock();
      case PEAKS -> peaks();
      case TWENTY_RULES -> twentyRules(client);
    };
  }

  /** Whether healthy steps can be so close that the sources' clocks put them out of order. */
  boolean mayRace() {
    return !tagged && steps.size() > 1;
  }

  /** The mean number of events in a healthy story. */
  double eventsPerStory() {
    long events = 0;
    for (long story = 0; story < 10_000; story++) {
      for (ShapeStep step : steps) {
        events += step.happens().test(story) ? 1 : 0;
      }
    }
    return events / 10_000.0;
  }

  /** A number below a bound. Each stream draws apart from the others. */
  static long pick(long story, int stream, long bound) {
    return (hash(story, stream) >>> 1) % bound;
  }

  private static ShapeTraffic tallyfin() {
    Field account = key("account", s -> "a" + (pick(s, 1, 10) < 3 ? 0 : zipf(s, 2, 1, 5e6)));
    ShapeStep hold = step("hold", 0, 0, account, id("hold"), amount("amount"));
    ShapeStep capture = step("capture", 1, 1, account, id("hold"), amount("amount"));
    ShapeStep release = step("release", 2, 1, account, id("hold"));
    ShapeStep tooMuch = capture.with("amount", s -> amountOf(s) + 1);
    return new ShapeTraffic(
        true,
        List.of(50, 120, 280, 650, 1500, 3600, 8500, 15_000),
        List.of(
            hold,
            capture.when(s -> pick(s, 4, 100) < 85),
            release.when(s -> pick(s, 4, 100) >= 85)),
        List.of(
            atOnce("capture_within_hold", "hold", "captured more than was held", hold, tooMuch),
            atOnce(
                "hold_settled_once",
                "hold",
                "released after capture",
                hold,
                capture,
                release.after(2))));
  }

  private static ShapeTraffic saga() {
    Field order = id("order");
    Field currency = oneOf("currency", "EUR", "USD", "GBP", "JPY");
    return timingOut(
        STAGES,
        "order_saga",
        "not confirmed",
        step("placed", 0, 0, order, uneven("customer"), currency, amount("total")),
        step("reserved", 1, 1, order, oneOf("warehouse", PLACES)),
        step("charged", 2, 2, order, currency, amount("total")),
        step("shipped", 1, 3, order, oneOf("warehouse", PLACES)),
        step("confirmed", 3, 4, order, oneOf("outcome", "delivered", "collected")));
  }

  private static ShapeTraffic leases() {
    LongUnaryOperator ttl = story -> 5 + pick(story, 3, 5);
    List<ShapeStep> steps = new ArrayList<>();
    steps.add(
        step("acquired", 0, 0, id("lease"), uneven("worker"), number("ttl_s", ttl::applyAsLong)));
    for (int beat = 1; beat <= 8; beat++) {
      steps.add(step("renewed", 1, beat, id("lease"), uneven("worker")));
    }
    steps.add(step("freed", 1, 9, id("lease"), uneven("worker")));
    Broken expired =
        new Broken(steps.subList(0, 3), "lease_is_kept", List.of("lease"), _ -> "expired", ttl);
    return new ShapeTraffic(true, List.of(500, 1000, 1000, 1500), steps, List.of(expired));
  }

  private static ShapeTraffic rateLimit(LongUnaryOperator client) {
    Field caller = key("client", s -> "c" + client.applyAsLong(s));
    ShapeStep call = step("api_call", 0, 0, caller, oneOf("route", ROUTES));
    ShapeStep own = call.with("client", ShapeTraffic::ownKey);
    List<ShapeStep> burst = new ArrayList<>(Collections.nCopies(100, own));
    burst.add(own.after(1));
    return single(
        call, atOnce("within_quota", "client", "over its quota", burst.toArray(ShapeStep[]::new)));
  }

  private static ShapeTraffic windowSum() {
    ShapeStep payout = step("payout", 0, 0, uneven("merchant"), amount("amount"));
    ShapeStep large =
        payout.with("merchant", ShapeTraffic::ownKey).with("amount", _ -> 600_000_000_000L);
    return single(
        payout,
        atOnce("payout_velocity", "merchant", "1200000000000 paid out", large, large.after(1)));
  }

  private static ShapeTraffic threeLevels() {
    Field org = key("org", s -> "o" + zipf(s, 1, 1, 1e4));
    Field project = key("project", s -> "p" + zipf(s, 2, 1, 50));
    ShapeStep started = step("job_started", 0, 0, org, project, id("job"));
    ShapeStep suspended = step("suspended", 2, 2, key("org", ShapeTraffic::ownKey));
    List<ShapeStep> barred =
        List.of(suspended.after(0), started.with("org", ShapeTraffic::ownKey).after(1));
    List<String> keys = List.of("job", "org", "project");
    return new ShapeTraffic(
        true,
        STAGES,
        List.of(
            started,
            step("job_ended", 1, 1, org, project, id("job")),
            suspended.when(s -> pick(s, 5, 20_000) == 0),
            step("archived", 2, 2, org, key("project", ShapeTraffic::ownKey))
                .when(s -> pick(s, 6, 5000) == 0)),
        List.of(
            new Broken(List.of(started), "jobs_are_allowed", keys, _ -> "never ended", _ -> 10),
            new Broken(barred, "jobs_are_allowed", keys, _ -> "started though barred", _ -> 0)));
  }

  private static ShapeTraffic ledger() {
    Field more = new Field("amount", FieldType.DECIMAL, s -> (amountOf(s) + 100) * CENT);
    Field less = new Field("amount", FieldType.DECIMAL, s -> amountOf(s) * CENT);
    ShapeStep credit = step("credited", 0, 0, uneven("wallet"), more);
    ShapeStep debit = step("debited", 1, 1, uneven("wallet"), less);
    Broken overdrawn =
        atOnce(
            "never_overdrawn",
            "wallet",
            "debited 7.25 of 5.25",
            credit.with("wallet", ShapeTraffic::ownKey).with("amount", _ -> 525 * CENT),
            debit.with("wallet", ShapeTraffic::ownKey).with("amount", _ -> 725 * CENT));
    return new ShapeTraffic(true, STAGES, List.of(credit, debit), List.of(overdrawn));
  }

  private static ShapeTraffic stock() {
    ShapeStep restocked = step("restocked", 0, 0, uneven("item"), amount("units"));
    ShapeStep sold = step("sold", 1, 1, uneven("item"), number("units", s -> amountOf(s) - 50));
    ShapeStep counted = step("counted", 2, 2, uneven("item")).when(s -> pick(s, 5, 10) == 0);
    Broken oversold =
        atOnce("never_oversold", "item", "oversold", sold.with("item", ShapeTraffic::ownKey));
    return new ShapeTraffic(true, STAGES, List.of(restocked, sold, counted), List.of(oversold));
  }

  private static ShapeTraffic peaks() {
    ShapeStep measured = step("measured", 0, 0, uneven("sensor"), amount("level"));
    ShapeStep high = measured.with("sensor", ShapeTraffic::ownKey).with("level", _ -> 2_000_000L);
    return single(measured, atOnce("stays_low", "sensor", "too high", high));
  }

  private static ShapeTraffic wide() {
    Field[] fields = new Field[30];
    fields[0] = id("call");
    for (int i = 1; i < fields.length; i++) {
      int stream = 10 + i;
      fields[i] =
          i % 2 == 1 ? oneOf("f" + i, PLACES) : number("f" + i, s -> pick(s, stream, 100_000));
    }
    return timingOut(
        CALLS,
        "wide_answered",
        "not answered",
        step("wide_request", 0, 0, fields),
        step("wide_response", 1, 1, fields));
  }

  private static ShapeTraffic handOffs() {
    ShapeTraffic tagged =
        timingOut(
            List.of(1, 2, 3, 5, 10, 20, 50, 200),
            "task_flows",
            "not finished",
            step("queued", 0, 0, id("task"), uneven("queue")),
            step("picked", 1, 1, id("task")),
            step("finished", 2, 2, id("task")));
    return new ShapeTraffic(false, tagged.pausesMs, tagged.steps, tagged.broken);
  }

  private static ShapeTraffic perAll() {
    Field status = number("status", s -> pick(s, 3, 100) == 0 ? 500L : 200L);
    ShapeStep served = step("served", 0, 0, uneven("server"), status);
    List<ShapeStep> last =
        List.of(served.with("server", ShapeTraffic::ownKey).with("status", _ -> 599L));
    return single(
        served, new Broken(last, "error_budget", List.of(), s -> ownKey(s) + " gave up", _ -> 0));
  }

  private static ShapeTraffic distinct(LongUnaryOperator client) {
    Field user = key("user", s -> "u" + client.applyAsLong(s));
    ShapeStep signIn = step("signed_in", 0, 0, user, homeOf(client));
    ShapeStep own = signIn.with("user", ShapeTraffic::ownKey);
    return single(signIn, travelling("few_countries", "user", own));
  }

  private static ShapeTraffic twentyRules(LongUnaryOperator card) {
    ShapeStep purchase =
        step(
            "purchase",
            0,
            0,
            id("txn"),
            key("card", s -> "c" + card.applyAsLong(s)),
            uneven("shop"),
            key("device", s -> "d" + card.applyAsLong(s) / 2),
            amount("amount"),
            number("fee", s -> amountOf(s) * 3 / 100),
            homeOf(card),
            oneOf("channel", "web", "app", "pos"),
            new Field("ok", FieldType.BOOL, s -> pick(s, 4, 100) > 0));
    ShapeStep own =
        purchase
            .with("card", ShapeTraffic::ownKey)
            .with("device", ShapeTraffic::ownKey)
            .with("ok", _ -> true);
    return single(
        purchase,
        atOnce("fee_is_right", "txn", "wrong fee", own.with("fee", _ -> 0L)),
        atOnce("no_duplicate", "txn", "duplicate", own, own.after(1)),
        travelling("card_countries", "card", own));
  }

  /** One key is seen in four countries. Any {@code txn} is another each time. */
  private static Broken travelling(String rule, String key, ShapeStep step) {
    ShapeStep[] steps = new ShapeStep[COUNTRIES.length];
    for (int i = 0; i < steps.length; i++) {
      String country = COUNTRIES[i];
      steps[i] = step.with("country", _ -> country).with("txn", s -> ownKey(s) + country).after(i);
    }
    return atOnce(rule, key, "too many countries", steps);
  }

  /** Tagged stories, keyed by their first field, whose last step must come within 10 s. */
  private static ShapeTraffic timingOut(
      List<Integer> pausesMs, String rule, String message, ShapeStep... steps) {
    List<ShapeStep> unfinished = List.of(steps).subList(0, steps.length - 1);
    List<String> key = List.of(steps[0].fields().getFirst().name());
    Broken broken = new Broken(unfinished, rule, key, _ -> message, _ -> 10);
    return new ShapeTraffic(true, pausesMs, List.of(steps), List.of(broken));
  }

  private static ShapeTraffic single(ShapeStep step, Broken... broken) {
    return new ShapeTraffic(false, NONE, List.of(step), List.of(broken));
  }

  private static Broken atOnce(String rule, String key, String message, ShapeStep... steps) {
    return new Broken(List.of(steps), rule, List.of(key), _ -> message, _ -> 0);
  }

  /** Zipf 1.0 over the ranks from first to last. A later first rank flattens the head. */
  private static long zipf(long story, int stream, double first, double last) {
    return (long) (first * Math.pow(last / first, (double) (hash(story, stream) >>> 11) * 0x1p-53));
  }

  private static long hash(long story, int stream) {
    return Ids.mix(story * 0x9e3779b97f4a7c15L + stream * 0xd1b54a32d192ed03L);
  }

  private static String ownKey(long story) {
    return "own" + story;
  }

  private static long amountOf(long story) {
    return 100 + pick(story, 3, 20_000);
  }

  private static Field key(String name, LongFunction<Object> value) {
    return new Field(name, FieldType.KEY, value);
  }

  private static Field id(String name) {
    int stream = name.hashCode();
    return key(name, s -> new UUID(hash(s, stream), hash(s, stream + 1)).toString());
  }

  /** One of a million keys, of which the first has 5% of the events. */
  private static Field uneven(String name) {
    return key(name, s -> "k" + zipf(s, 7, 1, 1e6));
  }

  private static Field number(String name, LongFunction<Object> value) {
    return new Field(name, FieldType.INT, value);
  }

  private static Field amount(String name) {
    return number(name, ShapeTraffic::amountOf);
  }

  private static Field homeOf(LongUnaryOperator client) {
    return new Field("country", FieldType.TEXT, s -> COUNTRIES[(int) (client.applyAsLong(s) % 4)]);
  }

  private static Field oneOf(String name, String... values) {
    return new Field(
        name, FieldType.TEXT, s -> values[(int) pick(s, name.hashCode(), values.length)]);
  }
}
