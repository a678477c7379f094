package io.slicewatch.rules.program;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import java.util.HashSet;
import java.util.Set;

/**
 * Where a rule's bindings lie among the 2^64 unsigned positions.
 *
 * <p>A position is the top bits of the keys' hashes, one after another. The leading parameter gives
 * the top 32 bits, so that rules with the same leading parameter share shards. The other parameters
 * share the low 32 evenly, with one more share for readers if the rule has any. A rule with one
 * parameter and no reader uses all 64 bits of its key's hash. One with no parameter lies at
 * position 0.
 *
 * <p>A binding covers every position that starts with the bits of the leading parameters that it
 * has: a point, a range, or everything. A binding that contains another therefore covers no more
 * than it, which is why an event that goes wherever its own binding lies reaches every instance
 * that it matches, and finds there every instance that it may copy.
 *
 * <p>The order is chosen greedily: next comes the parameter that most triggers bind, of those
 * triggers that bind all before it. Ties go to the one in the smallest level, then to the order
 * written.
 *
 * <p>A rule may instead be placed by its {@linkplain OwnKeys own key}, which then has all 64 bits.
 *
 * <p>A rule with look-ups lies whole at one position, which its name gives. No lane can tell which
 * binding an event has before the look-up is done.
 */
public final class Layout {
  private static final int LEADING_BITS = 32;

  private final int ownParameter;
  private final long basePosition;
  private final int[] order;
  private final int[] bits;
  private final Set<Trigger> readers;

  /** Lays out a rule. */
  public Layout(Rule rule) {
    this(rule, OwnKeys.NONE);
  }

  Layout(Rule rule, int ownParameter) {
    this.ownParameter = ownParameter;
    boolean isSpread = rule.lookups().isEmpty();
    this.basePosition = isSpread ? 0 : Hashing.komihash5_0().hashCharsToLong(rule.name());
    this.order =
        !isSpread
            ? new int[0]
            : ownParameter == OwnKeys.NONE ? chooseOrder(rule) : new int[] {ownParameter};
    this.readers = findReaders(rule);
    this.bits = new int[order.length];
    int shares = order.length - (readers.isEmpty() ? 1 : 0);
    int left = Long.SIZE;
    for (int i = 0; i < order.length; i++) {
      boolean takesTheRest = i == order.length - 1 && readers.isEmpty();
      bits[i] = takesTheRest ? left : i == 0 ? LEADING_BITS : LEADING_BITS / shares;
      left -= bits[i];
    }
  }

  /** The one of several parameters by which alone the rule is placed, or -1. */
  public int ownParameter() {
    return ownParameter;
  }

  /** The lowest position that any binding can have. */
  public long basePosition() {
    return basePosition;
  }

  boolean hasReaders() {
    return !readers.isEmpty();
  }

  /**
   * The parameters that give a position's bits, leading one first. The caller must not change the
   * array.
   */
  public int[] order() {
    return order;
  }

  /** How many of the leading parameters are in a mask. */
  public int prefixLength(int mask) {
    int length = 0;
    while (length < order.length && (mask >>> order[length] & 1) != 0) {
      length++;
    }
    return length;
  }

  /** The low bits that a binding with this mask leaves open: 0 for a point, -1 for everything. */
  public long openBits(int mask) {
    int fixed = 0;
    for (int i = prefixLength(mask) - 1; i >= 0; i--) {
      fixed += bits[i];
    }
    return fixed == Long.SIZE || order.length == 0 ? 0 : -1L >>> fixed;
  }

  /**
   * The lowest position of a binding. Its highest is this with {@link #openBits} set.
   *
   * @param hashByParameter {@link Program#hashKey} of each bound parameter's key
   */
  public long firstPosition(int mask, long[] hashByParameter) {
    return firstPosition(prefixLength(mask), order, hashByParameter);
  }

  long firstPosition(int prefixLength, int[] hashIndexes, long[] hashes) {
    long position = basePosition;
    int fixed = 0;
    for (int i = 0; i < prefixLength; i++) {
      fixed += bits[i];
      position |= hashes[hashIndexes[i]] >>> (Long.SIZE - bits[i]) << (Long.SIZE - fixed);
    }
    return position;
  }

  boolean isReader(Trigger trigger) {
    return readers.contains(trigger);
  }

  private static int[] chooseOrder(Rule rule) {
    int[] masks = new int[rule.triggers().size()];
    for (int i = 0; i < masks.length; i++) {
      masks[i] = rule.mask(rule.triggers().get(i));
    }
    int[] levels = rule.levels();
    int[] order = new int[rule.parameters().size()];
    int chosen = 0;
    for (int i = 0; i < order.length; i++) {
      int bestScore = -1;
      for (int parameter = 0; parameter < order.length; parameter++) {
        int bit = 1 << parameter;
        int score = containing(masks, chosen | bit) * Long.SIZE + containing(levels, bit);
        if ((chosen & bit) == 0 && score > bestScore) {
          bestScore = score;
          order[i] = parameter;
        }
      }
      chosen |= 1 << order[i];
    }
    return order;
  }

  private static int containing(int[] masks, int wanted) {
    int count = 0;
    for (int mask : masks) {
      count += (mask & wanted) == wanted ? 1 : 0;
    }
    return count;
  }

  private static Set<Trigger> findReaders(Rule rule) {
    Set<Trigger> readers = new HashSet<>();
    for (Trigger trigger : rule.triggers()) {
      if (rule.mask(trigger) == rule.fullMask()
          && rule.fullMask() != 0
          && !rule.hasWindowsOrLookups()) {
        readers.add(trigger);
      }
    }
    for (State state : rule.states()) {
      for (Transition line : state.on()) {
        if (line.target() != Transition.STAY
            || !line.assignments().isEmpty()
            || (line.guard() != null && Expr.hasArithmetic(line.guard()))) {
          line.triggers().forEach(readers::remove);
        }
      }
    }
    return readers;
  }
}
