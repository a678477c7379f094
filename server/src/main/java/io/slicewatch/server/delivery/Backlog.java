package io.slicewatch.server.delivery;

import io.slicewatch.engine.Verdict;
import io.slicewatch.server.delivery.Notification.Group;
import io.slicewatch.server.delivery.Notification.Loss;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a destination has yet to be told, and which part of that to send next.
 *
 * <p>It counts every verdict and keeps the first few of each rule, so a storm takes bounded room.
 * New verdicts of one subject go out together. If the receiver refuses them, they are set aside by
 * rule and tried in ever smaller parts, in turn with the new ones, which so never wait for long.
 *
 * <p>A verdict is given up only if the receiver keeps refusing it alone, although it has taken
 * something else. A receiver that refuses everything has a wrong address or token, and loses
 * nothing.
 */
final class Backlog {
  private static final int LISTED_FOR_A_RULE = 100;
  private static final int LISTED_IN_ALL = 1000;
  private static final int MAX_LOSSES = 20;

  /** Often enough that one bad replica behind a load balancer does not lose a verdict. */
  private static final int REFUSALS_TO_GIVE_UP = 3;

  /** A verdict over this size that is refused alone is tried again without its evidence. */
  private static final int LARGE_VERDICT_BYTES = 8 << 10;

  private static final long BETWEEN_DOUBTS_NS = Duration.ofSeconds(5).toNanos();

  /** A verdict that will be spelt out, and stands for {@code count} of its rule. */
  private static final class Entry {
    byte[] verdict;
    long count = 1;
    long acceptedAtFirstRefusal = Long.MAX_VALUE;
    int refusalsSinceOthersPassed;

    Entry(byte[] verdict) {
      this.verdict = verdict;
    }
  }

  /** One rule's entries. */
  private static final class Pile {
    final List<Entry> entries = new ArrayList<>();
    final long from;
    int partSize = LISTED_FOR_A_RULE;

    Pile(long from) {
      this.from = from;
    }

    List<Entry> part() {
      return entries.subList(0, Math.min(partSize, entries.size()));
    }
  }

  /** The piles that are sent together: a subject's new ones, or one that has been refused. */
  private record Queue(Subject subject, @Nullable String refusedRule) {}

  private static final Queue LOSSES = new Queue(Subject.UNDELIVERED, null);

  private final Queue main;
  private final long maxBytes;
  private final Consumer<Loss> onLoss;

  /** In the order of their turns. */
  private final LinkedHashMap<Queue, Map<String, Pile>> queues = new LinkedHashMap<>();

  private final Map<Subject, Long> lastSentNanos = new EnumMap<>(Subject.class);
  private final List<Loss> losses = new ArrayList<>();
  private @Nullable Queue sending;
  private long cursor;
  private long bytes;
  private int listed;
  private long accepted;
  private int loneRefusalsInARow;

  /**
   * @param subject gets at least every other turn
   * @param maxBytes beyond this, only the first verdict of a rule is kept
   */
  Backlog(Subject subject, long cursor, long maxBytes, Consumer<Loss> onLoss) {
    this.main = new Queue(subject, null);
    this.cursor = cursor;
    this.maxBytes = maxBytes;
    this.onLoss = onLoss;
  }

  /** Adds a verdict from the page at {@link #cursor}, and decodes it only if it is kept. */
  void add(Subject subject, String rule, Supplier<Verdict> verdict) {
    List<Entry> entries = pile(new Queue(subject, null), rule, cursor).entries;
    if (entries.isEmpty()
        || (entries.size() < LISTED_FOR_A_RULE && listed < LISTED_IN_ALL && bytes < maxBytes)) {
      Entry entry = new Entry(verdict.get().toBytes());
      entries.add(entry);
      listed++;
      bytes += entry.verdict.length;
    } else {
      entries.getLast().count++;
    }
  }

  /** Notes verdicts that will not be delivered, of which the receiver is then told. */
  void lose(Loss loss) {
    onLoss.accept(loss);
    if (losses.size() < MAX_LOSSES) {
      losses.add(loss);
    } else {
      long from = Math.min(loss.from(), losses.removeLast().from());
      losses.add(
          new Loss(loss.cause(), from, loss.next(), null, "more verdicts were not delivered"));
    }
    queues.putIfAbsent(LOSSES, Map.of());
  }

  /** Where to read on. */
  long cursor() {
    return cursor;
  }

  void reach(long next) {
    cursor = Math.max(cursor, next);
  }

  /** The cursor before which nothing waits here. */
  long settledUpTo() {
    long settled = losses.stream().mapToLong(Loss::from).reduce(cursor, Math::min);
    return queues.values().stream()
        .flatMap(piles -> piles.values().stream())
        .mapToLong(pile -> pile.from)
        .reduce(settled, Math::min);
  }

  boolean holdsRefused() {
    return queues.keySet().stream().anyMatch(queue -> queue.refusedRule != null);
  }

  boolean isDue(long nowNanos) {
    return queues.keySet().stream().anyMatch(queue -> isDue(queue, nowNanos));
  }

