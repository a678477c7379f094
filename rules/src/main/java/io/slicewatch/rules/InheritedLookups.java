package io.slicewatch.rules;

import io.slicewatch.rules.ast.Lookup;
import io.slicewatch.rules.ast.Rule;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tells whether a rule's new text can take over what the old one has kept to look up. Without that
 * it would not see an event whose match is from before the edit, and the old text starts no
 * instance for one.
 */
public final class InheritedLookups {
  private InheritedLookups() {}

  /** Whether the new text has look-ups, and the old one keeps all that each of them needs. */
  public static boolean arePossible(Rule old, Rule next) {
    return !next.lookups().isEmpty()
        && next.lookups().stream().allMatch(lookup -> indexInOld(old, next, lookup) >= 0);
  }

  /** Whether a key could break both texts through an event that only the old one sees. */
  public static boolean areLacking(Rule old, Rule next) {
    return (old.parameters().containsAll(next.parameters())
            || next.parameters().containsAll(old.parameters()))
        && !next.lookups().isEmpty()
        && !arePossible(old, next);
  }

  /** The index of the old text's look-up that has the origins for one of the new, or else -1. */
  public static int indexInOld(Rule old, Rule next, Lookup wanted) {
    // What an origin has looked up is kept with it, under the names that that look-up gives,
    // and depends on its duration.
    boolean feedsAnother =
        next.lookups().stream().anyMatch(other -> other.origin().equals(wanted.event()));
    List<Lookup> kept = old.lookups();
    for (int index = 0; index < kept.size(); index++) {
      Lookup each = kept.get(index);
      if (each.event().equals(wanted.event())
          && each.origin().equals(wanted.origin())
          && each.by().equals(wanted.by())
          && wanted.taken().stream().allMatch(field -> indexInOld(each, field) >= 0)
          && (!feedsAnother
              || (each.durationNs() == wanted.durationNs()
                  && each.taken().containsAll(wanted.taken())))
          && RuleKey.ofCondition(old, each.origin()) == RuleKey.ofCondition(next, each.origin())) {
        return index;
      }
    }
    return -1;
  }

  /** The index at which an old look-up takes the same field of its origin, by any name, or -1. */
  public static int indexInOld(Lookup old, Lookup.Taken wanted) {
    return IntStream.range(0, old.taken().size())
        .filter(i -> old.taken().get(i).from().equals(wanted.from()))
        .filter(i -> old.taken().get(i).as().type() == wanted.as().type())
        .findFirst()
        .orElse(-1);
  }
}
