package io.slicewatch.server.delivery;

import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import io.slicewatch.engine.Verdict;
import io.slicewatch.server.api.VerdictLog;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The rules of which a destination for endings has had violations, kept in the verdict log.
 *
 * <p>A resolution has the owner, severity and shadow mode of its own time, which an edit may have
 * changed since the violation. So the destination gets these rules' resolutions whatever they say,
 * until the violations from before the edit have left the log.
 */
final class HeardRules {
  private static final byte FORMAT = 1;
  private static final int RULE_BYTES = Integer.BYTES + Long.BYTES;

  /** So many take 4 KiB. Beyond that, the rule whose last violation is the oldest is forgotten. */
  private static final int MOST_RULES = 340;

  private static final long NOT_EDITED = Long.MAX_VALUE;

  private final VerdictLog log;
  private final Destination destination;

  /** By the hash of a rule's name, the cursor of its first resolution with other labels. */
  private final SequencedMap<Integer, Long> editedAt = new LinkedHashMap<>();

  private boolean isStored = true;

  HeardRules(VerdictLog log, Destination destination) {
    this.log = log;
    this.destination = destination;
  }

  static String key(String destination) {
    return "heard-rules/" + destination;
  }

  void load() {
    byte[] stored = destination.wantsEndings() ? log.get(key(destination.name())) : null;
    ByteBuffer in = ByteBuffer.wrap(stored == null ? new byte[] {FORMAT} : stored);
    if (in.get() != FORMAT) {
      throw new IllegalStateException(key(destination.name()) + " is of a newer release");
    }
    editedAt.clear();
    while (in.hasRemaining()) {
      editedAt.put(in.getInt(), in.getLong());
    }
  }

  /** Notes a verdict at a cursor, and tells under which subject the destination gets it, if any. */
  @Nullable Subject subjectOf(Verdict verdict, long cursor) {
    Subject subject = destination.subjectOf(verdict);
    int rule = verdict.rule().name().hashCode();
    if (subject == Subject.VIOLATIONS && destination.wantsEndings()) {
      Long before = editedAt.putLast(rule, NOT_EDITED);
      isStored &= before != null && before == NOT_EDITED;
      if (editedAt.size() > MOST_RULES) {
        editedAt.pollFirstEntry();
      }
    } else if (subject == null
        && verdict.kind() == Verdict.Kind.RESOLUTION
        && editedAt.containsKey(rule)) {
      isStored &= !editedAt.replace(rule, NOT_EDITED, cursor);
      return Subject.ENDINGS;
    }
    return subject;
  }

  void dropExpired() {
    if (editedAt.values().stream().anyMatch(cursor -> cursor != NOT_EDITED)) {
      long first = log.read(Read.peek(0, 0)).from();
      isStored &= !editedAt.values().removeIf(cursor -> cursor < first);
    }
  }

  /** Fails with a 503 if the log cannot be reached. */
  void store() {
    if (!isStored) {
      ByteBuffer out = ByteBuffer.allocate(1 + editedAt.size() * RULE_BYTES).put(FORMAT);
      editedAt.forEach((rule, cursor) -> out.putInt(rule).putLong(cursor));
      log.put(key(destination.name()), out.array());
      isStored = true;
    }
  }
}
