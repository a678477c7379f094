package io.slicewatch.server.delivery;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.server.delivery.Notification.Group;
import io.slicewatch.server.delivery.Notification.Loss;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a destination has yet to be told, and which part of that to send next.
 *
 * <p>It counts every verdict and keeps the first few of each rule, so a storm takes bounded room.
 * New verdicts of one subject go out together. If the receiver refuses them, they are set aside by
 * rule and tried in ever smaller parts, in turn with the new ones, which so never wait for long.
 * Those that have failed alone may do so for ever, and come last.
 *
 * <p>No verdict is given up while the log has it. If the receiver keeps blaming one alone, and has
 * taken another since it first did, it is told so, since a person may have to act.
 *
 * <p>A withdrawal or an ending waits for its violation, if that is still to be spelt out.
 */
final class DeliveryBacklog {
  private static final int LISTED_FOR_A_RULE = 100;
  private static final int LISTED_IN_ALL = 1000;

  /** So one bad replica of a few rarely leads to a notice. */
  private static final int REFUSALS_BEFORE_NOTICE = 3;

  /** A verdict over this size that is refused alone is tried again without its evidence. */
  private static final int LARGE_VERDICT_BYTES = 8 << 10;

  /** What has failed alone waits at most this many turns for all else. */
  private static final int TURNS_BEFORE_LONE = 8;

  /** Others' turns are 15 s apart in an outage, so a service gets minutes to start again. */
  private static final int TURNS_AFTER_CRASH = 40;

  private static final int MOST_FOLLOWERS = 4;
  private static final long BETWEEN_DOUBTS_NS = Duration.ofSeconds(5).toNanos();

  /** A verdict that will be spelt out, and stands for {@code count} of its rule. */
  private static final class Entry {
    final VerdictId id;
    final long cursor;
    byte[] verdict;
    long count = 1;
    boolean wasBlamed;
    boolean othersPassed;

    /** Those since {@link #othersPassed}. */
    int refusals;

    /** The withdrawal and the endings that wait for it. */
    final List<Entry> followers = new ArrayList<>(0);

    final List<Object> slice;

    Entry(Verdict verdict, long cursor) {
      this.id = verdict.id();
      this.slice = sliceOf(verdict);
      this.cursor = cursor;
      this.verdict = verdict.toBytes();
    }
  }

  /** One rule's entries. */
  private static final class Pile {
    final List<Entry> entries = new ArrayList<>();
    long from;
    int partSize = LISTED_FOR_A_RULE;

    Pile(long from) {
      this.from = from;
    }

    List<Entry> part() {
      return entries.subList(0, Math.min(partSize, entries.size()));
    }

    /** Has the first entry stand for the verdicts that some entries only count. */
    void countWithFirst(List<Entry> others) {
      for (Entry other : others) {
        long counted = other.count - 1;
        other.count = 1;
        entries.getFirst().count += counted;
      }
    }
  }

  /**
   * The piles that are sent together: a subject's new ones, or one that has been refused.
   *
   * @param failedAlone whether each of its verdicts has failed alone
   */
  private record Queue(Subject subject, @Nullable String refusedRule, boolean failedAlone) {
    Queue(Subject subject, @Nullable String refusedRule) {
      this(subject, refusedRule, false);
    }
  }

  /** Stands for the rule of a queue in which the piles of several are tried again. */
  private static final String REJOINED = "";

  private static final Queue LOSSES = new Queue(Subject.UNDELIVERED, null);

  private final Queue main;
  private final long maxBytes;
  private final Consumer<Loss> onLoss;

  /** In the order of their turns. */
  private final LinkedHashMap<Queue, Map<String, Pile>> queues = new LinkedHashMap<>();

  private final Map<Subject, Long> lastSentNanos = new EnumMap<>(Subject.class);

  /** By their IDs, and the last of each rule and binding by those too. */
  private final Map<Object, Entry> waitingViolations = new HashMap<>();

  private final LossNotices losses = new LossNotices();
  private @Nullable Queue sending;
  private long cursor;
  private long bytes;
  private int listed;

  /** No pile has more entries than this, which saves a storm from searching for the longest. */
  private int longestPile;

