package io.slicewatch.server.delivery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.slicewatch.cluster.map.Release;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.server.api.OpenViolations;
import io.slicewatch.server.api.VerdictLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The violations that have alerts of their own in a pager, what has ended each, and what the pager
 * has been told.
 *
 * <p>A resolution names only a rule and a binding, so the alerts' keys must be looked up here. They
 * are stored in the verdict log before they are triggered, so that the next courier can end them. A
 * resolved alert is kept while there is room, so that no repeat of its violation opens it again.
 */
final class PagedViolations {
  /** So many take the 8 KiB that a destination has among the log's values. */
  static final int MOST_ALERTS = 200;

  private static final byte FORMAT = 2;

  /** It has only the alerts that are not resolved, and not what is wanted or told of them. */
  private static final byte FORMAT_OF_THIRD_LEVEL = 1;

  private static final int ALERT_BYTES = 4 * Long.BYTES + Integer.BYTES + 3;

  /** What the pager is told of an alert. The later ones go further. They are stored by number. */
  enum Action {
    NOTHING(0),
    TRIGGER(1),
    ACKNOWLEDGE(2),
    RESOLVE(3);

    private final byte number;

    Action(int number) {
      this.number = (byte) number;
    }

    private static Action numbered(byte number) {
      return Arrays.stream(values()).filter(each -> each.number == number).findAny().orElseThrow();
    }
  }

  /** One call that is due. */
  record Due(VerdictId violation, Action action) {}

  private static final class Alert {
    final int rule;
    final long slice;
    final long timeNs;
    Action wanted = Action.TRIGGER;
    Action told = Action.NOTHING;

    /** A trigger whose answer was lost, or that an earlier courier made, may have opened it. */
    boolean needsTrigger = true;

    /** The number of the last call for its ending. */
    long tried;

    Alert(int rule, long slice, long timeNs) {
      this.rule = rule;
      this.slice = slice;
      this.timeNs = timeNs;
    }

    boolean isDue() {
      return wanted != Action.TRIGGER && wanted != told;
    }
  }

  private final VerdictLog log;
  private final String key;
  private final IntSupplier level;
  private final SequencedMap<VerdictId, Alert> alerts = new LinkedHashMap<>();
  private boolean isStored = true;
  private long tries;

  PagedViolations(VerdictLog log, String destination, IntSupplier level) {
    this.log = log;
    this.key = key(destination);
    this.level = level;
  }

  /** Takes over from the destination's last courier. */
  void load() {
    byte[] stored = log.get(key);
    ByteBuffer in = ByteBuffer.wrap(stored == null ? new byte[] {FORMAT} : stored);
    byte format = in.get();
    if (format > FORMAT) {
      throw new IllegalStateException(key + " is of a newer release");
    }
    while (in.hasRemaining()) {
      VerdictId id = new VerdictId(in.getLong(), in.getLong());
      Alert alert = new Alert(in.getInt(), in.getLong(), in.getLong());
      if (format == FORMAT) {
        alert.wanted = Action.numbered(in.get());
        alert.told = Action.numbered(in.get());
        alert.needsTrigger = in.get() != 0;
      }
      alerts.put(id, alert);
    }
  }

  static String key(String destination) {
    return "paged-violations/" + destination;
  }

  boolean has(VerdictId violation) {
    return alerts.containsKey(violation);
  }

  /**
   * Whether twice as many could be open, so that other rules' first alerts push none out. Those
   * from before a time do not count, since many rules' alerts never end.
   */
  boolean hasRoom(long sinceNs) {
    return alerts.values().stream()
            .filter(alert -> alert.told != Action.RESOLVE && alert.timeNs >= sinceNs)
            .count()
        < MOST_ALERTS / 2;
  }

  boolean needsTrigger(VerdictId violation) {
    Alert alert = alerts.get(violation);
    return alert == null || alert.needsTrigger;
  }

