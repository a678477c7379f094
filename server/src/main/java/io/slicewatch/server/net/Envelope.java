package io.slicewatch.server.net;

import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.runtime.MessageCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A message between nodes, and its frame: a length, the CRC32C of the rest, each actor's kind and
 * ID, and the message as {@link MessageCodec} writes it.
 */
public record Envelope(Address from, Address to, Message message) {
  /** The longest frame. A longer message is a bug in its sender, but no reason to stop the node. */
  static final int MAX_BYTES = 64 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Envelope.class);
  private static final Address.Kind[] KINDS = Address.Kind.values();
  private static final int FIXED_BYTES = Integer.BYTES + 2 * (1 + Long.BYTES);

  /** A frame, in parts so that a message's large arrays need not be copied. */
  record Encoded(byte[] head, List<byte[]> body, int size) {}

  /** Gives null for a message that is longer than a frame. */
  @Nullable Encoded encode() {
    List<byte[]> body = MessageCodec.encodeInParts(message);
    long length = FIXED_BYTES;
    for (byte[] part : body) {
      length += part.length;
    }
    if (length > MAX_BYTES) {
      LOG.error("{} takes {} bytes, and is dropped", message.getClass().getName(), length);
      return null;
    }
    ByteBuffer head = ByteBuffer.allocate(Integer.BYTES + FIXED_BYTES);
    head.putInt((int) length).putInt(0);
    head.put((byte) from.kind().ordinal()).putLong(from.id());
    head.put((byte) to.kind().ordinal()).putLong(to.id());
    CRC32C crc = new CRC32C();
    crc.update(head.array(), 2 * Integer.BYTES, head.capacity() - 2 * Integer.BYTES);
    body.forEach(crc::update);
    head.putInt(Integer.BYTES, (int) crc.getValue());
    return new Encoded(head.array(), body, Integer.BYTES + (int) length);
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
    Message message = MessageCodec.decode(bytes, in.position(), in.remaining());
    return from == null || to == null || message == null ? null : new Envelope(from, to, message);
  }

  private static @Nullable Address readAddress(int node, ByteBuffer in) {
    int kind = Byte.toUnsignedInt(in.get());
    long id = in.getLong();
    return kind < KINDS.length ? new Address(node, KINDS[kind], id) : null;
  }
}
