package io.slicewatch.server.api;

import io.slicewatch.server.http.Answer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far delivery to a destination has got. It is kept in the verdict log, so on two disks.
 *
 * @param cursor where a new courier starts: nothing before it needs to be sent again
 * @param told what is before this has been accepted at least once. Older releases left it 0
 * @param problem why the last attempt failed, or null if it did not
 * @param undelivered the last verdicts that the destination will never get, if there are any
 * @param revision the version of the destination's settings that this is about
 */
public record DeliveryProgress(
    long cursor, long told, @Nullable String problem, @Nullable String undelivered, int revision) {
  /** Starts the key of a destination in the settings, and of its progress in the verdict log. */
  public static final String KEY_PREFIX = "destination/";

  /** Reads what {@link #toBytes} wrote. With nothing stored, delivery has not begun. */
  public static DeliveryProgress fromBytes(byte @Nullable [] stored) {
    return stored == null
        ? new DeliveryProgress(0, 0, null, null, 0)
        : Answer.JSON.readValue(stored, DeliveryProgress.class);
  }

  public byte[] toBytes() {
    return Answer.JSON.writeValueAsBytes(this);
  }

  List<String> warnings(String name) {
    List<String> warnings = new ArrayList<>();
    if (problem != null) {
      warnings.add(
          "notifications cannot reach the destination %s; see 'slicewatch destinations list'"
              .formatted(name));
    }
    if (undelivered != null) {
      warnings.add(
          ("the destination %s has missed verdicts; see 'slicewatch destinations list', and add it"
                  + " again to clear this")
              .formatted(name));
    }
    return warnings;
  }
}