  /**
   * The notification to send now, if any. Nothing may be added until it has been {@link #accepted}
   * or {@link #refused}.
   */
  @Nullable Notification next(long nowNanos) {
    if (loneRefusalsInARow >= REFUSALS_TO_GIVE_UP) {
      loneRefusalsInARow = 0;
      sending = null;
      return new Notification(main.subject, cursor, cursor, List.of(), List.of());
    }
    Queue queue =
        queues.containsKey(main) && !main.equals(sending)
            ? main
            : queues.keySet().stream().filter(one -> isDue(one, nowNanos)).findFirst().orElse(null);
    if (queue == null) {
      return null;
    }
    sending = queue;
    lastSentNanos.put(queue.subject, nowNanos);
    List<Loss> told = queue.equals(LOSSES) ? List.copyOf(losses) : List.of();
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

  void accepted() {
    accepted++;
    loneRefusalsInARow = 0;
    endTurn((queue, rule, pile) -> {
      pile.part().forEach(this::forget);
      pile.part().clear();
      pile.partSize = Math.min(LISTED_FOR_A_RULE, pile.partSize + pile.partSize / 2 + 1);
      keep(queue, rule, pile);
    });
  }

  /**
   * @param isExplicit whether the receiver said that the request was at fault, and did not merely
   *     fail again and again
   */
  void refused(String why, boolean isExplicit) {
    endTurn((queue, rule, pile) -> {
      int tried = pile.part().size();
      pile.partSize = Math.max(1, tried / 2);
      if (tried == 1 && queue.refusedRule != null) {
        loneRefusalsInARow += isExplicit ? 1 : 0;
        refusedAlone(pile, why, isExplicit);
      }
      keep(new Queue(queue.subject, rule), rule, pile);
    });
  }

  private interface PileAction {
    void apply(Queue queue, String rule, Pile pile);
  }

  /** A notice of losses gets one turn, since {@code status} tells of them too. */
  private void endTurn(PileAction action) {
    Queue queue = sending;
    Map<String, Pile> piles = queue == null ? null : queues.remove(queue);
    if (queue != null && piles != null) {
      if (queue.equals(LOSSES)) {
        losses.clear();
      }
      piles.forEach((rule, pile) -> action.apply(queue, rule, pile));
    }
  }

  private void refusedAlone(Pile pile, String why, boolean isExplicit) {
    Entry entry = pile.entries.removeFirst();
    if (isExplicit && entry.verdict.length > LARGE_VERDICT_BYTES) {
      bytes -= entry.verdict.length;
      entry.verdict = withoutEvidence(Verdict.fromBytes(entry.verdict)).toBytes();
      bytes += entry.verdict.length;
    }
    entry.acceptedAtFirstRefusal = Math.min(entry.acceptedAtFirstRefusal, accepted);
    if (entry.acceptedAtFirstRefusal == accepted) {
      pile.entries.addLast(entry);
    } else if (++entry.refusalsSinceOthersPassed < REFUSALS_TO_GIVE_UP) {
      pile.entries.addFirst(entry);
    } else {
      giveUp(entry, pile, why);
    }
  }

  private void giveUp(Entry entry, Pile pile, String why) {
    forget(entry);
    loneRefusalsInARow = 0;
    Verdict verdict = Verdict.fromBytes(entry.verdict);
    String others = "";
    if (!pile.entries.isEmpty()) {
      pile.entries.getLast().count += entry.count - 1;
    } else if (entry.count > 1) {
      others = " and " + (entry.count - 1) + " more";
    }
    String summary =
        "verdict %s%s of rule %s was refused: %s"
            .formatted(verdict.id(), others, verdict.rule().name(), why);
    lose(new Loss("refused", pile.from, cursor, verdict.id().toString(), summary));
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
      } else {
        kept.entries.getLast().count += entry.count;
        forget(entry);
      }
    }
  }

  private Pile pile(Queue queue, String rule, long from) {
    return queues
        .computeIfAbsent(queue, _ -> new LinkedHashMap<>())
        .computeIfAbsent(rule, _ -> new Pile(from));
  }

  private void forget(Entry entry) {
    listed--;
    bytes -= entry.verdict.length;
  }

  private boolean isDue(Queue queue, long nowNanos) {
    Long sentNanos = lastSentNanos.get(queue.subject);
    boolean isDoubt = queue.subject == Subject.SUSPECTS || queue.subject == Subject.MASS_LOSS;
    return !isDoubt
        || queue.refusedRule != null
        || sentNanos == null
        || nowNanos - sentNanos >= BETWEEN_DOUBTS_NS;
  }

  private static Verdict withoutEvidence(Verdict verdict) {
    return new Verdict(
        verdict.id(),
        verdict.kind(),
        verdict.rule(),
        verdict.binding(),
        verdict.timeNs(),
        verdict.decidedNs(),
        verdict.message(),
        List.of(),
        verdict.reason(),
        verdict.gaps(),
        verdict.suspect(),
        verdict.withdraws(),
        verdict.lostEvents());
  }
}