  /** By whether the queues have failed alone. */
  private final Map<Boolean, Long> restUntilNanos = new HashMap<>();

  private @Nullable Long newHeldUntilNanos;
  private int turnsSinceLone;
  private int turnsBeforeLoneIsDue;

  /**
   * @param subject gets at least every other turn
   * @param maxBytes beyond this, only the first verdict of a rule is kept
   */
  DeliveryBacklog(Subject subject, long cursor, long maxBytes, Consumer<Loss> onLoss) {
    this.main = new Queue(subject, null);
    this.cursor = cursor;
    this.maxBytes = maxBytes;
    this.onLoss = onLoss;
  }

  /** Adds a verdict from the batch at {@link #cursor}, and decodes it only if it is kept. */
  void add(Subject subject, String rule, Supplier<Verdict> verdict) {
    List<Entry> entries = pile(new Queue(subject, null), rule, cursor).entries;
    if (entries.isEmpty() || (entries.size() < LISTED_FOR_A_RULE && makeRoom(entries))) {
      list(subject, new Entry(verdict.get(), cursor), entries);
    } else {
      entries.getLast().count++;
    }
  }

  /** Tells whether a pile can have one more entry, if need be at the cost of a much longer one. */
  private boolean makeRoom(List<Entry> wanting) {
    while (listed >= LISTED_IN_ALL || bytes >= maxBytes) {
      if (wanting.size() + 1 >= longestPile) {
        return false;
      }
      Pile longest =
          queues.values().stream()
              .flatMap(piles -> piles.values().stream())
              .max(Comparator.comparingInt(pile -> pile.entries.size()))
              .orElseThrow();
      longestPile = longest.entries.size();
      if (wanting.size() + 1 < longestPile) {
        Entry last = longest.entries.removeLast();
        longest.entries.getLast().count += last.count;
        forget(last, longest);
      }
    }
    return true;
  }

  /** Adds what is to be spelt out after its violation, if that is still to be sent. */
  void addAfterViolation(Subject subject, Verdict follower) {
    if (!waitsForViolation(follower, cursor)) {
      add(subject, follower.rule().name(), () -> follower);
    }
  }

  private boolean waitsForViolation(Verdict follower, long itsCursor) {
    Object key =
        follower.acknowledgement() != null
            ? follower.acknowledgement().violation()
            : requireNonNullElse(follower.withdraws(), sliceOf(follower));
    Entry violation = waitingViolations.get(key);
    if (violation == null || violation.followers.size() == MOST_FOLLOWERS) {
      return false;
    }
    return violation.followers.stream().anyMatch(known -> known.id.equals(follower.id()))
        || violation.followers.add(new Entry(follower, itsCursor));
  }

  private static List<Object> sliceOf(Verdict verdict) {
    return List.of(verdict.rule().name(), verdict.binding());
  }

  /** Takes over a verdict from an earlier courier's {@link #waitingBefore}, in that order. */
  void addRefused(Subject subject, Verdict verdict, RefusedVerdicts.Place place) {
    if (!subject.followsViolation() || !waitsForViolation(verdict, place.cursor())) {
      Entry entry = new Entry(verdict, place.cursor());
      entry.count = place.count();
      Pile pile = pile(new Queue(subject, REJOINED), verdict.rule().name(), place.from());
      list(subject, entry, pile.entries);
    }
  }

  private void list(Subject subject, Entry entry, List<Entry> entries) {
    entries.add(entry);
    listed++;
    longestPile = Math.max(longestPile, entries.size());
    bytes += entry.verdict.length;
    if (subject == Subject.VIOLATIONS) {
      waitingViolations.put(entry.id, entry);
      waitingViolations.put(entry.slice, entry);
    }
  }

  /** Notes verdicts that will not be delivered, of which the receiver is then told. */
  void lose(Loss loss) {
    onLoss.accept(loss);
    tell(loss);
  }

  private void tell(Loss loss) {
    losses.add(loss);
    queueLosses();
  }

  /** Gives the notices of losses a turn, for just as long as there are any. */
  private void queueLosses() {
    if (losses.isEmpty()) {
      queues.remove(LOSSES);
    } else {
      queues.putIfAbsent(LOSSES, Map.of());
    }
  }

