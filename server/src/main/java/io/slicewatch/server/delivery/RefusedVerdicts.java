package io.slicewatch.server.delivery;

import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Verdict;
import io.slicewatch.server.api.VerdictLog;
import io.slicewatch.server.http.HttpFailure;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts before a destination's cursor that it has not accepted yet, kept in the verdict log
 * for its next courier. So the cursor can pass them, and a failover repeats only those.
 */
final class RefusedVerdicts {
  private static final int FORMAT = 1;

  /** With the most destinations, the log's values still have room for their cursors. */
  private static final int MAX_BYTES = 8 << 10;

  /**
   * Where a verdict is in the log.
   *
   * @param idLow the low half of its ID
   * @param cursor that of its batch
   * @param count how many verdicts of its rule it stands for
   * @param from a cursor at or before the first of those
   */
  record Place(long idLow, long cursor, long count, long from) {}

  private final VerdictLog log;
  private final String key;
  private final BooleanSupplier mayStore;

  /** Null while that is not known. */
  private @Nullable List<Place> stored;

  private VerdictMessage.@Nullable Page lastPage;

  /**
   * @param mayStore whether every node that may deliver next knows of this list
   */
  RefusedVerdicts(VerdictLog log, String destination, BooleanSupplier mayStore) {
    this.log = log;
    this.key = key(destination);
    this.mayStore = mayStore;
  }

  static String key(String destination) {
    return "refused-verdicts/" + destination;
  }

  List<Place> read() {
    byte[] value = log.get(key);
    stored = value == null ? List.of() : decode(value);
    return stored;
  }

  /** Reads a verdict from the log, or gives null if it has left that. */
  @Nullable Verdict find(Place place) {
    if (lastPage == null || place.cursor < lastPage.from() || place.cursor >= lastPage.next()) {
      lastPage = log.read(VerdictMessage.Read.inOrder(place.cursor, 1, 0));
    }
    for (byte[] bytes : lastPage.batches()) {
      for (VerdictBatch batch = VerdictBatch.withEndings(bytes); batch.next(); ) {
        if (batch.idLow() == place.idLow) {
          return batch.verdict();
        }
      }
    }
    return null;
  }

  /** Makes this the stored list. Returns false if it cannot, and the cursor must then stay. */
  boolean write(List<Place> places) {
    lastPage = null;
    if (places.equals(stored)) {
      return true;
    }
    byte[] value = places.isEmpty() ? null : encode(places);
    if (value != null && (value.length > MAX_BYTES || !mayStore.getAsBoolean())) {
      return false;
    }
    try {
      log.put(key, value);
      stored = places;
      return true;
    } catch (HttpFailure unavailable) {
      stored = null;
      return false;
    }
  }

  private static byte[] encode(List<Place> places) {
    ByteWriter out = new ByteWriter(256);
    out.writeByte(FORMAT);
    out.writeVarint(places.size());
    long lastCursor = 0;
    for (Place place : places) {
      out.writeLong(place.idLow);
      out.writeSigned(place.cursor - lastCursor);
      out.writeVarint(place.count);
      out.writeVarint(place.cursor - place.from);
      lastCursor = place.cursor;
    }
    return out.toArray();
  }

  private static List<Place> decode(byte[] value) {
    ByteReader in = new ByteReader(value, 0, value.length);
    int format = in.readByte();
    if (format != FORMAT) {
      throw new IllegalStateException("the list of refused verdicts has format " + format);
    }
    Place[] places = new Place[in.readCount()];
    long cursor = 0;
    for (int i = 0; i < places.length; i++) {
      long idLow = in.readLong();
      cursor += in.readSigned();
      places[i] = new Place(idLow, cursor, in.readVarint(), cursor - in.readVarint());
    }
    return List.of(places);
  }
}
