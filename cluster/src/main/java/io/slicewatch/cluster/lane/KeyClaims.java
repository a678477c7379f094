package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds out for a {@link PostDesk} whether a post's idempotency key was already used with another
 * source. A post may name several sources, and only its first counts.
 *
 * <p>A post and its receipt go to its first source's lane, which knows nothing of other sources'
 * keys. So the key is first claimed in a lane that the key chooses. A claim can only refuse a new
 * post, and has no part in removing repeats. It is therefore not worth a fault: a post whose claim
 * gets no answer goes on without one.
 */
public final class KeyClaims {
  /** Far below the second after which a slow post counts as kept out. */
  private static final long PATIENCE_NS = Duration.ofMillis(300).toNanos();

  /** A client that waited for a dead lane at post after post would fall behind its own events. */
  private static final long SPURNED_FOR_NS = Duration.ofSeconds(5).toNanos();

  /** Gives a key to a source, unless it has one. Both are hashes. The answer is {@link Ruling}. */
  public record Claim(long id, long key, int source) implements LaneMessage {}

  /** It needs no commit, since a key that was used stays used whatever becomes of the entry. */
  public record Ruling(long id, boolean isAnothers) implements LaneMessage {}

  private record Question(int lane, Context.Timer patience, Consumer<Boolean> answer) {}

  private final Context context;
  private final Map<Long, Question> open = new HashMap<>();
  private final Map<Integer, Long> missedNsByLane = new HashMap<>();

  KeyClaims(Context context) {
    this.context = context;
  }

  /** Tells whether the key is known to be another source's. For a silent lane it tells at once. */
  void ask(LogChain lane, Claim claim, Consumer<Boolean> answer) {
    Long missedNs = missedNsByLane.get(lane.id());
    boolean waits = missedNs == null || context.monotonicNs() - missedNs > SPURNED_FOR_NS;
    Context.Timer patience = context.schedule(PATIENCE_NS, () -> giveUp(claim.id()));
    open.put(claim.id(), new Question(lane.id(), patience, waits ? answer : _ -> {}));
    context.send(lane.primary(), claim);
    if (!waits) {
      answer.accept(false);
    }
  }

  void heard(Ruling ruling) {
    Question question = open.remove(ruling.id());
    if (question != null) {
      question.patience.cancel();
      missedNsByLane.remove(question.lane);
      question.answer.accept(ruling.isAnothers());
    }
  }

  private void giveUp(long id) {
    Question question = open.remove(id);
    if (question != null) {
      missedNsByLane.put(question.lane, context.monotonicNs());
      question.answer.accept(false);
    }
  }

  /**
   * The lane's side.
   *
   * @param hasRoom whether the lane takes new events. If not, its log must not grow by claims
   */
  static Ruling rule(Claim claim, EntryDraft draft, boolean hasRoom) {
    Note.Claimed first = draft.state().keyOwners().find(claim.key());
    if (first == null && hasRoom) {
      draft.note(new Note.Claimed(claim.key(), claim.source()));
    }
    return new Ruling(claim.id(), first != null && first.source() != claim.source());
  }
}
