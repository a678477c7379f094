package io.slicewatch.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;

/**
 * Decodes one request at a time, and knows how much memory it holds. Pipelined requests wait as
 * bytes, since decoded they would take thirty times as much.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_LINE_BYTES = 16 << 10;
  private static final int MAX_HEADER_BYTES = 16 << 10;
  private static final int MAX_WAITING_BYTES = 1 << 20;

  /** A socket, its pipeline and their handlers. */
  private static final int CONNECTION_BYTES = 3 << 10;

  /** A header of any length becomes an entry and two strings. */
  private static final int BYTES_PER_LINE = 160;

  /** A head cannot have more lines than this, though a chunked body can. */
  private static final int MAX_LINES = MAX_HEADER_BYTES / 2;

  /** An escape with no digits. */
  private static final String MALFORMED = "%";

  private static final String POST_OF_EVENTS = "POST " + HttpConnection.EVENTS_PATH;

  private final Arrivals.Incoming incoming;
  private final Runnable afterRead;
  private boolean mayBePostOfEvents;
  private boolean paused;
  private int headLines;
  private int headBytes;
  private int largestHeadBytes;

  RequestDecoder(Arrivals.Incoming incoming, Runnable afterRead) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(64 << 10));
    this.incoming = incoming;
    this.afterRead = afterRead;
  }

  /** Stops decoding. Reading stops once the next request has begun, so that it can be dated. */
  void pause() {
    paused = true;
  }

  /** Goes on to the next request, which may have arrived already. */
  void resume(ChannelPipeline pipeline) {
    paused = false;
    incoming.resume();
    headLines = 0;
    headBytes = 0;
    pipeline.channel().config().setAutoRead(true);
    try {
      take(pipeline.context(this), Unpooled.EMPTY_BUFFER);
    } catch (Exception e) {
      pipeline.fireExceptionCaught(e);
    }
  }

  /** Whether the request starts as a post of events does, whatever is wrong with the rest. */
  boolean mayBePostOfEvents() {
    return mayBePostOfEvents;
  }

  /** A space in the address makes it malformed, and leaves the rest of the request readable. */
  @Override
  protected HttpMessage createMessage(String[] line) throws Exception {
    int space = line[2].lastIndexOf(' ');
    return super.createMessage(
        space < 0
            ? line
            : new String[] {line[0], line[1] + MALFORMED, line[2].substring(space + 1)});
  }

  /** The connection's memory, but for a body. Netty keeps a buffer as large as the longest line. */
  long heldBytes() {
    return CONNECTION_BYTES
        + internalBuffer().capacity()
        + 2L * (headBytes + largestHeadBytes)
        + (long) BYTES_PER_LINE * headLines;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    incoming.read();
    take(context, message);
  }

  private void take(ChannelHandlerContext context, Object message) throws Exception {
    super.channelRead(context, message);
    if (paused && actualReadableBytes() > 0) {
      // Posts may be waiting behind whatever this request is.
      incoming.begin();
      incoming.suspend();
      context.channel().config().setAutoRead(false);
    }
    if (actualReadableBytes() > MAX_WAITING_BYTES) {
      throw new TooLongFrameException("too many requests were sent ahead");
    }
    afterRead.run();
  }

  /** Some clients send one after a body. It is not the start of their next request. */
  private static boolean isLineEnd(byte next) {
    return next == '\r' || next == '\n';
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    while ((paused || headBytes == 0)
        && in.isReadable()
        && isLineEnd(in.getByte(in.readerIndex()))) {
      in.skipBytes(1);
    }
    if (paused) {
      return;
    }
    int start = in.readerIndex();
    if (headBytes == 0 && in.isReadable()) {
      int length = Math.min(in.readableBytes(), POST_OF_EVENTS.length());
      mayBePostOfEvents = POST_OF_EVENTS.startsWith(in.toString(start, length, US_ASCII));
      incoming.begin();
    }
    super.decode(context, in, out);
    boolean wasBody =
        !out.isEmpty() && out.getLast() instanceof HttpContent part && part.content().isReadable();
    for (int at = start; !wasBody && at < in.readerIndex(); at++) {
      headLines = Math.min(MAX_LINES, headLines + (in.getByte(at) == '\n' ? 1 : 0));
      headBytes = Math.min(MAX_LINE_BYTES + MAX_HEADER_BYTES, headBytes + 1);
    }
    largestHeadBytes = Math.max(largestHeadBytes, headBytes);
  }
}
