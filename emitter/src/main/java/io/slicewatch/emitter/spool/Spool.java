package io.slicewatch.emitter.spool;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.SourceInfo;
import io.slicewatch.wire.SourceKind;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.WireException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A spool's header, and the addresses of the chunks after it.
 *
 * <p>The header holds all that another process needs to finish the source's work. Whatever changes
 * is a single word, so a process killed at any instruction leaves it consistent. What never changes
 * is checksummed. Records are not: they are read only in the boot that wrote them, and an adopter
 * checks every value.
 */
public final class Spool {
  /** The lane of a source that has not picked one. */
  public static final int NO_LANE = -1;

  /** Where a chunk's records start. Before that is the number of the chunk that it follows. */
  static final int FIRST_RECORD = 8;

  /** The tail has a cache line to itself. */
  static final int TAIL = 128;

  static final int PAGE_BYTES = 4096;

  /**
   * A spool has the memory for these from the start: enough to report its drops, whatever comes.
   */
  static final int LEAST_CHUNKS = 2;

  private static final int MAGIC = 0x53575303;
  private static final int V1_MAGIC = 0x53575301;

  /** Version 4 is version 3 with {@link AddedTypes}. A spool gets it with the first of those. */
  private static final int WIDENED_MAGIC = 0x53575304;

  private static final int CHECKSUM = 4;
  private static final int HEAD = 8;
  private static final int ACKNOWLEDGED = 16;
  private static final int FLOOR = 24;
  private static final int CLUSTER = 32;
  private static final int LANE = 40;
  private static final int START = 48;
  private static final int EARLIEST = 56;
  private static final int OWN_ERROR = 64;
  private static final int ANCHOR = 72;
  private static final int KIND = 80;
  private static final int CLOSED_FOR_GOOD = 88;
  private static final int CONSTANTS = 256;
  private static final int SIZES_BYTES = 24;
  private static final List<SourceKind> KINDS = List.of(SourceKind.values());
  private static final byte[] ZEROS = new byte[SpoolLayout.MIN_CHUNK_BYTES];

  final ByteBuffer buffer;
  private final SpoolMemory memory;
  private final SpoolLayout layout;

  private final List<String> seeds;
  private final int chunksStart;
  private final int chunkBytes;
  private final boolean hasOrigins;
  private volatile SourceInfo source;

  /** Null unless this process may add types. */
  private @Nullable AddedTypes addedTypes;

  /** Makes the memory for a new spool. */
  public interface Allocator {
    SpoolMemory allocate(int bytes, long likelyPeakBytes);
  }

  private Spool(SpoolMemory memory, SpoolLayout layout, SourceInfo source, List<String> seeds) {
    this.memory = memory;
    this.buffer = memory.buffer().duplicate().order(ByteOrder.nativeOrder());
    this.hasOrigins = buffer.getInt(0) != V1_MAGIC;
    this.layout = layout;
    this.source = source;
    this.seeds = seeds;
    this.chunkBytes = layout.chunkBytes();
    this.chunksStart = buffer.capacity() - layout.totalChunks() * layout.chunkBytes();
  }

  /** Creates the spool of a source that will contact its cluster at the given addresses. */
  public static Spool create(
      Allocator allocator,
      SpoolLayout layout,
      SourceInfo source,
      SourceKind kind,
      List<String> seeds) {
    byte[] description = source.encode();
    byte[] addresses = String.join(",", seeds).getBytes(UTF_8);
    int constantsBytes = SIZES_BYTES + description.length + addresses.length;
    int headerBytes = (CONSTANTS + constantsBytes + PAGE_BYTES - 1) & -PAGE_BYTES;
    int roomBytes = kind == SourceKind.BRIDGE_OF_ANY_TYPE ? AddedTypes.ROOM_BYTES : 0;
    int bytes = headerBytes + roomBytes + layout.totalChunks() * layout.chunkBytes();
    SpoolMemory memory = allocator.allocate(bytes, layout.likelyPeakBytes());
    if (!memory.reserve(0, headerBytes + LEAST_CHUNKS * layout.chunkBytes())) {
      memory.delete();
      memory = SpoolMemory.unshared(bytes);
    }
    Spool spool = new Spool(memory, layout, source, seeds);
    spool.addedTypes = roomBytes == 0 ? null : new AddedTypes(memory, spool.chunksStart);
    spool.buffer.putLong(KIND, KINDS.indexOf(kind));
    ByteBuffer out = spool.buffer.duplicate().position(CONSTANTS);
    out.putInt(description.length).putInt(addresses.length);
    out.putInt(layout.chunkBytes()).putInt(layout.eventChunks()).putInt(layout.totalChunks());
    out.putInt(layout.knownDrops()).put(description).put(addresses);
    out.putInt(CHECKSUM, checksum(out, constantsBytes));
    spool.setVisits(Visits.first(NO_LANE));
    spool.buffer.putLong(TAIL, TailWord.movedTo(0, 0, FIRST_RECORD));
    AtomicWords.publishInt(spool.buffer, 0, MAGIC);
    return spool;
  }

