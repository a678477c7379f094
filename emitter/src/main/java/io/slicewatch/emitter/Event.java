package io.slicewatch.emitter;

import io.slicewatch.emitter.sender.SourceClock;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.Varints;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An event that is being filled in. Get one from {@link Emitter#event}, set each field in any
 * order, and {@link #emit} it.
 *
 * <p>No method throws: a mistake makes {@code emit} return {@link EmitStatus#MALFORMED}. The object
 * belongs to the calling thread, which uses it again for its next event, so do not keep it.
 */
public final class Event {
  private static final ThreadLocal<Event> SPARE = ThreadLocal.withInitial(Event::new);
  private static final long MILLION = 1_000_000;
  private static final String HEX_DIGITS = "0123456789abcdef";

  final FieldValues values = new FieldValues();
  final RecentTags.Found cause = new RecentTags.Found();
  long ownNs;

  /** The time that the event comes after, which is no earlier than that of its {@link #cause}. */
  long tag;

  long traceHigh;
  long traceLow;
  private @Nullable Recorder recorder;
  private boolean isInUse;
  private @Nullable StringBuilder digits;

  private Event() {}

  static Event begin(Recorder recorder, EventType type) {
    Event event = SPARE.get();
    if (event.isInUse) {
      // An event of this thread was abandoned, or is computing a field and emits on the way, or an
      // error ended its emit, and the ring may still need its bytes.
      event = new Event();
      SPARE.set(event);
    }
    event.recorder = recorder;
    event.isInUse = true;
    event.values.reset(type);
    event.ownNs = SourceClock.NONE;
    event.forgetTag();
    event.traceHigh = 0;
    event.traceLow = 0;
    return event;
  }

  /** Sets a {@code key} or {@code text} field. */
  public Event set(String field, @Nullable CharSequence value) {
    values.putText(values.find(field), value);
    return this;
  }

  /** Sets an {@code int} or {@code decimal} field, or a {@code key} to the number's digits. */
  public Event set(String field, long value) {
    int index = values.find(field);
    if (values.is(index, FieldType.INT)) {
      values.putVarint(index, Varints.zigzag(value));
    } else if (values.is(index, FieldType.KEY)) {
      values.putText(index, digits().append(value));
    } else {
      boolean fits = value > Long.MIN_VALUE / MILLION && value < Long.MAX_VALUE / MILLION;
      putDecimal(index, fits ? value * MILLION : Long.MAX_VALUE);
    }
    return this;
  }

  /** Sets a {@code bool} field. */
  public Event set(String field, boolean value) {
    int index = values.find(field);
    if (values.is(index, FieldType.BOOL)) {
      values.putVarint(index, value ? 1 : 0);
    } else {
      values.refuse(index, "is not a bool");
    }
    return this;
  }

  /** Sets a {@code key} or {@code text} field to the UUID's usual text, without making a string. */
  public Event set(String field, @Nullable UUID value) {
    return set(field, value == null ? null : textOf(value));
  }

  /** Sets a {@code decimal} field, which is never rounded. This may allocate. */
  public Event set(String field, @Nullable BigDecimal value) {
    int index = values.find(field);
    if (value == null) {
      values.putNull(index);
      return this;
    }
    try {
      putDecimal(index, value.scaleByPowerOfTen(Values.DECIMAL_PLACES).longValueExact());
    } catch (ArithmeticException e) {
      putDecimal(index, Long.MAX_VALUE);
    }
    return this;
  }

  /** Sets a {@code decimal} field from millionths: 12.50 is 12_500_000. */
  public Event setMillionths(String field, long millionths) {
    putDecimal(values.find(field), millionths);
    return this;
  }

  /** For bridges: sets every field from the encoding of {@link Values}, in the type's order. */
  public Event values(byte[] encoded, int offset, int length) {
    return encoded(encoded, offset, length, false);
  }

  /** For bridges: sets only the keys from that encoding, as {@link #emitAsLost} needs. */
  public Event keys(byte[] encoded, int offset, int length) {
    return encoded(encoded, offset, length, true);
  }

  /**
   * Orders this event after whatever was emitted before the tag was taken, in any process.
   *
   * @param tag from {@link Emitter#tag} or {@link CausalTag#parse}. Of several, the latest counts
   */
  public Event after(long tag) {
    if (tag > this.tag) {
      this.tag = tag;
      RecentTags.OF_PROCESS.find(tag, cause);
    }
    return this;
  }

  /**
   * Does the same for a tag in any {@linkplain CausalTag#parse text form}. Null, empty or damaged
   * text orders nothing.
   */
  public Event after(@Nullable CharSequence tag) {
    Tag read = CausalTag.read(tag);
    if (read.timeNs() > this.tag) {
      this.tag = read.timeNs();
      cause.set(read.timeNs(), read.giver());
    }
    return this;
  }

  void forgetTag() {
    tag = Tags.NONE;
    cause.set(Tags.NONE, Tags.NOBODY);
  }

  /**
   * Gives the event's time, in ns since 1970, for an emitter with {@link EmitterBuilder#ownTimes}.
   */
  public Event at(long timeNs) {
    ownNs = Math.max(1, timeNs);
    return this;
  }

  /** Gives the W3C trace ID to show in evidence, as its two halves. */
  public Event trace(long high, long low) {
    traceHigh = high;
    traceLow = low;
    return this;
  }

  /** Gives the W3C trace ID to show in evidence, as 32 hex digits. Anything else is ignored. */
  public Event trace(@Nullable CharSequence traceId) {
    if (traceId == null || traceId.length() != 32) {
      return this;
    }
    for (int i = 0; i < 32; i++) {
      if (!HexFormat.isHexDigit(traceId.charAt(i))) {
        return this;
      }
    }
    return trace(
        HexFormat.fromHexDigitsToLong(traceId, 0, 16),
        HexFormat.fromHexDigitsToLong(traceId, 16, 32));
  }

  /** Stamps the event and puts it in the spool. It does not wait for the cluster or for room. */
  public EmitStatus emit() {
    return finish(false);
  }

  /** Rehearses a drop: treats the event as if the buffer were full. Only its keys need be set. */
  public EmitStatus emitAsLost() {
    return finish(true);
  }

  private EmitStatus finish(boolean lost) {
    if (!isInUse) {
      // Its keys may be the first event's, so the drop has none.
      isInUse = true;
      values.reset(values.type());
      values.fail("emit()", "was called twice on one Event");
    }
    EmitStatus status = Objects.requireNonNull(recorder).record(this, lost);
    isInUse = false;
    ExitHook.stopIfHalting();
    return status;
  }

  private Event encoded(byte[] encoded, int offset, int length, boolean keysOnly) {
    if (offset < 0 || length < 0 || length > encoded.length - offset) {
      values.fail("its encoding", "is outside the array");
    } else {
      values.putEncoded(encoded, offset, offset + length, keysOnly);
    }
    return this;
  }

  private void putDecimal(int index, long millionths) {
    if (!values.is(index, FieldType.DECIMAL)) {
      values.refuse(index, "cannot be set from this kind of number");
    } else if (Values.isDecimal(millionths)) {
      values.putVarint(index, Varints.zigzag(millionths));
    } else {
      values.refuse(index, "is not a decimal under 10^12 with at most 6 places");
    }
  }

  private CharSequence textOf(UUID uuid) {
    StringBuilder text = digits();
    for (int i = 0; i < 32; i++) {
      long half = i < 16 ? uuid.getMostSignificantBits() : uuid.getLeastSignificantBits();
      if (i == 8 || i == 12 || i == 16 || i == 20) {
        text.append('-');
      }
      text.append(HEX_DIGITS.charAt((int) (half >>> (60 - 4 * (i & 15))) & 15));
    }
    return text;
  }

  private StringBuilder digits() {
    if (digits == null) {
      digits = new StringBuilder(36);
    }
    digits.setLength(0);
    return digits;
  }
}
