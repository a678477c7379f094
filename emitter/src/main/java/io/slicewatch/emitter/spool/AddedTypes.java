package io.slicewatch.emitter.spool;

import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.SourceInfo;
import io.slicewatch.wire.WireException;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a spool that lists the event types which a bridge has met since it started. Each is a
 * length, which is written last, and an encoded {@link SourceInfo} that has only that type.
 */
final class AddedTypes {
  /** Enough for all that fit in a hello. Memory is taken only for what is used. */
  static final int ROOM_BYTES = Protocol.MAX_FRAME_BYTES + 32 * Protocol.MAX_EVENT_TYPES;

  private final SpoolMemory memory;
  private final int limit;
  private int end;

  /** The part lies just before {@code limit}. */
  AddedTypes(SpoolMemory memory, int limit) {
    this.memory = memory;
    this.limit = limit;
    this.end = Math.max(0, limit - ROOM_BYTES);
  }

  /** Returns false if there is no room. */
  boolean add(EventSchema schema) {
    byte[] bytes = new SourceInfo("", 0, "", 0, true, List.of(schema)).encode();
    int size = Records.align(Integer.BYTES + bytes.length);
    if (size >= limit - end || !memory.reserve(end, size + Integer.BYTES)) {
      return false;
    }
    memory.buffer().put(end + Integer.BYTES, bytes);
    AtomicWords.publishInt(memory.buffer(), end, bytes.length);
    end += size;
    return true;
  }

  /** Reads what a dead process left, up to any damage. Records of later types fail their check. */
  List<EventSchema> read() {
    List<EventSchema> schemas = new ArrayList<>();
    while (end < limit) {
      int length = AtomicWords.getInt(memory.buffer(), end);
      if (length <= 0 || length > limit - end - Integer.BYTES) {
        break;
      }
      byte[] bytes = new byte[length];
      memory.buffer().get(end + Integer.BYTES, bytes);
      try {
        schemas.addAll(SourceInfo.decode(bytes, 0, length).schemas());
      } catch (WireException damaged) {
        break;
      }
      end += Records.align(Integer.BYTES + length);
    }
    return schemas;
  }
}