  /**
   * Opens a spool that another process left.
   *
   * @throws WireException if its header is damaged or was never finished
   * @throws UnsupportedOperationException if another version wrote it
   */
  public static Spool open(SpoolMemory memory) {
    ByteBuffer in = memory.buffer().duplicate().order(ByteOrder.BIG_ENDIAN);
    int magic = in.capacity() < PAGE_BYTES ? 0 : AtomicWords.getInt(in, 0);
    boolean readable = isReadable(magic);
    if (!readable && magic >>> 8 == MAGIC >>> 8) {
      throw new UnsupportedOperationException("a spool of version " + (magic & 0xFF));
    }
    int descriptionBytes = readable ? in.position(CONSTANTS).getInt() : -1;
    int addressBytes = readable ? in.getInt() : -1;
    long constantsBytes = (long) SIZES_BYTES + descriptionBytes + addressBytes;
    if ((descriptionBytes | addressBytes) < 0
        || constantsBytes > in.capacity() - CONSTANTS
        || in.getInt(CHECKSUM) != checksum(in, (int) constantsBytes)) {
      throw new WireException("the spool's header is damaged");
    }
    SpoolLayout layout = new SpoolLayout(in.getInt(), in.getInt(), in.getInt(), in.getInt());
    if ((long) layout.totalChunks() * layout.chunkBytes() + PAGE_BYTES > in.capacity()) {
      throw new WireException("the spool is cut short");
    }
    byte[] description = new byte[descriptionBytes];
    byte[] addresses = new byte[addressBytes];
    in.get(description).get(addresses);
    SourceInfo source = SourceInfo.decode(description, 0, descriptionBytes);
    Spool spool =
        new Spool(memory, layout, source, List.of(new String(addresses, UTF_8).split(",", -1)));
    if (magic == WIDENED_MAGIC) {
      spool.source = spool.sourceWith(new AddedTypes(memory, spool.chunksStart).read());
    }
    return spool;
  }

  /** Declares one more type, if this source can, for one thread at a time. */
  public boolean addType(EventSchema schema) {
    if (addedTypes == null) {
      return false;
    }
    SourceInfo wider = sourceWith(List.of(schema));
    AddedTypes types = addedTypes;
    // A failure, or an error on the way, ends all adding: the two lists must not come to differ.
    addedTypes = null;
    if (!wider.fitsInHello() || !types.add(schema)) {
      return false;
    }
    AtomicWords.publishInt(buffer, 0, WIDENED_MAGIC);
    source = wider;
    addedTypes = types;
    return true;
  }

  public boolean hasAddedTypes() {
    return AtomicWords.getInt(buffer, 0) == WIDENED_MAGIC;
  }

  private SourceInfo sourceWith(List<EventSchema> more) {
    return source.withSchemas(Stream.concat(source.schemas().stream(), more.stream()).toList());
  }

  private static int checksum(ByteBuffer buffer, int constantsBytes) {
    CRC32C crc = new CRC32C();
    crc.update(buffer.slice(CONSTANTS, constantsBytes));
    return (int) crc.getValue();
  }

  public SourceInfo source() {
    return source;
  }

  public SpoolLayout layout() {
    return layout;
  }

  /** Returns the addresses that the source was given for its cluster. */
  public List<String> seeds() {
    return seeds;
  }

  public int lane() {
    return visits().lane();
  }

  public Visits visits() {
    return Visits.of(AtomicWords.getLong(buffer, LANE));
  }

  /** Records a step of a move, which must happen before a lane hears of it. */
  public void setVisits(Visits visits) {
    AtomicWords.publishLong(buffer, LANE, visits.word());
  }

  /** Returns whether the source has picked a lane in this cluster. */
  public boolean isBoundTo(String clusterId) {
    return lane() != NO_LANE && AtomicWords.getLong(buffer, CLUSTER) == fingerprint(clusterId);
  }

