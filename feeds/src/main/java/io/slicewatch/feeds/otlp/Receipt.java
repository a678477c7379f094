package io.slicewatch.feeds.otlp;

import io.slicewatch.traces.relay.RelayBatch;
import java.util.Set;

/**
 * What became of some records, as OTLP's {@code partial_success} says it.
 *
 * @param rejected how many do not count, and are gaps
 * @param message why one of them does not, or a warning. It is empty if all is well
 */
record Receipt(int rejected, String message) {
  static final Receipt COUNTED = new Receipt(0, "");

  static Receipt rejected(OtlpRecord record, String why) {
    return new Receipt(1, record.describe() + " is a gap: " + why);
  }

  /** What a receipt says of one record of a batch that the cluster has taken. */
  static Receipt of(OtlpRecord record, int index, RelayBatch.Receipt receipt) {
    Set<Integer> uncounted = receipt.uncounted();
    if (uncounted == null) {
      return receipt.bookmark() == null && receipt.refused() + receipt.malformed() == 0
          ? COUNTED
          : new Receipt(
              0,
              "the cluster has the records, but has not said which were late or wrong. Any such is a gap");
    } else if (!uncounted.contains(index)) {
      return COUNTED;
    }
    String problem = receipt.problem();
    return rejected(
        record,
        problem != null && receipt.firstMalformed() == index
            ? problem
            : "it is late, over 1 s in the future, wrong, or perhaps a repeat");
  }

  Receipt and(Receipt other) {
    boolean saysMore = rejected == 0 && !other.message.isEmpty();
    return new Receipt(rejected + other.rejected, saysMore ? other.message : message);
  }
}
