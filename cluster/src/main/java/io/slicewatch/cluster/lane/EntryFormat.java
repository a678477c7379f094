package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.entries.RefusedEvent;
import io.slicewatch.cluster.runtime.Codec;
import io.slicewatch.cluster.runtime.CompactForm;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.gaps.GapNotice;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The bytes of a lane's entries: a version, then tagged records, of which the last is a frontier.
 * The log adds the checksum.
 */
final class EntryFormat {
  private static final int VERSION = 5;
  private static final int FIRST_WITH_BOUNDS = 3;
  private static final int FIRST_WITH_TWO_BOUNDS = 4;
  private static final int EVENTS = 1;
  private static final int REFUSED = 2;
  private static final int NOTE = 3;
  private static final int GAP = 4;
  private static final int FRONTIER = 5;
  private static final int COMPACT_NOTE = 6;

  /** Each post has some of these notes. They are stored without names, so they must not change. */
  private static final Set<Class<? extends Note>> COMPACT_NOTES =
      Set.of(
          Note.Passing.class,
          Note.Wrote.class,
          Note.Opened.class,
          Note.Standing.class,
          Note.Claimed.class);

  // The flags of a refused event.
  private static final int WAS_EVENT = 1;
  private static final int IN_TIME = 2;

  private EntryFormat() {}

  /**
   * The size at which an entry ends before its tick. Each costs two syncs and a message to every
   * node, so a tick's events should fit. With one more frame it stays under 2 MiB, from which size
   * the collector gives an array a region of its own.
   */
  static int fullBytes(long memoryBytes) {
    return Math.clamp(memoryBytes >> 13, 512 << 10, 1792 << 10);
  }

  /** Builds one entry after another. */
  static final class Writer implements RecordSink {
    /** An entry is larger only if it holds a large post, whose room is not kept afterwards. */
    private static final int KEPT_BYTES = 2 << 20;

    private final Map<Note, byte[]> encodedTypes = new HashMap<>();
    private ByteWriter out = new ByteWriter(1 << 10);

    Writer() {
      out.writeByte(VERSION);
    }

    int size() {
      return out.size();
    }

    boolean isEmpty() {
      return out.size() == 1;
    }

    byte[] take() {
      byte[] entry = out.toArray();
      out = entry.length > KEPT_BYTES ? new ByteWriter(1 << 10) : out;
      out.clear();
      encodedTypes.clear();
      out.writeByte(VERSION);
      return entry;
    }

    @Override
    public void events(
        int ref, long firstSequence, int count, long lastNs, byte[] bytes, int offset, int length) {
      begin(EVENTS, ref, firstSequence);
      out.writeVarint(count);
      out.writeLong(lastNs);
      out.writeVarint(length);
      out.writeRaw(bytes, offset, length);
    }

    @Override
    public void refused(int ref, RefusedEvent event) {
      begin(REFUSED, ref, event.sequence());
      out.writeByte((event.wasEvent() ? WAS_EVENT : 0) | (event.isInTime() ? IN_TIME : 0));
      out.writeLong(event.placeNs());
      out.writeLong(event.originalNs());
      out.writeVarint(event.earlyNs());
      out.writeVarint(event.lateNs());
      out.writeVarint(event.schemaIndex());
      out.writeBytes(event.keys());
    }

    @Override
    public void note(Note note) {
      boolean isCompact = COMPACT_NOTES.contains(note.getClass());
      out.writeByte(isCompact ? COMPACT_NOTE : NOTE);
      out.writeByte(Note.KINDS.indexOf(note.getClass()));
      if (isCompact) {
        byte[] bytes = CompactForm.encode((Record) note);
        out.writeRaw(bytes, 0, bytes.length);
      } else if (note instanceof Note.Types) {
        out.writeBytes(encodedTypes.computeIfAbsent(note, Codec::encode));
      } else {
        out.writeBytes(Codec.encode(note));
      }
    }

    @Override
    public void gap(GapNotice notice) {
      out.writeByte(GAP);
      out.writeBytes(notice.encode());
    }

    @Override
    public void frontier(LaneFrontier frontier) {
      out.writeByte(FRONTIER);
      out.writeLong(frontier.commonNs());
      out.writeVarint(frontier.lagging().size());
      frontier
          .lagging()
          .forEach((type, timeNs) -> {
            out.writeString(type);
            out.writeVarint(frontier.commonNs() - timeNs);
          });
      out.writeVarint(frontier.change());
      out.writeLong(frontier.markNs());
    }

    private void begin(int tag, int ref, long sequence) {
      out.writeByte(tag);
      out.writeVarint(ref);
      out.writeVarint(sequence);
    }
  }

  static void read(byte[] entry, RecordSink sink) {
    ByteReader in = new ByteReader(entry, 0, entry.length);
    int version = in.readByte();
    if (version > VERSION) {
      throw new IllegalStateException("a lane's entry has the unknown version " + version);
    }
    Map<ByteBuffer, Note> decodedTypes = new HashMap<>();
    while (in.hasMore()) {
      int tag = in.readByte();
      switch (tag) {
        case EVENTS -> readEvents(in, sink);
        case REFUSED -> sink.refused(in.readCount(), readRefused(in, version));
        case NOTE -> sink.note(readNote(in, decodedTypes));
        case COMPACT_NOTE -> sink.note(CompactForm.decode(in, Note.KINDS.get(in.readByte())));
        case GAP -> {
          int length = in.readCount();
          sink.gap(GapNotice.decode(entry, in.skip(length), length));
        }
        case FRONTIER -> sink.frontier(readFrontier(in));
        default -> throw new IllegalStateException("a lane's entry has the unknown tag " + tag);
      }
    }
  }

  /** Each post lists its types, and the posts of one entry have few different lists. */
  private static Note readNote(ByteReader in, Map<ByteBuffer, Note> decodedTypes) {
    Class<? extends Note> kind = Note.KINDS.get(in.readByte());
    byte[] bytes = in.readBytes();
    return kind == Note.Types.class
        ? decodedTypes.computeIfAbsent(ByteBuffer.wrap(bytes), _ -> Codec.decode(bytes, kind))
        : Codec.decode(bytes, kind);
  }

  private static void readEvents(ByteReader in, RecordSink sink) {
    int ref = in.readCount();
    long firstSequence = in.readVarint();
    int count = in.readCount();
    long lastNs = in.readLong();
    int length = in.readCount();
    sink.events(ref, firstSequence, count, lastNs, in.array(), in.skip(length), length);
  }

  private static RefusedEvent readRefused(ByteReader in, int version) {
    long sequence = in.readVarint();
    int flags = in.readByte();
    long placeNs = in.readLong();
    long originalNs = in.readLong();
    long earlyNs = version < FIRST_WITH_BOUNDS ? 0 : in.readVarint();
    long lateNs = version < FIRST_WITH_TWO_BOUNDS ? earlyNs : in.readVarint();
    return new RefusedEvent(
        sequence,
        (flags & WAS_EVENT) != 0,
        (flags & IN_TIME) != 0,
        placeNs,
        originalNs,
        earlyNs,
        lateNs,
        in.readCount(),
        in.readBytes());
  }

  private static LaneFrontier readFrontier(ByteReader in) {
    long commonNs = in.readLong();
    Map<String, Long> lagging = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      lagging.put(in.readString(), commonNs - in.readVarint());
    }
    return new LaneFrontier(commonNs, lagging, in.readCount(), in.readLong());
  }
}
