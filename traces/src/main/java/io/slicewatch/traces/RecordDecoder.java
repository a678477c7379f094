package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.engine.Sources;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Decodes records that are one JSON object each, so that a wrong one spoils no other. */
public final class RecordDecoder {
  /** In place of a type: the record does not say which it has. */
  public static final int ANY_TYPE = -2;

  /**
   * A feed wraps a record that may or may not have happened in an object with only this member. It
   * then has a type and a time, but is neither an event nor a drop with keys, which would count. To
   * a node that does not know the wrapping, it has no type, and so is a gap too.
   */
  public static final String DOUBTED = "@doubted";

  private static final byte[] DOUBTED_START = ("{\"" + DOUBTED + "\":").getBytes(UTF_8);

  private final Declarations declared;
  private final EventDecoder decoder;
  private final JsonScanner scanner;
  private byte[] padded = new byte[1024];
  private boolean scanned;
  private boolean isDoubted;

  /** For a reader that keeps none of the events. */
  public RecordDecoder(Declarations declarations) {
    this(declarations, new Sources());
  }

  public RecordDecoder(Declarations declared, Sources sources) {
    this.declared = declared;
    this.decoder = new EventDecoder(declared, sources, new Ignored(false), false);
    this.scanner = new JsonScanner(decoder.line, false);
    limitItems(EventDecoder.MAX_ITEM_BYTES);
  }

  /**
   * Sets how many bytes the events of all further arrays' items may take. Each repeats its record's
   * fields, so the size of the input is no bound. A record that needs more is wrong.
   */
  public void limitItems(long bytes) {
    decoder.roomForItemBytes = bytes;
  }

  /** Whether a record has been refused only for that limit. */
  public boolean hasLackedRoom() {
    return decoder.hasLackedRoom;
  }

  /** A record's own time, whatever else is wrong with it, or else {@link Events#ABSENT}. */
  public static long timeOf(Declarations declared, byte[] value) {
    RecordDecoder one = new RecordDecoder(declared, new Sources());
    try {
      one.decode(value, 0);
    } catch (TraceException _) {
      // Its time may still be right.
    }
    return one.lastTimeNs();
  }

  /** The events so far, with their own times or none. */
  public Events events() {
    return decoder.events;
  }

  /** Appends the events of a record that has no date but its own. */
  public void decode(byte[] value) {
    decode(value, declared.untimedNs);
  }

  /**
   * Appends a record's events.
   *
   * @param writtenNs stands for its time in the choice of a declaration, if it has none
   * @throws TraceException if it is wrong, and then nothing is appended
   */
  public void decode(byte[] record, long writtenNs) {
    int start = DOUBTED_START.length;
    isDoubted = record.length > start && Arrays.equals(record, 0, start, DOUBTED_START, 0, start);
    byte[] value = isDoubted ? Arrays.copyOfRange(record, start, record.length - 1) : record;
    decoder.untimedNs = writtenNs;
    decoder.readAtNs = writtenNs;
    if (padded.length <= value.length + Pieces.PADDING) {
      padded = new byte[2 * value.length + Pieces.PADDING];
    }
    System.arraycopy(value, 0, padded, 0, value.length);
    Arrays.fill(padded, 0, TraceInput.markLength(value), (byte) ' ');
    padded[value.length] = '\n';
    scanned = false;
    scanner.start(padded, value.length);
    if (!scanner.next() || !isBlankFrom(value, scanner.at)) {
      throw new TraceException("a record must be one JSON object");
    }
    scanned = true;
    if (isDoubted) {
      throw new TraceException("its feed could not tell it from a repeat");
    }
    decoder.decode(0);
  }

  private static boolean isBlankFrom(byte[] value, int start) {
    int at = start;
    while (at < value.length && Character.isWhitespace(value[at])) {
      at++;
    }
    return at == value.length;
  }

  /** Appends the record that was just refused as a dropped event, if its keys can be read. */
  public boolean salvageKeys() {
    try {
      if (!scanned || isDoubted) {
        return false;
      }
      decoder.decode(0, true);
      return true;
    } catch (TraceException unreadable) {
      return false;
    }
  }

  /** Whether the last record was one valid JSON object, whatever else was wrong with it. */
  public boolean lastWasObject() {
    return scanned;
  }

  /** Whether the last record was an object that surely has no text where its type would be. */
  public boolean lastLacksType() {
    try {
      int name = scanned ? decoder.line.find(declared.event) : Members.ABSENT;
      return scanned && (name == Members.ABSENT || decoder.line.kind(name) != Members.Kind.STRING);
    } catch (TraceException unreadable) {
      return decoder.line.leadsIntoPlainValue(declared.event);
    }
  }

  /** The last record's own time, or {@link Events#ABSENT} if it has none that can be read. */
  public long lastTimeNs() {
    try {
      return scanned ? decoder.timeNs(decoder.line.find(declared.time)) : Events.ABSENT;
    } catch (TraceException unreadable) {
      return Events.ABSENT;
    }
  }

  /** The last record's {@code event}, as it is spelt. Its type must not be {@link #ANY_TYPE}. */
  public String lastSpelling() {
    return decoder.line.text(decoder.line.find(declared.event));
  }

  /** The names of the events that the last record may be. It is empty if none is known. */
  public List<String> lastEventNames() {
    List<String> names = new ArrayList<>();
    for (int type = lastType(); type >= 0; type = declared.eventAfter(type, decoder.readAtNs)) {
      names.add(declared.schemas().get(type).name());
    }
    return names;
  }

  /** The last record's type, which may be {@link Events#UNDECLARED} or {@link #ANY_TYPE}. */
  public int lastType() {
    Members line = decoder.line;
    try {
      int name = scanned ? line.find(declared.event) : Members.ABSENT;
      return name == Members.ABSENT || line.kind(name) != Members.Kind.STRING
          ? ANY_TYPE
          : declared.typeOf(line, name, decoder.readAtNs);
    } catch (TraceException givenTwice) {
      return ANY_TYPE;
    }
  }
}
