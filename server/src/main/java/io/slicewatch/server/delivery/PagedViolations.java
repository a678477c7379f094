package io.slicewatch.server.delivery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.server.api.OpenViolations;
import io.slicewatch.server.api.VerdictLog;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The violations that have alerts of their own in a pager, and what has ended each.
 *
 * <p>A resolution names only a rule and a binding, so the alerts' keys must be looked up here. They
 * are stored in the verdict log before they are triggered, so that the next courier can end them.
 */
final class PagedViolations {
  /** So many take the 8 KiB that a destination has among the log's values. */
  static final int MOST_ALERTS = 200;

  private static final byte FORMAT = 1;
  private static final int ALERT_BYTES = 4 * Long.BYTES + Integer.BYTES;
  private static final int MOST_ENDINGS = 2000;

  /** What the pager is to be told of an alert. The later ones go further. */
  enum Action {
    TRIGGER,
    ACKNOWLEDGE,
    RESOLVE
  }

  /** One call that is due. */
  record Due(VerdictId violation, Action action) {}

  private static final class Alert {
    final int rule;
    final long slice;
    final long timeNs;
    Action wanted = Action.TRIGGER;

    /** Null if this courier has told nothing of it. */
    @Nullable Action told;

    Alert(int rule, long slice, long timeNs) {
      this.rule = rule;
      this.slice = slice;
      this.timeNs = timeNs;
    }
  }

  /** It ends the violations before a time. */
  private record Ending(Action action, long timeNs) {}

  private final VerdictLog log;
  private final String key;
  private final SequencedMap<VerdictId, Alert> alerts = new LinkedHashMap<>();

  /** The latest, by violation or by slice, since a violation may be stored after its resolution. */
  private final SequencedMap<Object, Ending> endings = new LinkedHashMap<>();

  private boolean isStored = true;

  PagedViolations(VerdictLog log, String destination) {
    this.log = log;
    this.key = key(destination);
  }

  /** Takes over from the destination's last courier. */
  void load() {
    byte[] stored = log.get(key);
    ByteBuffer in = ByteBuffer.wrap(stored == null ? new byte[] {FORMAT} : stored);
    if (in.get() != FORMAT) {
      throw new IllegalStateException(key + " is of a newer release");
    }
    while (in.hasRemaining()) {
      alerts.put(
          new VerdictId(in.getLong(), in.getLong()),
          new Alert(in.getInt(), in.getLong(), in.getLong()));
    }
  }

  static String key(String destination) {
    return "paged-violations/" + destination;
  }

  boolean has(VerdictId violation) {
    return alerts.containsKey(violation);
  }

  boolean needsTrigger(VerdictId violation) {
    Alert alert = alerts.get(violation);
    return alert == null || alert.told == null;
  }

  /** If there is no room, the rule with the most alerts gives up its oldest. */
  void add(Verdict violation) {
    if (alerts.size() == MOST_ALERTS) {
      Map<Integer, Long> counts =
          alerts.values().stream().collect(groupingBy(alert -> alert.rule, counting()));
      int most = Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
      alerts.values().stream()
          .filter(alert -> alert.rule == most)
          .findFirst()
          .ifPresent(alerts.values()::remove);
    }
    Alert alert =
        new Alert(
            violation.rule().name().hashCode(),
            OpenViolations.sliceOf(violation),
            violation.timeNs());
    alerts.put(violation.id(), alert);
    apply(endings.get(violation.id()), alert);
    apply(endings.get(alert.slice), alert);
    isStored = false;
  }

  /** Notes a withdrawal, an acknowledgement or a resolution. It may be given several times. */
  void end(Verdict news) {
    Verdict.Acknowledgement given = news.acknowledgement();
    VerdictId violation = given != null ? given.violation() : news.withdraws();
    if (violation != null) {
      Ending ending =
          new Ending(given != null ? Action.ACKNOWLEDGE : Action.RESOLVE, Long.MAX_VALUE);
      remember(violation, ending);
      apply(ending, alerts.get(violation));
      return;
    }
    long slice = OpenViolations.sliceOf(news);
    Ending ending = new Ending(Action.RESOLVE, news.timeNs());
    remember(slice, ending);
    for (Alert alert : alerts.values()) {
      if (alert.slice == slice) {
        apply(ending, alert);
      }
    }
  }

  private void remember(Object what, Ending ending) {
    endings.merge(
        what,
        ending,
        (old, next) -> old.action == Action.RESOLVE && old.timeNs >= next.timeNs ? old : next);
    if (endings.size() > MOST_ENDINGS) {
      endings.pollFirstEntry();
    }
  }

  private static void apply(@Nullable Ending ending, @Nullable Alert alert) {
    if (ending != null
        && alert != null
        && alert.timeNs < ending.timeNs
        && alert.wanted != Action.RESOLVE) {
      alert.wanted = ending.action;
    }
  }

  /** The acknowledgements and resolutions that the pager has yet to be told. */
  List<Due> due() {
    return alerts.entrySet().stream()
        .filter(each -> each.getValue().wanted != Action.TRIGGER)
        .filter(each -> each.getValue().wanted != each.getValue().told)
        .map(each -> new Due(each.getKey(), each.getValue().wanted))
        .toList();
  }

  void told(VerdictId violation, Action action) {
    if (action == Action.RESOLVE) {
      alerts.remove(violation);
      isStored = false;
    } else if (has(violation)) {
      requireNonNull(alerts.get(violation)).told = action;
    }
  }

  /** Fails with a 503 if the log cannot be reached. */
  void store() {
    if (!isStored) {
      ByteBuffer out = ByteBuffer.allocate(1 + alerts.size() * ALERT_BYTES).put(FORMAT);
      alerts.forEach((id, alert) -> {
        out.putLong(id.high()).putLong(id.low());
        out.putInt(alert.rule).putLong(alert.slice).putLong(alert.timeNs);
      });
      log.put(key, alerts.isEmpty() ? null : out.array());
      isStored = true;
    }
  }
}