  /** Where to read on. */
  long cursor() {
    return cursor;
  }

  void reach(long next) {
    cursor = Math.max(cursor, next);
  }

  /** The cursor before which all has been tried, and no loss is still to be told. */
  long triedUpTo() {
    return pilesOf(queue -> queue.refusedRule == null)
        .mapToLong(pile -> pile.from)
        .reduce(losses.firstCursor(cursor), Math::min);
  }

  /** What a courier that starts at a cursor would miss, in the log's order. */
  List<RefusedVerdicts.Place> waitingBefore(long end) {
    List<RefusedVerdicts.Place> places = new ArrayList<>();
    for (Pile pile : pilesOf(_ -> true).filter(each -> each.from < end).toList()) {
      for (Entry entry : pile.entries) {
        places.add(placeOf(entry, pile));
        entry.followers.forEach(follower -> places.add(placeOf(follower, pile)));
      }
    }
    // It reads again those from the cursor on, but not the earlier ones that they count.
    places.removeIf(place -> place.cursor() >= end && place.count() == 1);
    places.sort(Comparator.comparingLong(RefusedVerdicts.Place::cursor));
    return places;
  }

  private static RefusedVerdicts.Place placeOf(Entry entry, Pile pile) {
    long from = entry.count == 1 ? entry.cursor : Math.min(entry.cursor, pile.from);
    return new RefusedVerdicts.Place(entry.id.low(), entry.cursor, entry.count, from);
  }

  boolean holdsRefused() {
    return queues.keySet().stream().anyMatch(this::wasRefused);
  }

  /** Whether the notification from {@link #next} has been refused before, in whole or in part. */
  boolean isRetrying() {
    return wasRefused(requireNonNull(sending));
  }

  /** Whether it has only verdicts that have failed alone. */
  boolean isRetryingLoneFailures() {
    return requireNonNull(sending).failedAlone;
  }

  /** Keeps back what has been refused like the last notification. All else goes on. */
  void restUntil(long nanos) {
    restUntilNanos.put(isRetryingLoneFailures(), nanos);
  }

  /**
   * What has failed alone may have brought the receiver down, and would do so whenever it came up.
   * So while there is anything else to try, it waits for that to pass.
   */
  void spareReceiver() {
    turnsBeforeLoneIsDue = TURNS_AFTER_CRASH;
  }

  /** Keeps back what is new, unless the receiver accepts something sooner. */
  void holdNewUntil(long nanos) {
    newHeldUntilNanos = nanos;
  }

  private boolean wasRefused(Queue queue) {
    return queue.refusedRule != null || (queue.equals(LOSSES) && losses.wereRefused());
  }

  boolean isDue(long nowNanos) {
    return queues.keySet().stream().anyMatch(queue -> isDue(queue, nowNanos));
  }

  /**
   * The notification to send now, if any. Nothing may be added until it has been {@link #accepted}
   * or {@link #refused}.
   */
  @Nullable Notification next(long nowNanos) {
    Queue queue =
        queues.keySet().stream()
            .filter(one -> isDue(one, nowNanos))
            .min(Comparator.comparingInt(this::rank))
            .orElse(null);
    if (queue == null) {
      return null;
    }
    sending = queue;
    turnsSinceLone = queue.failedAlone ? 0 : Math.min(turnsSinceLone + 1, TURNS_BEFORE_LONE);
    turnsBeforeLoneIsDue = Math.max(0, turnsBeforeLoneIsDue - 1);
    lastSentNanos.put(queue.subject, nowNanos);
    List<Loss> told = queue.equals(LOSSES) ? losses.all() : List.of();
    long from = told.stream().mapToLong(Loss::from).reduce(cursor, Math::min);
    List<Group> groups = new ArrayList<>();
    for (Pile pile : queues.getOrDefault(queue, Map.of()).values()) {
      from = Math.min(from, pile.from);
      groups.add(
          new Group(
              pile.part().stream().mapToLong(entry -> entry.count).sum(),
              pile.part().stream().map(entry -> Verdict.fromBytes(entry.verdict)).toList()));
    }
    return new Notification(queue.subject, from, cursor, groups, told);
  }

