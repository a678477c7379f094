package io.slicewatch.emitter.host;

import java.nio.ByteBuffer;
import java.security.Security;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of TLS 1.3, between a connection's queues and its socket. No host name is
 * checked: the cluster's own CA signs only its nodes, and any node will do.
 *
 * <p>A handshake's arithmetic takes about a millisecond, and after a failover a process may need
 * thousands at once. So it runs on other threads, while the sender's serves the other lanes.
 */
final class Tls {
  /** Larger than any TLS record. Only the sender's thread uses it. */
  private static final ByteBuffer RECORD = ByteBuffer.allocate(40 << 10);

  private static final Executor HANDSHAKES =
      HelperThreads.pool("slicewatch-tls", Math.min(8, Runtime.getRuntime().availableProcessors()));

  private final SSLEngine engine;
  private final Executor senderThread;
  private final Runnable resume;
  private final ByteQueue received = new ByteQueue();
  private boolean busy;
  private boolean finished;
  private volatile boolean abandoned;
  private volatile @Nullable Exception failure;

  /**
   * Starts a handshake.
   *
   * @param ticketName what the session is remembered by. It names the client and not the node, so
   *     that a source can resume at a lane's next primary, and no two sources want the same ticket
   * @param resume runs on the sender's thread when there may be more to encrypt or decrypt
   */
  Tls(SSLContext context, String ticketName, Executor senderThread, Runnable resume) {
    this.engine = context.createSSLEngine(ticketName, 1);
    this.senderThread = senderThread;
    this.resume = resume;
    engine.setUseClientMode(true);
    engine.setSSLParameters(parameters());
    inBackground(engine::beginHandshake);
  }

  private static SSLParameters parameters() {
    SSLParameters parameters = new SSLParameters(null, new String[] {"TLSv1.3"});
    if (Runtime.version().feature() >= 20 && Security.getProvider("SunEC") != null) {
      try {
        // These versions would make a key pair for a second curve too, which no node picks.
        SSLParameters.class
            .getMethod("setNamedGroups", String[].class)
            .invoke(parameters, (Object) new String[] {"x25519"});
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("Java 20 has this method", e);
      }
    }
    return parameters;
  }

  /** Encrypts as much as the handshake allows, and adds whatever the handshake has to say. */
  void encrypt(ByteQueue plain, ByteQueue encrypted) throws SSLException {
    boolean progress = true;
    while (progress && isIdle()) {
      SSLEngineResult result = engine.wrap(plain.waiting(), RECORD.clear());
      boolean handshaking =
          result.getHandshakeStatus() != SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING;
      progress = take(result, encrypted) && (handshaking || plain.size() > 0);
    }
    plain.trim();
  }

  /** Decrypts every whole record that has arrived, and returns whether that did anything. */
  boolean decrypt(ByteBuffer arrived, ByteQueue plain) throws SSLException {
    received.add(arrived);
    boolean progress = false;
    while (isIdle()
        && received.size() > 0
        && take(engine.unwrap(received.waiting(), RECORD.clear()), plain)) {
      progress = true;
    }
    received.trim();
    return progress;
  }

  boolean hasFinishedHandshake() {
    return finished;
  }

  /** Returns whether the node has said that it will send no more. */
  boolean isClosed() {
    return !busy && engine.isInboundDone();
  }

  /** Returns whether bytes that have arrived wait for the handshake's arithmetic. */
  boolean isBusy() {
    return busy;
  }

  /** Spares the arithmetic that is still queued for a connection that has closed. */
  void abandon() {
    abandoned = true;
  }

  private boolean isIdle() throws SSLException {
    Exception cause = failure;
    if (cause != null) {
      throw new SSLException(cause.getMessage(), cause);
    }
    return !busy;
  }

  private boolean take(SSLEngineResult result, ByteQueue target) {
    target.add(RECORD.flip());
    finished |= result.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.FINISHED;
    if (result.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NEED_TASK) {
      inBackground(this::runTasks);
    }
    return result.bytesConsumed() + result.bytesProduced() > 0;
  }

  private void runTasks() {
    for (Runnable task = engine.getDelegatedTask();
        task != null;
        task = engine.getDelegatedTask()) {
      task.run();
    }
  }

  private interface Step {
    void run() throws SSLException;
  }

  private void inBackground(Step step) {
    busy = true;
    HANDSHAKES.execute(() -> {
      try {
        if (!abandoned) {
          step.run();
        }
      } catch (SSLException | RuntimeException e) {
        failure = e;
      }
      senderThread.execute(() -> {
        busy = false;
        resume.run();
      });
    });
  }
}
