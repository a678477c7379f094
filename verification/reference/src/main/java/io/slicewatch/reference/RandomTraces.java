package io.slicewatch.reference;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Random traces for any rules. Keys are few, so that events meet. Times lie on a grid of ticks, so
 * that events tie with each other and with deadlines. Clocks step back, and some events carry tags.
 */
public final class RandomTraces {
  /** The last two are in one order as UTF-8 and in the other as UTF-16. */
  private static final List<String> SOURCES = List.of("auth", "", "pay-1", "pay-10", "ﬁ", "😀");

  private static final List<String> TEXTS = List.of("", "x", "y", "0", "é", "long ".repeat(9));
  private static final List<Long> EXTREME_INTS =
      List.of(Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE - 2, 1L << 32, 999_999_999_999L);
  private static final List<String> EXTREME_DECIMALS =
      List.of("999999999999.999999", "-999999999999.999999", "0.000001", "1000000.5");

  private final RandomGenerator random;
  private final long tickNs;
  private final int keysPerField;
  private final int sourceCount;
  private final int extremeOneIn;

  /**
   * Picks the character of a trace.
   *
   * @param tickNs the tick that {@link RandomRules} was given
   * @param keysPerField how many values each key field takes
   */
  public RandomTraces(RandomGenerator random, long tickNs, int keysPerField) {
    this.random = random;
    this.tickNs = tickNs;
    this.keysPerField = keysPerField;
    this.sourceCount = random.nextInt(1, SOURCES.size() + 1);
    this.extremeOneIn = random.nextInt(4) == 0 ? 12 : 400;
  }

  /** Returns events in each source's emission order, the first at about {@code startNs}. */
  public List<TraceEvent> generate(RuleSet rules, long startNs, int count) {
    List<EventSchema> types = List.copyOf(rules.events().values());
    List<TraceEvent> events = new ArrayList<>();
    int eventsPerTick = random.nextInt(1, 3 + keysPerField);
    long nowNs = startNs;
    while (events.size() < count) {
      if (random.nextInt(eventsPerTick) == 0) {
        nowNs += tickNs * (random.nextInt(12) == 0 ? random.nextInt(2, 14) : 1);
      }
      long timeNs = Math.max(startNs, nowNs + clockErrorNs());
      long tagNs = random.nextInt(8) == 0 ? nowNs - random.nextInt(2) : TraceEvent.NO_TAG;
      EventSchema type = pick(types);
      Map<String, Object> fields = new LinkedHashMap<>();
      type.declaredFields().stream()
          .filter(field -> !type.isOptional(type.indexOf(field.name())) || random.nextInt(3) > 0)
          .forEach(field -> fields.put(field.name(), value(field.type())));
      String source = SOURCES.get(random.nextInt(sourceCount));
      events.add(new TraceEvent(type.name(), source, timeNs, tagNs, fields));
    }
    return events;
  }

  /** Returns a value of a type, now and then an extreme one. */
  public Object value(FieldType type) {
    boolean extreme = random.nextInt(extremeOneIn) == 0;
    return switch (type) {
      case KEY -> key(random.nextInt(keysPerField));
      case TEXT -> pick(TEXTS);
      case INT -> extreme ? pick(EXTREME_INTS) : Long.valueOf(random.nextInt(-1, 6));
      case DECIMAL ->
          extreme
              ? new BigDecimal(pick(EXTREME_DECIMALS))
              : BigDecimal.valueOf(random.nextInt(-2, 12) * 5L, 1);
      case BOOL -> random.nextBoolean();
    };
  }

  /** Returns one of the keys from a given one on, so that a caller can move on to new keys. */
  public String keyFrom(int first) {
    return key(first + random.nextInt(keysPerField));
  }

  /** Keys take turns among the forms that are packed differently. */
  private static String key(int number) {
    return switch (number % 6) {
      case 0 -> Integer.toString(number);
      case 1 -> new UUID(number * 0x9E37_79B9_7F4A_7C15L, ~number).toString();
      case 2 -> "0" + (number - 2);
      case 3 -> "acct_" + number;
      case 4 -> "clé-" + number + "-".repeat(number % 60);
      default -> "%016x".formatted(number * 0xABCD_EF01_2345L);
    };
  }

  private long clockErrorNs() {
    return switch (random.nextInt(16)) {
      case 0 -> 1;
      case 1 -> -1;
      case 2 -> -2 * tickNs;
      default -> 0;
    };
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
