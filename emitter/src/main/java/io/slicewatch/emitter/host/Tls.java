package io.slicewatch.emitter.host;

import java.nio.ByteBuffer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * The client's side of TLS 1.3, between a connection's queues and its socket. No host name is
 * checked: the cluster's own CA signs only its nodes, and any node will do.
 */
final class Tls {
  /** Larger than any TLS record. Only the sender's thread uses it. */
  private static final ByteBuffer RECORD = ByteBuffer.allocate(40 << 10);

  private final SSLEngine engine;
  private final ByteQueue received = new ByteQueue();

  Tls(SSLContext context, String host, int port) throws SSLException {
    engine = context.createSSLEngine(host, port);
    engine.setUseClientMode(true);
    engine.setEnabledProtocols(new String[] {"TLSv1.3"});
    engine.beginHandshake();
  }

  /** Encrypts as much as the handshake allows, and adds whatever the handshake has to say. */
  void encrypt(ByteQueue plain, ByteQueue encrypted) throws SSLException {
    boolean progress;
    do {
      progress = take(engine.wrap(plain.waiting(), RECORD.clear()), encrypted);
    } while (progress);
    plain.trim();
  }

  /** Decrypts every whole record that has arrived, and returns whether that did anything. */
  boolean decrypt(ByteBuffer arrived, ByteQueue plain) throws SSLException {
    received.add(arrived);
    boolean progress = false;
    while (received.size() > 0 && take(engine.unwrap(received.waiting(), RECORD.clear()), plain)) {
      progress = true;
    }
    received.trim();
    return progress;
  }

  /** Returns whether the node has said that it will send no more. */
  boolean isClosed() {
    return engine.isInboundDone();
  }

  private boolean take(SSLEngineResult result, ByteQueue target) {
    target.add(RECORD.flip());
    boolean progress = result.bytesConsumed() + result.bytesProduced() > 0;
    for (Runnable task = engine.getDelegatedTask();
        task != null;
        task = engine.getDelegatedTask()) {
      task.run();
      progress = true;
    }
    return progress;
  }
}
