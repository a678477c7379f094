package io.slicewatch.engine.lookups;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.gaps.BindingMap;
import io.slicewatch.wire.Keys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What look-ups made of the events just before a rule's cut. Those may race with later ones, and so
 * are shown again, when the tables have moved on.
 */
final class RecentJoins {
  private record Identity(long timeNs, long source, long sequence) {}

  private final Sources sources;
  private final Map<Identity, byte[]> fields = new HashMap<>();

  RecentJoins(Sources sources) {
    this.sources = sources;
  }

  byte @Nullable [] fieldsOf(EventBlock block, int event) {
    return fields.get(
        new Identity(
            block.timeNs(event), sources.fingerprint(block.source(event)), block.sequence(event)));
  }

  /** Adds events, and keeps only those in a stretch, ends included. */
  void keep(List<JoinedEvent> events, long fromNs, long untilNs) {
    fields.keySet().removeIf(event -> event.timeNs < fromNs);
    for (JoinedEvent event : events.reversed()) {
      if (event.placeNs < fromNs) {
        break;
      } else if (event.placeNs <= untilNs && event.fields != null) {
        fields.put(
            new Identity(event.placeNs, sources.fingerprint(event.source), event.sequence),
            event.fields);
      }
    }
  }

  /** Puts each in a map, under a key that means nothing. */
  void copyTo(BindingMap map) {
    fields.forEach((event, bytes) -> {
      ByteWriter out = new ByteWriter(64);
      LongStream.of(event.timeNs, event.source, event.sequence).forEach(out::writeLong);
      out.writeBytes(bytes);
      map.put(new Binding(1, Keys.pack(Integer.toString(map.size()))), out.toArray(), 0);
    });
  }

  /** Takes in one value of such a map. */
  void read(ByteReader in) {
    fields.put(new Identity(in.readLong(), in.readLong(), in.readLong()), in.readBytes());
  }
}
