package io.slicewatch.simulator.faults;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One thing that {@link Nemesis} did in a run. As a line of text it is, for example, {@code 2.5
 * KILL node 1 draws 40-42}.
 *
 * @param atNs the time since the faults began
 * @param fault null for taking a copy of a disk, which {@link Fault#OLD_DISK} may put back later
 * @param node the node that it was aimed at, or {@link #NO_NODE}
 * @param draws which of the seed's random numbers chose its details, such as its length
 */
public record FaultStep(long atNs, @Nullable Fault fault, int node, BitSet draws) {
  static final int NO_NODE = -1;

  private static final String COPY_DISK = "COPY_DISK";
  private static final Pattern LINE =
      Pattern.compile(
          "(\\d+(?:\\.\\d{1,9})?) +(\\w+)(?: +node (\\d+))?(?: +draws (\\d+-\\d+(?:,\\d+-\\d+)*+))?");

  /** The inverse of {@link #toString}. Throws {@link IllegalArgumentException} for other text. */
  public static FaultStep parse(String line) {
    Matcher parts = LINE.matcher(line);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "expected SECONDS FAULT [node N] [draws A-B,...]: " + line);
    }
    Fault fault = parts.group(2).equals(COPY_DISK) ? null : Fault.valueOf(parts.group(2));
    int node = parts.group(3) == null ? NO_NODE : Integer.parseInt(parts.group(3));
    if (fault != null && !fault.strikes()) {
      throw new IllegalArgumentException(fault + " shapes a whole run, and has no time: " + line);
    } else if ((fault != null && fault.isAimedAtANode()) == (node == NO_NODE)) {
      throw new IllegalArgumentException(
          (node == NO_NODE ? "needs a" : "takes no") + " node: " + line);
    }
    BitSet draws = new BitSet();
    for (String range : parts.group(4) == null ? new String[0] : parts.group(4).split(",", -1)) {
      String[] ends = range.split("-", -1);
      draws.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[1]) + 1);
    }
    return new FaultStep(
        new BigDecimal(parts.group(1)).movePointRight(9).longValue(), fault, node, draws);
  }

  @Override
  public String toString() {
    StringJoiner ranges = new StringJoiner(",", " draws ", "").setEmptyValue("");
    for (int first = draws.nextSetBit(0); first >= 0; ) {
      int end = draws.nextClearBit(first);
      ranges.add(first + "-" + (end - 1));
      first = draws.nextSetBit(end);
    }
    return BigDecimal.valueOf(atNs, 9).toPlainString()
        + " "
        + (fault == null ? COPY_DISK : fault.name())
        + (node == NO_NODE ? "" : " node " + node)
        + ranges;
  }
}