  /**
   * Returns whether the first bytes of a spool show that it has picked a lane in another cluster,
   * which spares mapping it.
   */
  public static boolean isOfAnotherCluster(byte[] start, String clusterId) {
    ByteBuffer header = ByteBuffer.wrap(start).order(ByteOrder.nativeOrder());
    return start.length >= LANE + Long.BYTES
        && isReadable(header.getInt(0))
        && Visits.of(header.getLong(LANE)).lane() != NO_LANE
        && header.getLong(CLUSTER) != fingerprint(clusterId);
  }

  /** Records the lane, which must happen before anything is sent to it. */
  public void bind(String clusterId, int lane) {
    bind(clusterId, Visits.first(lane));
  }

  /** Records which cluster the lanes of these visits belong to. */
  public void bind(String clusterId, Visits visits) {
    setVisits(Visits.first(NO_LANE));
    AtomicWords.publishLong(buffer, CLUSTER, fingerprint(clusterId));
    setVisits(visits);
  }

  private static long fingerprint(String clusterId) {
    return clusterId.chars().asLongStream().reduce(0, (hash, c) -> (hash ^ c) * 0x100000001B3L);
  }

  /** Returns the least time that a record which is not yet sealed can get. */
  public long floorNs() {
    return AtomicWords.getLong(buffer, FLOOR);
  }

  /** Returns the earliest that a record which is not yet sealed can be said to have happened. */
  public long earliestNs() {
    return hasOrigins ? AtomicWords.getLong(buffer, EARLIEST) : floorNs() - Protocol.V2_ERROR_NS;
  }

  public void raiseEarliest(long timeNs) {
    if (timeNs > earliestNs()) {
      AtomicWords.publishLong(buffer, EARLIEST, timeNs);
    }
  }

  /** Takes back what was promised by a clock that has proved wrong. */
  public void lowerEarliest(long timeNs) {
    AtomicWords.publishLong(buffer, EARLIEST, Math.min(timeNs, earliestNs()));
  }

  /**
   * Records the earliest that a moment can have been, for an adopter whose own readings of the
   * clock all come later. No record that is not yet sealed is from before that moment.
   */
  public void anchor(long monotonicNs, long earliestNs) {
    AtomicWords.publishLong(buffer, ANCHOR, earliestNs - slowest(monotonicNs));
  }

  /** Returns the earliest that a moment since the {@link #anchor} can have been, or 0 if none. */
  public long anchoredEarliestNs(long monotonicNs) {
    long anchor = AtomicWords.getLong(buffer, ANCHOR);
    return anchor == 0 ? 0 : anchor + slowest(monotonicNs) - 1;
  }

  /** Runs as slowly as cluster time may, against the monotonic clock. */
  private static long slowest(long monotonicNs) {
    return monotonicNs - Long.signum(monotonicNs) * Protocol.driftNs(monotonicNs);
  }

  private static boolean isReadable(int magic) {
    return magic >= V1_MAGIC && magic <= WIDENED_MAGIC;
  }

  /** Returns whether records have origins and bounds, as they do from version 2 on. */
  public boolean hasOrigins() {
    return hasOrigins;
  }

  /** Returns the error bound that a source with its own times has stated. */
  public long ownErrorNs() {
    return AtomicWords.getLong(buffer, OWN_ERROR);
  }

  public void setOwnError(long errorNs) {
    AtomicWords.publishLong(buffer, OWN_ERROR, errorNs);
  }

  /** Returns the kind of source. Spools of earlier releases have zeros there, and are plain. */
  public SourceKind kind() {
    long kind = AtomicWords.getLong(buffer, KIND);
    return kind >= 0 && kind < KINDS.size() ? KINDS.get((int) kind) : SourceKind.PLAIN;
  }

  /** Returns whether the source's end is only a pause, whichever process brings it about. */
  public boolean endsInPause() {
    return kind().isBridge() && AtomicWords.getLong(buffer, CLOSED_FOR_GOOD) == 0;
  }

  /** Records that the application has closed the source, so that no successor is waited for. */
  public void closeForGood() {
    AtomicWords.publishLong(buffer, CLOSED_FOR_GOOD, 1);
  }

  /** Records that no event of the source will be earlier than this. */
  public void startAt(long timeNs) {
    AtomicWords.publishLong(buffer, START, timeNs);
    raiseFloor(timeNs);
    raiseEarliest(timeNs);
  }

