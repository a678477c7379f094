package io.slicewatch.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * An established TLS session outside a pipeline. BoringSSL keeps a half-read record itself, so a
 * connection needs no buffer of its own.
 */
record TlsRecords(ReferenceCountedOpenSslEngine engine) {
  /** A record holds 16 KiB, and this leaves room for a session ticket or a new key before it. */
  private static final int MAX_WRAP_BYTES = 32 << 10;

  static boolean canTakeOver(SslHandler handler) {
    return handler.engine() instanceof ReferenceCountedOpenSslEngine;
  }

  /** Removes a handler from its pipeline, which passes on whatever it has not decrypted. */
  static TlsRecords takeOver(Channel channel, SslHandler handler) {
    ReferenceCountedOpenSslEngine engine = (ReferenceCountedOpenSslEngine) handler.engine();
    engine.retain();
    channel.pipeline().remove(handler);
    return new TlsRecords(engine);
  }

  /** Fills {@code plain} afresh, and returns whether there may be more after that. */
  boolean decrypt(ByteBuf encrypted, ByteBuf plain) throws SSLException {
    SSLEngineResult result = engine.unwrap(readable(encrypted), writable(plain.clear()));
    encrypted.skipBytes(result.bytesConsumed());
    plain.writerIndex(result.bytesProduced());
    if (result.bytesConsumed() + result.bytesProduced() == 0
        && (encrypted.isReadable() || result.getStatus() == SSLEngineResult.Status.CLOSED)) {
      throw new SSLException("the session has ended");
    }
    return encrypted.isReadable() || !plain.isWritable();
  }

  /** Fills {@code encrypted} afresh with all of {@code plain}. */
  ByteBuf encrypt(ByteBuf plain, ByteBuf encrypted) throws SSLException {
    encrypted.clear();
    while (plain.isReadable()) {
      SSLEngineResult result =
          engine.wrap(readable(plain), writable(encrypted.ensureWritable(MAX_WRAP_BYTES)));
      if (result.bytesConsumed() + result.bytesProduced() == 0) {
        throw new SSLException("the session has ended");
      }
      plain.skipBytes(result.bytesConsumed());
      encrypted.writerIndex(encrypted.writerIndex() + result.bytesProduced());
    }
    return encrypted;
  }

  void release() {
    engine.release();
  }

  private static ByteBuffer readable(ByteBuf bytes) {
    return bytes.internalNioBuffer(bytes.readerIndex(), bytes.readableBytes());
  }

  private static ByteBuffer writable(ByteBuf bytes) {
    return bytes.internalNioBuffer(bytes.writerIndex(), bytes.writableBytes());
  }
}
