package io.slicewatch.server.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Codec;
import io.slicewatch.cluster.runtime.Message;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A message between nodes, and its frame: a length, the CRC32C of the rest, each actor's kind and
 * ID, the message's type name behind a length byte, and the message in CBOR.
 */
public record Envelope(Address from, Address to, Message message) {
  /** The longest frame. A longer message is a bug in its sender, but no reason to stop the node. */
  static final int MAX_BYTES = 64 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Envelope.class);
  private static final Address.Kind[] KINDS = Address.Kind.values();
  private static final int FIXED_BYTES = Integer.BYTES + 2 * (1 + Long.BYTES) + 1;

  /** An encoded message, in two parts so that the body need not be copied behind the head. */
  record Encoded(byte[] head, byte[] body) {
    int size() {
      return head.length + body.length;
    }
  }

  /** Gives null for a message that is longer than a frame. */
  @Nullable Encoded encode() {
    byte[] type = Codec.typeName(message).getBytes(US_ASCII);
    byte[] body = Codec.encode(message);
    int length = FIXED_BYTES + type.length + body.length;
    if (length > MAX_BYTES) {
      LOG.error("{} takes {} bytes, and is dropped", Codec.typeName(message), length);
      return null;
    }
    ByteBuffer head = ByteBuffer.allocate(Integer.BYTES + FIXED_BYTES + type.length);
    head.putInt(length).putInt(0);
    head.put((byte) from.kind().ordinal()).putLong(from.id());
    head.put((byte) to.kind().ordinal()).putLong(to.id());
    head.put((byte) type.length).put(type);
    CRC32C crc = new CRC32C();
    crc.update(head.array(), 2 * Integer.BYTES, head.capacity() - 2 * Integer.BYTES);
    crc.update(body);
    return new Encoded(head.putInt(Integer.BYTES, (int) crc.getValue()).array(), body);
  }

  /**
   * Decodes a frame's payload, or returns null for a message that only a newer version knows.
   *
   * @throws IllegalArgumentException if it is damaged
   */
  static @Nullable Envelope decode(PeerHello link, byte[] bytes, int offset, int length) {
    ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
    CRC32C crc = new CRC32C();
    if (length >= FIXED_BYTES) {
      crc.update(bytes, offset + Integer.BYTES, length - Integer.BYTES);
    }
    if (length < FIXED_BYTES || in.getInt() != (int) crc.getValue()) {
      throw new IllegalArgumentException("a frame from node " + link.from() + " is damaged");
    }
    Address from = readAddress(link.from(), in);
    Address to = readAddress(link.to(), in);
    int typeBytes = Byte.toUnsignedInt(in.get());
    Class<? extends Message> type =
        Codec.messageType(new String(bytes, in.position(), typeBytes, US_ASCII));
    if (from == null || to == null || type == null) {
      return null;
    }
    return new Envelope(
        from, to, Codec.decode(bytes, in.position() + typeBytes, in.remaining() - typeBytes, type));
  }

  private static @Nullable Address readAddress(int node, ByteBuffer in) {
    int kind = Byte.toUnsignedInt(in.get());
    long id = in.getLong();
    return kind < KINDS.length ? new Address(node, KINDS[kind], id) : null;
  }
}
