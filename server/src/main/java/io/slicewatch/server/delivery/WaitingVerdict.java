package io.slicewatch.server.delivery;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import java.util.ArrayList;
import java.util.List;

/** A verdict that a notification will spell out, and that stands for {@code count} of its rule. */
final class WaitingVerdict {
  private static final int MOST_FOLLOWERS = 4;

  final Subject subject;
  final Verdict.Kind kind;
  final VerdictId id;
  final List<Object> slice;
  final long cursor;
  byte[] verdict;
  long count = 1;
  boolean wasBlamed;
  boolean othersPassed;

  /** Those since {@link #othersPassed}. */
  int refusals;

  /** The withdrawal and the endings that wait for this violation. */
  final List<WaitingVerdict> followers = new ArrayList<>(0);

  /** Among the followers of how many violations this is. */
  int violationsAhead;

  WaitingVerdict(Subject subject, Verdict verdict, long cursor) {
    this.subject = subject;
    this.kind = verdict.kind();
    this.id = verdict.id();
    this.slice = sliceOf(verdict);
    this.cursor = cursor;
    this.verdict = verdict.toBytes();
  }

  static List<Object> sliceOf(Verdict verdict) {
    return List.of(verdict.rule().name(), verdict.binding());
  }

  Verdict decoded() {
    return Verdict.fromBytes(verdict);
  }

  /**
   * Has a withdrawal or an ending wait for the violations that it ends, given oldest first. If the
   * newest already has several followers of this kind, the last of those only counts this one. An
   * older one that has as many is ended by those.
   */
  void follow(List<WaitingVerdict> violations) {
    List<WaitingVerdict> alike = violations.getLast().followersOf(kind);
    if (alike.stream().anyMatch(known -> known.id.equals(id))) {
      return;
    } else if (alike.size() >= MOST_FOLLOWERS) {
      alike.getLast().count += count;
      return;
    }
    for (WaitingVerdict violation : violations) {
      if (violation.followersOf(kind).size() < MOST_FOLLOWERS) {
        violation.followers.add(this);
        violationsAhead++;
      }
    }
  }

  private List<WaitingVerdict> followersOf(Verdict.Kind wanted) {
    return followers.stream().filter(follower -> follower.kind == wanted).toList();
  }
}
