package io.slicewatch.rules.syntax;

import io.slicewatch.rules.syntax.Syntax.EventRef;
import io.slicewatch.rules.syntax.Syntax.Term;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A one-line form, as written after {@code expect}.
 *
 * @param origin the word {@code expect}, at which errors in the machine point
 * @param open what follows {@code open until}
 * @param message what follows {@code else fail}
 */
record Form(Token origin, Sentence sentence, @Nullable Open open, @Nullable List<Term> message) {
  /** {@code , open until C [for M]}: what resolves a missed deadline. Without an M, it is 0. */
  record Open(Events until, long forNs) {}

  /** Events with an optional {@code if}. */
  record Events(List<EventRef> refs, @Nullable Term guard) {
    /** Stands for a clause that is left out. */
    static final Events NONE = new Events(List.of(), null);

    String names() {
      return refs.stream()
          .map(ref -> ref.name().text())
          .distinct()
          .collect(Collectors.joining(" or "));
    }
  }

  /** What the form says. A duration that is left out is 0. */
  sealed interface Sentence {}

  /** {@code A followed by B or C within T [, never both [for M]]}. */
  record FollowedBy(Events first, Events next, long withinNs, boolean neverBoth, long forNs)
      implements Sentence {}

  /** {@code A matched by B [on F, G] within T}. */
  record MatchedBy(Events one, Events other, List<Token> fields, long withinNs)
      implements Sentence {}

  /** {@code never both A and B [within T]}. */
  record NeverBoth(Events one, Events other, long withinNs) implements Sentence {}

  /** {@code B only after A [within T] [until C]}. */
  record OnlyAfter(Events later, Events earlier, long withinNs, Events until) implements Sentence {}

  /** {@code no B after A [until C] [for T]}. */
  record NoneAfter(Events banned, Events cause, Events until, long forNs) implements Sentence {}

  /** {@code A at most (once | N times) [in any T]}. */
  record AtMost(Events counted, long limit, long windowNs) implements Sentence {}

  /** {@code A at most N distinct F [in any T]}. */
  record Distinct(Events counted, int limit, Token field, long windowNs) implements Sentence {}

  /** {@code A every T [from B] [until C]}. Without a B, {@code from} is A. */
  record Every(Events beat, long periodNs, Events from, Events until) implements Sentence {}
}
