package io.slicewatch.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes on a link. A link carries messages one way, from the node that opened it.
 *
 * <p>On the wire: the magic with the version, a 16-bit length, these components, and their CRC32C.
 *
 * @param to negative for whichever node is there
 * @param branch of the sender's map
 * @param folder the ID of the sender's data folder, or 0 if it does not say
 * @param endpoint the sender's, for a receiver that has not heard of it yet
 */
record PeerHello(
    long clusterId,
    long branch,
    long folder,
    int from,
    int to,
    TrafficKind traffic,
    String endpoint) {
  /** {@code 0x8A S W} and the version of the peers' protocol. */
  static final int MAGIC = 0x8A535705;

  /** Comes before a peer's TLS handshake, so that this need not queue behind clients'. */
  static final int BEFORE_TLS = 0x8B535701;

  /** The only answer that a hello can get: another process has the sender's ID. */
  static final byte ID_IS_TAKEN = (byte) 0x8C;

  /**
   * May follow that, with the version of a map that lists the other's folder. Only {@link
   * #ANY_VERSION} proves that the sender has been replaced. Release 0.4.0 gives other versions to a
   * true successor too.
   */
  private static final byte OTHER_IS_LISTED = (byte) 0x8D;

  private static final long ANY_VERSION = Long.MAX_VALUE;

  private static final int FIXED_BYTES = 3 * Long.BYTES + 2 * Integer.BYTES + 1;
  private static final int MAX_BYTES = 512;

  /** The answer to a process that another has replaced. */
  static ByteBuf replaced() {
    return Unpooled.buffer()
        .writeByte(ID_IS_TAKEN)
        .writeByte(OTHER_IS_LISTED)
        .writeLong(ANY_VERSION);
  }

  /** Whether what follows {@link #ID_IS_TAKEN} is the rest of that answer. */
  static boolean saysReplaced(ByteBuf rest) {
    return rest.isReadable(1 + Long.BYTES)
        && rest.readByte() == OTHER_IS_LISTED
        && rest.readLong() == ANY_VERSION;
  }

  PeerHello with(long newBranch, int newTo) {
    return new PeerHello(clusterId, newBranch, folder, from, newTo, traffic, endpoint);
  }

  /** Whether this cannot be the process with some folder and address, nor a later one of those. */
  boolean isOtherThan(long otherFolder, String otherEndpoint) {
    return !endpoint.equals(otherEndpoint)
        || (folder != otherFolder && folder != 0 && otherFolder != 0);
  }

  /**
   * Whether some first bytes are a hello of a cluster in another version, which all begin alike.
   */
  static boolean isOfOtherVersion(ByteBuf in, long clusterId) {
    int magic = in.getInt(in.readerIndex());
    int headerBytes = Integer.BYTES + Short.BYTES;
    return magic != MAGIC
        && magic >>> 8 == MAGIC >>> 8
        && in.readableBytes() >= headerBytes + Long.BYTES
        && in.getLong(in.readerIndex() + headerBytes) == clusterId;
  }

  ByteBuf encode() {
    ByteBuf body = Unpooled.buffer();
    body.writeLong(clusterId)
        .writeLong(branch)
        .writeLong(folder)
        .writeInt(from)
        .writeInt(to)
        .writeByte(traffic.ordinal());
    body.writeCharSequence(endpoint, UTF_8);
    ByteBuf hello = Unpooled.buffer().writeInt(MAGIC).writeShort(body.readableBytes());
    int checksum = checksum(body);
    return hello.writeBytes(body).writeInt(checksum);
  }

  /**
   * Takes a hello off the front of a buffer, or returns null if it has not all arrived.
   *
   * @throws IllegalArgumentException if it is damaged
   */
  static @Nullable PeerHello read(ByteBuf in) {
    int headerBytes = Integer.BYTES + Short.BYTES;
    if (in.readableBytes() < headerBytes) {
      return null;
    }
    int length = in.getUnsignedShort(in.readerIndex() + Integer.BYTES);
    if (length < FIXED_BYTES || length > MAX_BYTES) {
      throw new IllegalArgumentException("a peer's hello has a wrong length");
    }
    if (in.readableBytes() < headerBytes + length + Integer.BYTES) {
      return null;
    }
    ByteBuf body = in.skipBytes(headerBytes).readSlice(length);
    int traffic = body.getUnsignedByte(FIXED_BYTES - 1);
    if (checksum(body) != in.readInt() || traffic >= TrafficKind.values().length) {
      throw new IllegalArgumentException("a peer's hello is damaged");
    }
    return new PeerHello(
        body.readLong(),
        body.readLong(),
        body.readLong(),
        body.readInt(),
        body.readInt(),
        TrafficKind.values()[traffic],
        body.skipBytes(1).toString(UTF_8));
  }

  private static int checksum(ByteBuf bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.nioBuffer());
    return (int) crc.getValue();
  }
}
