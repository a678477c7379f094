package io.slicewatch.engine.rows;

import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Variables;

/** Estimates the memory of one copy of an instance, from the layout that the engine would use. */
public final class Footprint {
  private static final int PACKED_UUID_BYTES = 17;
  private static final int UUID_TEXT_BYTES = 36;

  /** A slot of 8 bytes in an index that is two thirds full. */
  private static final int INDEX_BYTES = 12;

  private Footprint() {}

  /** The row and its index slot at a level, if every key and text is a UUID. */
  public static int instanceBytes(RuleVersion rule, int levelMask) {
    long partials =
        rule.routes().stream()
            .mapToInt(Route::mask)
            .filter(other -> other != levelMask && (other & ~levelMask) == 0)
            .distinct()
            .count();
    int bytes = new RowLayout(rule, levelMask, (int) partials).keysOffset;
    bytes += Integer.bitCount(levelMask) * PACKED_UUID_BYTES;
    Variables variables = rule.variables();
    for (int variable = 0; variable < variables.count(); variable++) {
      bytes += variables.isText(variable) ? Integer.BYTES + UUID_TEXT_BYTES : 0;
    }
    return bytes + INDEX_BYTES;
  }
}
