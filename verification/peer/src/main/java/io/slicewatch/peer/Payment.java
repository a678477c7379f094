package io.slicewatch.peer;

import io.slicewatch.bench.Workload;
import java.io.IOException;
import java.io.Serial;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.types.Value;

/** One event, or one promise, in the same fixed layout in Kafka and between Flink's tasks. */
public final class Payment implements Value {
  static final int BYTES = 53;
  static final byte HOLD = 0;
  static final byte CAPTURE = 1;
  static final byte RELEASE = 2;
  static final byte CLOSE = 3;
  static final byte REOPEN = 4;
  static final byte AUDIT = 5;
  static final byte PROMISE = 6;
  static final List<String> TYPES =
      Stream.of("hold", "capture", "release", "close", "reopen", "audit")
          .map(type -> type + Workload.SUFFIX)
          .toList();

  @Serial private static final long serialVersionUID = 1;

  byte type;
  int source;
  long timeNs;
  long accountHigh;
  long accountLow;
  long holdHigh;

  /** In an audit, the number of players. */
  long holdLow;

  long amount;

  static Payment of(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    Payment payment = new Payment();
    payment.type = in.get();
    payment.source = in.getInt();
    payment.timeNs = in.getLong();
    payment.accountHigh = in.getLong();
    payment.accountLow = in.getLong();
    payment.holdHigh = in.getLong();
    payment.holdLow = in.getLong();
    payment.amount = in.getLong();
    return payment;
  }

  byte[] toBytes() {
    ByteBuffer out = ByteBuffer.allocate(BYTES).put(type).putInt(source).putLong(timeNs);
    return out.putLong(accountHigh)
        .putLong(accountLow)
        .putLong(holdHigh)
        .putLong(holdLow)
        .putLong(amount)
        .array();
  }

  PackedKey account() {
    return new PackedKey(accountHigh, accountLow);
  }

  PackedKey hold() {
    return new PackedKey(holdHigh, holdLow);
  }

  @Override
  public void write(DataOutputView out) throws IOException {
    out.write(toBytes());
  }

  @Override
  public void read(DataInputView in) throws IOException {
    type = in.readByte();
    source = in.readInt();
    timeNs = in.readLong();
    accountHigh = in.readLong();
    accountLow = in.readLong();
    holdHigh = in.readLong();
    holdLow = in.readLong();
    amount = in.readLong();
  }
}
