package io.slicewatch.server.delivery;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.Verdict;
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
 * <p>A withdrawal or an ending waits for each violation that it ends and that is still to be spelt
 * out. It then waits for all those of its rule that are only counted, since they have no names.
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

  private static final long BETWEEN_DOUBTS_NS = Duration.ofSeconds(5).toNanos();

  /** One rule's entries. */
  private static final class Pile {
    final List<WaitingVerdict> entries = new ArrayList<>();
    long from;
    int partSize = LISTED_FOR_A_RULE;

    Pile(long from) {
      this.from = from;
    }

    List<WaitingVerdict> part() {
      return entries.subList(0, Math.min(partSize, entries.size()));
    }

    /** Has the first entry stand for the verdicts that some entries only count. */
    void countWithFirst(List<WaitingVerdict> others) {
      for (WaitingVerdict other : others) {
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
   * @param isHeld whether its piles wait for counted violations, and so get no turn
   */
  private record Queue(
      Subject subject, @Nullable String refusedRule, boolean failedAlone, boolean isHeld) {
    static Queue held(Subject subject) {
      return new Queue(subject, null, false, true);
    }

    Queue(Subject subject, @Nullable String refusedRule, boolean failedAlone) {
      this(subject, refusedRule, failedAlone, false);
    }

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

  /** By their rules and bindings, oldest first. */
  private final Map<List<Object>, List<WaitingVerdict>> waitingViolations = new HashMap<>();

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
    add(new Queue(subject, null), rule, verdict);
  }

  private void add(Queue queue, String rule, Supplier<Verdict> verdict) {
    List<WaitingVerdict> entries = pile(queue, rule, cursor).entries;
    if (entries.isEmpty() || (entries.size() < LISTED_FOR_A_RULE && makeRoom(entries))) {
      list(new WaitingVerdict(queue.subject, verdict.get(), cursor), entries);
    } else {
      entries.getLast().count++;
    }
  }

  /** Tells whether a pile can have one more entry, if need be at the cost of a much longer one. */
  private boolean makeRoom(List<WaitingVerdict> wanting) {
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
        WaitingVerdict last = longest.entries.removeLast();
        longest.entries.getLast().count += last.count;
        forget(last, longest);
      }
    }
    return true;
  }

  /** Adds what is to be spelt out after its violation, if that is still to be sent. */
  void addAfterViolation(Subject subject, Verdict follower) {
    List<WaitingVerdict> violations = violationsEndedBy(follower);
    String rule = follower.rule().name();
    if (!violations.isEmpty()) {
      new WaitingVerdict(subject, follower, cursor).follow(violations);
    } else {
      add(
          countsViolationsOf(rule) ? Queue.held(subject) : new Queue(subject, null),
          rule,
          () -> follower);
    }
  }

  private List<WaitingVerdict> violationsEndedBy(Verdict follower) {
    return waitingViolations.getOrDefault(WaitingVerdict.sliceOf(follower), List.of()).stream()
        .filter(each -> each.id.equals(follower.withdraws()) || follower.ends(each.decoded()))
        .toList();
  }

  private boolean countsViolationsOf(String rule) {
    return queues.entrySet().stream()
        .filter(queue -> queue.getKey().subject == Subject.VIOLATIONS)
        .map(queue -> queue.getValue().get(rule))
        .anyMatch(pile -> pile != null && pile.entries.stream().anyMatch(each -> each.count > 1));
  }

  /** Gives a turn to the held piles whose rules have no counted violations left. */
  private void releaseHeld() {
    for (Queue held : queues.keySet().stream().filter(Queue::isHeld).toList()) {
      requireNonNull(queues.remove(held))
          .forEach((rule, pile) ->
              keep(countsViolationsOf(rule) ? held : new Queue(held.subject, null), rule, pile));
    }
  }

  /** The withdrawals and endings that wait for the violations which {@link #next} has spelt out. */
  List<Verdict> followersOfNext() {
    return pilesOf(queue -> queue.equals(sending))
        .flatMap(pile -> pile.part().stream())
        .flatMap(entry -> entry.followers.stream())
        .distinct()
        .map(WaitingVerdict::decoded)
        .toList();
  }

  /** Takes over a verdict from an earlier courier's {@link #waitingBefore}, in that order. */
  void addRefused(Subject subject, Verdict verdict, RefusedVerdicts.Place place) {
    WaitingVerdict entry = new WaitingVerdict(subject, verdict, place.cursor());
    entry.count = place.count();
    String rule = verdict.rule().name();
    List<WaitingVerdict> violations =
        subject.followsViolation() ? violationsEndedBy(verdict) : List.of();
    if (violations.isEmpty()) {
      boolean isHeld = subject.followsViolation() && countsViolationsOf(rule);
      Queue queue = isHeld ? Queue.held(subject) : new Queue(subject, REJOINED);
      list(entry, pile(queue, rule, place.from()).entries);
    } else {
      entry.follow(violations);
    }
  }

  private void list(WaitingVerdict entry, List<WaitingVerdict> entries) {
    entries.add(entry);
    listed++;
    longestPile = Math.max(longestPile, entries.size());
    bytes += entry.verdict.length;
    if (entry.subject == Subject.VIOLATIONS) {
      waitingViolations.computeIfAbsent(entry.slice, _ -> new ArrayList<>(1)).add(entry);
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
      for (WaitingVerdict entry : pile.entries) {
        places.add(placeOf(entry, pile));
        entry.followers.forEach(follower -> places.add(placeOf(follower, pile)));
      }
    }
    // It reads again those from the cursor on, but not the earlier ones that they count.
    places.removeIf(place -> place.cursor() >= end && place.count() == 1);
    return places.stream()
        .distinct()
        .sorted(Comparator.comparingLong(RefusedVerdicts.Place::cursor))
        .toList();
  }

  private static RefusedVerdicts.Place placeOf(WaitingVerdict entry, Pile pile) {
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
              pile.part().stream().map(WaitingVerdict::decoded).toList()));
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

  private Stream<WaitingVerdict> entriesOf(Predicate<Queue> wanted) {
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
    releaseHeld();
    queueLosses();
  }

  private void refusedAlone(Pile pile, String why, boolean blamesContent) {
    WaitingVerdict entry = pile.entries.removeFirst();
    pile.entries.addLast(entry);
    if (blamesContent && entry.verdict.length > LARGE_VERDICT_BYTES) {
      bytes -= entry.verdict.length;
      entry.verdict = entry.decoded().withoutEvidence().toBytes();
      bytes += entry.verdict.length;
    }
    if (blamesContent && entry.othersPassed && ++entry.refusals == REFUSALS_BEFORE_NOTICE) {
      String summary =
          "verdict %s of rule %s is refused, and is tried again while it is stored: %s"
              .formatted(entry.id, entry.decoded().rule().name(), why);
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
    releaseHeld();
  }

  private void dropBefore(long end, String rule, Pile pile) {
    List<WaitingVerdict> expired =
        pile.entries.stream().filter(entry -> entry.cursor < end).toList();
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
    for (WaitingVerdict entry : pile.entries) {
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

  private void forget(WaitingVerdict entry, Pile pile) {
    listed--;
    bytes -= entry.verdict.length;
    List<WaitingVerdict> ofSlice = waitingViolations.get(entry.slice);
    if (ofSlice != null && ofSlice.remove(entry) && ofSlice.isEmpty()) {
      waitingViolations.remove(entry.slice);
    }
    losses.remove(entry.id);
    queueLosses();
    for (WaitingVerdict follower : entry.followers) {
      if (--follower.violationsAhead == 0) {
        String rule = follower.decoded().rule().name();
        list(follower, pile(Queue.held(follower.subject), rule, pile.from).entries);
      }
    }
  }

  private boolean isDue(Queue queue, long nowNanos) {
    if (queue.isHeld) {
      return false;
    } else if (queue.failedAlone
        && turnsBeforeLoneIsDue > 0
        && queues.keySet().stream().anyMatch(other -> !other.failedAlone && !other.isHeld)) {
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