  private int rank(Queue queue) {
    if (queue.equals(main)) {
      return main.equals(sending) ? 3 : 0;
    }
    return queue.failedAlone && turnsSinceLone < TURNS_BEFORE_LONE ? 2 : 1;
  }

  void accepted() {
    Queue taken = requireNonNull(sending);
    losses.accepted(taken.equals(LOSSES));
    if (!taken.equals(LOSSES)) {
      entriesOf(_ -> true).forEach(entry -> entry.othersPassed |= entry.wasBlamed);
    }
    newHeldUntilNanos = null;
    turnsBeforeLoneIsDue = 0;
    if (isRetrying()) {
      restUntilNanos.remove(isRetryingLoneFailures());
    }
    endTurn((queue, rule, pile) -> {
      pile.part().forEach(entry -> forget(entry, pile));
      pile.part().clear();
      pile.partSize = Math.min(LISTED_FOR_A_RULE, pile.partSize + pile.partSize / 2 + 1);
      keep(queue, rule, pile);
    });
  }

  /** The receiver may have been down, so what was set aside by rule is tried together again. */
  void rejoin() {
    restUntilNanos.remove(false);
    for (Queue queue : List.copyOf(queues.keySet())) {
      if (queue.refusedRule != null && !queue.failedAlone) {
        Queue rejoined = new Queue(queue.subject, REJOINED);
        requireNonNull(queues.remove(queue)).forEach((rule, pile) -> keep(rejoined, rule, pile));
      }
    }
  }

  /**
   * @param blamesContent whether the receiver's answer can be about what the notification holds
   */
  void refused(String why, boolean blamesContent) {
    losses.refused(LOSSES.equals(sending), blamesContent);
    boolean wasOnePile = queues.getOrDefault(requireNonNull(sending), Map.of()).size() == 1;
    endTurn((queue, rule, pile) -> {
      int tried = pile.part().size();
      pile.part().forEach(entry -> entry.wasBlamed |= blamesContent);
      pile.partSize = Math.max(1, tried / 2);
      // So they go with the first part that passes, and wait behind no verdict that never does.
      pile.countWithFirst(pile.entries);
      boolean wasAlone = tried == 1 && wasOnePile && queue.refusedRule != null;
      if (wasAlone && !queue.failedAlone) {
        Pile alone = new Pile(pile.from);
        alone.partSize = 1;
        alone.entries.add(pile.entries.removeFirst());
        if (!pile.entries.isEmpty()) {
          pile.countWithFirst(alone.entries);
        }
        refusedAlone(alone, why, blamesContent);
        keep(new Queue(queue.subject, rule, true), rule, alone);
      } else if (wasAlone) {
        refusedAlone(pile, why, blamesContent);
      }
      keep(new Queue(queue.subject, rule, queue.failedAlone), rule, pile);
    });
  }

  private Stream<Entry> entriesOf(Predicate<Queue> wanted) {
    return pilesOf(wanted).flatMap(pile -> pile.entries.stream());
  }

  private Stream<Pile> pilesOf(Predicate<Queue> wanted) {
    return queues.entrySet().stream()
        .filter(queue -> wanted.test(queue.getKey()))
        .flatMap(queue -> queue.getValue().values().stream());
  }

  private interface PileAction {
    void apply(Queue queue, String rule, Pile pile);
  }

  private void endTurn(PileAction action) {
    Queue queue = requireNonNull(sending);
    Map<String, Pile> piles = requireNonNull(queues.remove(queue));
    piles.forEach((rule, pile) -> action.apply(queue, rule, pile));
    queueLosses();
  }

  private void refusedAlone(Pile pile, String why, boolean blamesContent) {
    Entry entry = pile.entries.removeFirst();
    pile.entries.addLast(entry);
    if (blamesContent && entry.verdict.length > LARGE_VERDICT_BYTES) {
      bytes -= entry.verdict.length;
      entry.verdict = Verdict.fromBytes(entry.verdict).withoutEvidence().toBytes();
      bytes += entry.verdict.length;
    }
    if (blamesContent && entry.othersPassed && ++entry.refusals == REFUSALS_BEFORE_NOTICE) {
      String summary =
          "verdict %s of rule %s is refused, and is tried again while it is stored: %s"
              .formatted(entry.id, Verdict.fromBytes(entry.verdict).rule().name(), why);
      tell(new Loss(LossNotices.REFUSED, pile.from, cursor, entry.id.toString(), summary));
    }
  }

