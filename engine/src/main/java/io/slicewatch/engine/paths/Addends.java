package io.slicewatch.engine.paths;

import io.slicewatch.rules.program.Frame;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.Varints;

/** Some events of one key and one entrance, in no order: what {@link Sums} needs of them. */
public final class Addends {
  /** Below this size, a million amounts add up far within a long. */
  static final long MOST = 1L << 37;

  final Entrance entrance;
  final long members;
  long count;
  long sum;
  long least = Long.MAX_VALUE;
  long most = Long.MIN_VALUE;

  /** The index of the field that the lines read, or -1 if they read none. */
  private final int field;

  private final FieldType[] types;

  // The events with the least and the most.
  private byte[] leastBytes = {};
  private byte[] mostBytes = {};
  private int leastAt;
  private int mostAt;

  Addends(Entrance entrance, long members, int field) {
    this.entrance = entrance;
    this.members = members;
    this.field = field;
    this.types = entrance.eventType().fieldTypes();
  }

  /** Takes an event that is neither lost nor late. */
  public void add(byte[] bytes, int fieldsAt) {
    int at = fieldsAt;
    for (int before = 0; before < field; before++) {
      at += Values.length(types[before], bytes, at);
    }
    long amount = field < 0 ? 0 : Varints.readSigned(bytes, at);
    count++;
    sum += amount;
    if (amount < least || amount > most) {
      widen(amount, bytes, fieldsAt);
    }
  }

  private void widen(long amount, byte[] bytes, int fieldsAt) {
    if (amount <= least) {
      least = amount;
      leastBytes = bytes;
      leastAt = fieldsAt;
    }
    if (amount >= most) {
      most = amount;
      mostBytes = bytes;
      mostAt = fieldsAt;
    }
  }

  boolean areSmall() {
    return count < 1 << 20 && least > -MOST && most < MOST;
  }

  /** Gives a frame the event with the least amount, or that with the most. */
  void show(Frame frame, boolean isMost, long timeNs) {
    frame.event(
        entrance.eventType(), isMost ? mostBytes : leastBytes, isMost ? mostAt : leastAt, timeNs);
  }
}