  void add(Verdict violation) {
    if (alerts.size() == MOST_ALERTS) {
      alerts.values().stream()
          .filter(alert -> alert.told == Action.RESOLVE)
          .findFirst()
          .or(this::oldestOfBusiestRule)
          .ifPresent(alerts.values()::remove);
    }
    int rule = violation.rule().name().hashCode();
    alerts.put(
        violation.id(), new Alert(rule, OpenViolations.sliceOf(violation), violation.timeNs()));
    isStored = false;
  }

  private Optional<Alert> oldestOfBusiestRule() {
    Map<Integer, Long> counts =
        alerts.values().stream().collect(groupingBy(alert -> alert.rule, counting()));
    int most = Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
    return alerts.values().stream().filter(alert -> alert.rule == most).findFirst();
  }

  /** Notes a withdrawal, an acknowledgement or a resolution. It may be given several times. */
  void end(Verdict news) {
    Verdict.Acknowledgement given = news.acknowledgement();
    VerdictId violation = given != null ? given.violation() : news.withdraws();
    if (violation != null) {
      want(given != null ? Action.ACKNOWLEDGE : Action.RESOLVE, alerts.get(violation));
      return;
    }
    long slice = OpenViolations.sliceOf(news);
    alerts.forEach((id, alert) -> {
      if (alert.slice == slice
          && alert.wanted != Action.RESOLVE
          && (alert.timeNs < news.timeNs()
              || (alert.timeNs == news.timeNs() && endsInItsInstant(news, id)))) {
        want(Action.RESOLVE, alert);
      }
    });
  }

  /** An alert has no room for the order within an instant, so the violation is read again. */
  private boolean endsInItsInstant(Verdict resolution, VerdictId violation) {
    List<Verdict> found = new ArrayList<>();
    log.scanSince(
        resolution.timeNs(),
        log.end(),
        (batch, _) -> {
          if (batch.idLow() == violation.low()) {
            found.add(batch.verdict());
          }
          return found.isEmpty();
        });
    return found.stream().anyMatch(resolution::ends);
  }

  private void want(Action action, @Nullable Alert alert) {
    if (alert != null && alert.wanted.number < action.number) {
      alert.wanted = action;
      isStored = false;
    }
  }

  /**
   * The ending that has waited longest for a call. It is told even if no trigger was accepted,
   * since one may have arrived, and told again after the trigger that is.
   */
  @Nullable Due due() {
    return alerts.entrySet().stream()
        .filter(each -> each.getValue().isDue())
        .min(Comparator.comparingLong(each -> each.getValue().tried))
        .map(each -> new Due(each.getKey(), each.getValue().wanted))
        .orElse(null);
  }

  void tried(VerdictId violation) {
    requireNonNull(alerts.get(violation)).tried = ++tries;
  }

  void told(VerdictId violation, Action action) {
    Alert alert = alerts.get(violation);
    if (alert != null) {
      alert.told = action;
      alert.needsTrigger &= action != Action.TRIGGER;
      isStored = false;
    }
  }

  /** How an alert has ended, if it is known and has. */
  @Nullable Action endingOf(VerdictId violation) {
    Alert alert = alerts.get(violation);
    return alert == null || alert.wanted == Action.TRIGGER ? null : alert.wanted;
  }

  /** Stores all in any case, which fails if another node has taken over. */
  void confirm() {
    isStored = false;
    store();
  }

  /** Fails with a 503 if the log cannot be reached. */
  void store() {
    if (isStored) {
      return;
    }
    boolean isWhole = level.getAsInt() >= Release.FOURTH_LEVEL;
    ByteBuffer out = ByteBuffer.allocate(1 + alerts.size() * ALERT_BYTES);
    out.put(isWhole ? FORMAT : FORMAT_OF_THIRD_LEVEL);
    alerts.forEach((id, alert) -> {
      if (isWhole || alert.told != Action.RESOLVE) {
        out.putLong(id.high()).putLong(id.low());
        out.putInt(alert.rule).putLong(alert.slice).putLong(alert.timeNs);
      }
      if (isWhole) {
        out.put(alert.wanted.number)
            .put(alert.told.number)
            .put((byte) (alert.needsTrigger ? 1 : 0));
      }
    });
    log.put(key, out.position() == 1 ? null : Arrays.copyOf(out.array(), out.position()));
    isStored = true;
  }
}