  /** The cursor of the oldest verdict that has been refused, if one has. */
  OptionalLong oldestRefused() {
    return entriesOf(queue -> queue.refusedRule != null).mapToLong(entry -> entry.cursor).min();
  }

  /**
   * Gives up the refused verdicts that have left the log, and reports that.
   *
   * @param unexpiredFrom gives the cursor from which the log has all of a rule's verdicts
   */
  void dropExpired(ToLongFunction<String> unexpiredFrom) {
    for (Queue queue : List.copyOf(queues.keySet())) {
      if (queue.refusedRule != null) {
        Map<String, Pile> piles = requireNonNull(queues.get(queue));
        piles.forEach((rule, pile) -> dropBefore(unexpiredFrom.applyAsLong(rule), rule, pile));
        if (piles.values().removeIf(pile -> pile.entries.isEmpty()) && piles.isEmpty()) {
          queues.remove(queue);
        }
      }
    }
  }

  private void dropBefore(long end, String rule, Pile pile) {
    List<Entry> expired = pile.entries.stream().filter(entry -> entry.cursor < end).toList();
    if (expired.isEmpty()) {
      return;
    }
    pile.entries.removeAll(expired);
    expired.forEach(entry -> forget(entry, pile));
    long count = expired.stream().mapToLong(entry -> entry.count).sum();
    String summary =
        "verdict %s%s of rule %s was refused until it left the log"
            .formatted(
                expired.getFirst().id, count > 1 ? " and " + (count - 1) + " more" : "", rule);
    lose(new Loss("expired", pile.from, end, null, summary));
    pile.from = end;
  }

  /** Puts what is left of a pile in a queue, behind what is there. */
  private void keep(Queue queue, String rule, Pile pile) {
    if (pile.entries.isEmpty()) {
      return;
    }
    Pile kept = pile(queue, rule, pile.from);
    kept.partSize = kept.entries.isEmpty() ? pile.partSize : kept.partSize;
    for (Entry entry : pile.entries) {
      if (kept.entries.size() < 2 * LISTED_FOR_A_RULE) {
        kept.entries.add(entry);
        longestPile = Math.max(longestPile, kept.entries.size());
      } else {
        kept.entries.getLast().count += entry.count;
        forget(entry, pile);
      }
    }
  }

  private Pile pile(Queue queue, String rule, long from) {
    Pile pile =
        queues
            .computeIfAbsent(queue, _ -> new LinkedHashMap<>())
            .computeIfAbsent(rule, _ -> new Pile(from));
    pile.from = Math.min(pile.from, from);
    return pile;
  }

  private void forget(Entry entry, Pile pile) {
    listed--;
    bytes -= entry.verdict.length;
    waitingViolations.remove(entry.id, entry);
    waitingViolations.remove(entry.slice, entry);
    losses.remove(entry.id);
    queueLosses();
    for (Entry follower : entry.followers) {
      Verdict verdict = Verdict.fromBytes(follower.verdict);
      Subject subject = verdict.isEnding() ? Subject.ENDINGS : Subject.WITHDRAWALS;
      Pile own = pile(new Queue(subject, null), verdict.rule().name(), pile.from);
      list(subject, follower, own.entries);
    }
  }

  private boolean isDue(Queue queue, long nowNanos) {
    if (queue.failedAlone
        && turnsBeforeLoneIsDue > 0
        && queues.keySet().stream().anyMatch(other -> !other.failedAlone)) {
      return false;
    }
    if (wasRefused(queue)) {
      return nowNanos - restUntilNanos.getOrDefault(queue.failedAlone, nowNanos) >= 0;
    }
    if (newHeldUntilNanos != null && nowNanos - newHeldUntilNanos < 0) {
      return false;
    }
    Long sentNanos = lastSentNanos.get(queue.subject);
    boolean isDoubt = queue.subject == Subject.SUSPECTS || queue.subject == Subject.MASS_LOSS;
    return !isDoubt || sentNanos == null || nowNanos - sentNanos >= BETWEEN_DOUBTS_NS;
  }
}
