package io.slicewatch.rules;

import io.slicewatch.rules.ast.Lookup;
import io.slicewatch.rules.ast.Rule;
import java.util.List;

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
    // What an origin has looked up is kept with it, and depends on the duration of that look-up.
    boolean feedsAnother =
        next.lookups().stream().anyMatch(other -> other.origin().equals(wanted.event()));
    List<Lookup> kept = old.lookups();
    for (int index = 0; index < kept.size(); index++) {
      Lookup each = kept.get(index);
      if (each.event().equals(wanted.event())
          && each.origin().equals(wanted.origin())
          && each.by().equals(wanted.by())
          && each.taken().containsAll(wanted.taken())
          && (!feedsAnother || each.durationNs() == wanted.durationNs())
          && RuleKey.ofCondition(old, each.origin()) == RuleKey.ofCondition(next, each.origin())) {
        return index;
      }
    }
    return -1;
  }
}
