package io.slicewatch.engine.races;

import static io.slicewatch.engine.RandomCase.START_NS;

import io.slicewatch.engine.Tallyfin;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.wire.Tag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Healthy traffic for some usual rules. A story is a few events of one key, from different
 * services, each with a bound of 1 ms. One story in 10,000 lacks its last event.
 */
@SuppressWarnings("ImmutableEnumChecker") // Its lists are unmodifiable.
enum Stories {
  HOLDS(
      Tallyfin.TEXT,
      0,
      true,
      List.of(50, 120, 280, 650, 1500, 3600, 8500, 15_000),
      "hold",
      "capture"),
  SAGA(
      """
      event placed(id: key, amount: int) event reserved(id: key) event charged(id: key, amount: int)
      event shipped(id: key) event confirmed(id: key)
      rule saga per id {
        var price: int = 0
        state start { on placed set price = amount -> taken }
        state taken { on reserved -> held  after 10s fail "not reserved" -> done }
        state held  { on charged if amount != price fail "another price" -> done
                      on charged -> paid  after 10s fail "not charged" -> done }
        state paid  { on shipped -> sent  after 10s fail "not shipped" -> done }
        state sent  { on confirmed -> done  after 10s fail "not confirmed" -> done }
      }
      """,
      0,
      true,
      List.of(50, 100, 200, 400, 700, 1000, 1500, 2500),
      "placed",
      "reserved",
      "charged",
      "shipped",
      "confirmed"),
  HEARTBEATS(
      "event beat(id: key) event stop(id: key) rule alive per id { expect beat every 5s until stop }",
      0,
      true,
      List.of(500, 1000, 1500),
      "beat",
      "beat",
      "beat",
      "beat",
      "beat",
      "beat",
      "beat",
      "beat",
      "stop"),
  HAND_OFFS(
      """
      event queued(id: key) event picked(id: key) event finished(id: key)
      rule flows per id {
        state start   { on queued -> waiting  on picked or finished fail "never queued" -> done }
        state waiting { on picked -> working  on finished fail "never picked" -> done
                        after 10s fail "not picked" -> done }
        state working { on picked fail "picked twice"  on finished -> done
                        after 10s fail "not finished" -> done }
      }
      """,
      0,
      false,
      List.of(1, 2, 3, 5, 10, 20, 50, 200),
      "queued",
      "picked",
      "finished"),
  LEDGER(Texts.LEDGER, 1_000_000, true, List.of(50, 400, 2500), "credited", "debited"),
  ONE_WALLET(Texts.LEDGER, 1, true, List.of(50, 400, 2500), "credited", "debited"),
  RATE_LIMIT(
      "event call(id: key) rule quota per id { expect call at most 100 times in any 10s }",
      -1_000_000,
      false,
      List.of(0),
      "call");

  private interface Texts {
    String LEDGER =
        """
        event credited(id: key, amount: int) event debited(id: key, amount: int)
        rule covered per id {
          var balance: int = 0
          state start { on credited set balance = balance + amount
                        on debited if amount > balance fail "overdrawn"
                        on debited set balance = balance - amount }
        }
        """;
  }

  private static final int MS = 1_000_000;

  final String rules;
  final List<String> types;

  /** 0 for a new key in each story. Otherwise Zipf over so many, less the busiest if negative. */
  private final int keys;

  private final boolean isTagged;
  private final List<Integer> delaysMs;

  Stories(String rules, int keys, boolean isTagged, List<Integer> delaysMs, String... types) {
    this.rules = rules;
    this.keys = keys;
    this.isTagged = isTagged;
    this.delaysMs = delaysMs;
    this.types = List.of(types);
  }

  /** The events of stories that start evenly over some time, in the trace's order. */
  List<Stamped> events(int count, long spanNs, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Stamped> events = new ArrayList<>();
    for (int story = 0; story < count / types.size(); story++) {
      double first = keys < 0 ? 4000 : 1;
      long rank =
          (long) (first * Math.pow(Math.max(1, Math.abs(keys)) / first, random.nextDouble()));
      String id =
          keys == 0 ? new UUID(random.nextLong(), random.nextLong()).toString() : "k" + rank;
      Map<String, Object> fields =
          new HashMap<>(Map.of("id", id, "hold", id, "amount", 100 + random.nextLong(20_000)));
      fields.put("account", "a" + random.nextInt(1_000_000));
      long timeNs = START_NS + random.nextLong(spanNs);
      Tag tag = Tag.NONE;
      for (int step = 0; step < types.size() - (random.nextInt(10_000) == 0 ? 1 : 0); step++) {
        String source = types.get(step) + random.nextInt(8);
        events.add(
            new Stamped(TraceEvent.of(types.get(step), source, timeNs, fields), MS, MS, tag));
        tag = isTagged ? events.getLast().tag() : Tag.NONE;
        timeNs +=
            (long) delaysMs.get(random.nextInt(delaysMs.size())) * MS + random.nextInt(MS / 10);
      }
    }
    events.sort(
        Comparator.comparingLong(Stamped::timeNs).thenComparing(each -> each.event().source()));
    return events;
  }
}
