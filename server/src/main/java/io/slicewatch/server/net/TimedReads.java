package io.slicewatch.server.net;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One thread's reads from sockets on 64-bit Linux, with how long the bytes had waited in the
 * kernel.
 *
 * <p>An emitter's error bound is as wide as its question for the time was long on the way. Without
 * this, the way would include the wait for a busy lane's thread. See journal/node-cost.md.
 */
final class TimedReads {
  private static final int SOL_SOCKET = 1;
  private static final int SO_TIMESTAMPNS = 35;
  private static final int CLOCK_REALTIME = 0;
  private static final int CLOCK_MONOTONIC_RAW = 4;
  private static final int EINTR = 4;
  private static final int EAGAIN = 11;
  private static final long SECOND_NS = 1_000_000_000;

  // Where the fields of a msghdr are, and behind it those of its iovec and its one cmsghdr.
  private static final int MSG_IOV = 16;
  private static final int MSG_IOVLEN = 24;
  private static final int MSG_CONTROL = 32;
  private static final int MSG_CONTROLLEN = 40;
  private static final int IOV_BASE = 56;
  private static final int IOV_LEN = 64;
  private static final int CMSG_LEN = 72;
  private static final int CMSG_TYPE = 84;
  private static final int CMSG_SECONDS = 88;
  private static final int CMSG_NANOSECONDS = 96;
  private static final int END = 104;

  /** A thread is seldom interrupted between two clocks, and hardly ever this often in a row. */
  private static final int MOST_TRIES = 3;

  private static final MethodHandle RECVMSG =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("recvmsg"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT),
              Linker.Option.captureCallState("errno"));

  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG),
              Linker.Option.critical(false));

  private final MemorySegment timespec = Arena.ofAuto().allocate(JAVA_LONG, 2);
  private final MemorySegment errno = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());
  private final ByteBuffer header = ByteBuffer.allocateDirect(END).order(ByteOrder.nativeOrder());
  private final long headerAddress = MemorySegment.ofBuffer(header).address();
  private final WallClockAges ages = new WallClockAges();
  private long waitedNs;

  TimedReads() {
    header.putLong(MSG_IOV, headerAddress + IOV_BASE).putLong(MSG_IOVLEN, 1);
    header.putLong(MSG_CONTROL, headerAddress + CMSG_LEN);
  }

  /** Has the kernel note when each of a socket's packets arrives. */
  static void prepare(Channel channel) {
    channel
        .config()
        .setOption(new IntegerUnixChannelOption("SO_TIMESTAMPNS", SOL_SOCKET, SO_TIMESTAMPNS), 1);
  }

  /** Fills a direct buffer afresh. Returns the bytes read, 0 if none wait, or -1 at the end. */
  int read(int socket, ByteBuf into) throws IOException {
    header.putLong(IOV_BASE, into.memoryAddress()).putLong(IOV_LEN, into.capacity());
    long count;
    do {
      header.putLong(MSG_CONTROLLEN, END - CMSG_LEN).putInt(CMSG_TYPE, 0);
      count = recvmsg(socket);
    } while (count < 0 && errno.get(JAVA_INT, 0) == EINTR);
    if (count < 0 && errno.get(JAVA_INT, 0) != EAGAIN) {
      throw new IOException("a read failed with errno " + errno.get(JAVA_INT, 0));
    }
    into.setIndex(0, (int) Math.max(0, count));
    waitedNs = header.getInt(CMSG_TYPE) == SO_TIMESTAMPNS ? ageOfLastPacket() : 0;
    return count == 0 ? -1 : into.writerIndex();
  }

  /** At least how long all the bytes of the last read had been here. */
  long waitedNs() {
    return waitedNs;
  }

  private long ageOfLastPacket() {
    long stampNs = header.getLong(CMSG_SECONDS) * SECOND_NS + header.getLong(CMSG_NANOSECONDS);
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      long beforeNs = nowNs(CLOCK_MONOTONIC_RAW);
      long wallNs = nowNs(CLOCK_REALTIME);
      long afterNs = nowNs(CLOCK_MONOTONIC_RAW);
      if (afterNs - beforeNs <= WallClockAges.READ_WITHIN_NS) {
        return ages.leastAgeNs(stampNs, wallNs, afterNs);
      }
    }
    return 0;
  }

  private long nowNs(int clock) {
    try {
      CLOCK_GETTIME.invokeExact(clock, timespec.address());
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
    return timespec.getAtIndex(JAVA_LONG, 0) * SECOND_NS + timespec.getAtIndex(JAVA_LONG, 1);
  }

  private long recvmsg(int socket) {
    try {
      return (long) RECVMSG.invokeExact(errno, socket, headerAddress, 0);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