  /** Records about when the source started, which counts only once its records are discarded. */
  public void guessStart(long timeNs) {
    AtomicWords.publishLong(buffer, START, timeNs);
  }

  public void raiseFloor(long timeNs) {
    if (timeNs > floorNs()) {
      AtomicWords.publishLong(buffer, FLOOR, timeNs);
    }
  }

  /**
   * Checks that a dead process's records can be walked and sent.
   *
   * @throws WireException if they cannot
   */
  public void verifyRecords() {
    SpoolReader.Cursor record = new SpoolReader(this, true).cursor();
    byte[] body = new byte[layout.chunkBytes()];
    for (long previousNs = 0; record.hasRecord(); record.advance()) {
      if ((record.isSealed() && record.timeNs() < previousNs) || !isWellFormed(record, body)) {
        throw new WireException("the spool holds a damaged record");
      }
      previousNs = record.isSealed() ? record.timeNs() : Long.MAX_VALUE;
    }
  }

  private boolean isWellFormed(SpoolReader.Cursor record, byte[] body) {
    int kind = record.kind();
    int type = record.schemaIndex();
    if (kind >= Records.BLIND) {
      return kind == Records.BLIND && type == -1 && record.bodyLength() == Long.BYTES;
    }
    if (kind == Records.KEYLESS && type == -1) {
      return record.bodyLength() == 0;
    } else if (type < 0 || type >= source.schemas().size()) {
      return false;
    }
    int end = record.copyBody(body, 0);
    int at = kind == Records.TRACED ? Protocol.TRACE_ID_BYTES : 0;
    for (EventSchema.Field field : source.schemas().get(type).fields()) {
      if (kind <= Records.TRACED || (kind == Records.LOST && field.type() == FieldType.KEY)) {
        int length = Values.validate(field.type(), body, at, end);
        if (length < 0) {
          return false;
        }
        at += length;
      }
    }
    return at == end;
  }

  /**
   * Gives up every record, so that the source can only close with an unknown tail. The floor goes
   * too: it may be past records that never arrived, and would promise that they do not exist.
   */
  public void discardRecords() {
    AtomicWords.publishLong(buffer, FLOOR, AtomicWords.getLong(buffer, START));
    AtomicWords.publishLong(buffer, EARLIEST, AtomicWords.getLong(buffer, START));
    zeroChunk(0);
    AtomicWords.publishLong(
        buffer,
        TAIL,
        TailWord.with(
            TailWord.movedTo(0, 0, layout.chunkBytes()), TailWord.BLIND | TailWord.CLOSED));
    setHead(0, acknowledgedSequence());
  }

  public void delete() {
    memory.delete();
  }

  long spareBytes() {
    return memory.spareBytes();
  }

  boolean reserveChunk(int chunk) {
    return memory.reserve(chunkAddress(chunk), chunkBytes);
  }

  long tail() {
    return AtomicWords.getLong(buffer, TAIL);
  }

  long acknowledgedSequence() {
    return AtomicWords.getLong(buffer, ACKNOWLEDGED);
  }

  /** Returns whether a lane has acknowledged a record, and so is sure to know the source. */
  public boolean hasBeenHeard() {
    return acknowledgedSequence() > 0;
  }

  void setAcknowledgedSequence(long sequence) {
    AtomicWords.publishLong(buffer, ACKNOWLEDGED, sequence);
  }

  /** Returns the oldest chunk in use. */
  int headChunk() {
    return (int) AtomicWords.getLong(buffer, HEAD) & ((1 << TailWord.CHUNK_BITS) - 1);
  }

  /** Returns the sequence number of the oldest chunk's first record. */
  long headSequence() {
    return AtomicWords.getLong(buffer, HEAD) >>> TailWord.CHUNK_BITS;
  }

  void setHead(int chunk, long firstSequence) {
    AtomicWords.publishLong(buffer, HEAD, firstSequence << TailWord.CHUNK_BITS | chunk);
  }

  int chunkAddress(int chunk) {
    return chunksStart + chunk * chunkBytes;
  }

  /** Returns the offset by which a chunk's records end, which leaves room for the end's mark. */
  int chunkLimit() {
    return layout.chunkBytes() - 8;
  }

  void zeroChunk(int chunk) {
    for (int done = 0; done < layout.chunkBytes(); done += ZEROS.length) {
      buffer.put(chunkAddress(chunk) + done, ZEROS);
    }
  }
}
