package io.slicewatch.server.net;

import io.slicewatch.cluster.runtime.ClientListener;
import io.slicewatch.server.process.Fatal;
import io.slicewatch.server.security.AccessToken;
import io.slicewatch.wire.DataFrame;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.WireException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An emitter's connection. It lives on its lane's own thread, so a frame goes from the socket to
 * the lane with no queue and no allocation. An emitter that does not read its replies is closed.
 */
abstract class EmitterConnection extends FrameSplitter implements ClientListener.Client {
  private static final int MAX_UNREAD_BYTES = 4 << 20;

  /** The half-sent frames and unread replies of all emitters, on whatever loops. */
  private static final HeldBytes HELD =
      new HeldBytes(Math.min(Runtime.getRuntime().maxMemory() / 16, 128L << 20));

  private final Listening listening;
  private final @Nullable AccessToken token;

  /** Counted apart from a half-read frame, so that either can be released alone. */
  private final HeldBytes.Holder unreadReplies = () -> abort();

  private ClientListener.@Nullable Connection accepted;
  private boolean closing;
  private boolean hasSpoken;
  private boolean speaksV2;

  EmitterConnection(Listening listening, @Nullable AccessToken token) {
    super(listening.loop, Protocol.MAX_FRAME_BYTES, HELD);
    this.listening = listening;
    this.token = token;
  }

  /** Writes a frame, by the end of this round of the loop. */
  abstract void write(byte[] payload);

  abstract void closeOnceWritten();

  /** Introduces the connection to its listener. */
  final void open() {
    if (listening.isStopped()) {
      close();
      return;
    }
    listening.add(this);
    try {
      accepted = listening.listener.accept(this);
    } catch (RuntimeException | Error e) {
      Fatal.stop("a listener failed to accept a connection", e);
    }
  }

  @Override
  final void frame(byte[] bytes, int offset, int length) {
    loop.countFrame();
    if (!hasSpoken) {
      hasSpoken = true;
      speaksV2 = Request.opensV2(bytes, offset, length);
    }
    try {
      if (accepted != null && !rejectsTypes(bytes, offset, length)) {
        accepted.frame(bytes, offset, length);
      }
    } catch (RuntimeException | Error e) {
      Fatal.stop("a listener failed on a frame", e);
    }
  }

  /**
   * Answers the hello of a source with types that its token does not allow. The emitter keeps its
   * events and tries again, as it does with a revoked token.
   */
  private boolean rejectsTypes(byte[] bytes, int offset, int length) {
    try {
      Reply.Rejected objection = objection(listening, token, bytes, offset, length);
      if (objection != null) {
        send(objection.encode());
      }
      return objection != null;
    } catch (WireException damaged) {
      close();
      return true;
    }
  }

  /** Gives null unless a frame is a hello with types that the token does not allow. */
  static Reply.@Nullable Rejected objection(
      Listening listening, @Nullable AccessToken token, byte[] bytes, int offset, int length) {
    if (token == null
        || token.types().isEmpty()
        || DataFrame.isData(bytes, offset, length)
        || !(Request.decode(bytes, offset, length) instanceof Request.Hello hello)) {
      return null;
    }
    String why = listening.gate.apply(token, hello);
    return why == null ? null : new Reply.Rejected(hello.handle(), Reply.Rejection.BUSY, why);
  }

  @Override
  public final void send(byte[] payload) {
    if (!closing) {
      write(speaksV2 ? Reply.forV2(payload) : payload);
    }
  }

  @Override
  public final void close() {
    if (!closing) {
      closing = true;
      stopReading();
      closeOnceWritten();
    }
  }

  /** Records how much the socket has no room for. */
  final void setUnreadBytes(long bytes) {
    if (bytes == 0) {
      HELD.release(unreadReplies);
    } else if (bytes > MAX_UNREAD_BYTES) {
      abort();
    } else {
      HELD.hold(unreadReplies, loop, bytes);
    }
  }

  final void closeIf(Predicate<AccessToken> revoked) {
    if (token != null && revoked.test(token)) {
      close();
    }
  }

  final void forgetListener() {
    accepted = null;
  }

  @Override
  final void ended() {
    super.ended();
    closing = true;
    setUnreadBytes(0);
    listening.remove(this);
    try {
      if (accepted != null) {
        accepted.closed();
      }
    } catch (RuntimeException | Error e) {
      Fatal.stop("a listener failed on a closed connection", e);
    }
  }
}
