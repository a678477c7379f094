package io.slicewatch.server.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.slicewatch.server.net.HeldBytes;
import io.slicewatch.server.net.IoLoop;
import io.slicewatch.server.net.Sockets;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP connection, which takes one request at a time.
 *
 * <p>A request is checked by its head, before its body takes any memory. Half-sent bodies and
 * unread answers count among the loop's {@link HeldBytes}, and a client gets a minute for each
 * step.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final long PATIENCE_SECONDS = 60;

  /** The body of a refused request is read and dropped, so that its sender gets to see why. */
  private static final long MAX_SKIPPED_BYTES = 1L << 30;

  private final HttpService service;
  private final HeldBytes.Holder holder;
  private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
  private @Nullable HttpRequest request;
  private @Nullable Route route;
  private @Nullable HttpFailure refusal;
  private Map<String, List<String>> query = Map.of();
  private long bodyBytes;
  private @Nullable Future<?> timeout;

  HttpConnection(HttpService service, Channel channel) {
    this.service = service;
    this.holder = () -> Sockets.abort(channel);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    restartTimeout(context.channel());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    Channel channel = context.channel();
    if (part.decoderResult().isFailure()) {
      refuseAndClose(
          channel, HttpFailure.badRequest("this is not valid HTTP, or its head is over 16 KiB"));
      return;
    }
    if (part instanceof HttpRequest head) {
      begin(channel, head);
    }
    if (part instanceof HttpContent content && request != null) {
      take(channel, content.content());
    }
    if (part instanceof LastHttpContent && request != null) {
      finish(channel, request);
    }
  }

  private void begin(Channel channel, HttpRequest head) {
    restartTimeout(channel);
    request = head;
    refusal = null;
    bodyBytes = 0;
    try {
      QueryStringDecoder uri = new QueryStringDecoder(head.uri());
      query = uri.parameters();
      route = service.admit(head, uri.path());
      checkSize(HttpUtil.getContentLength(head, 0L));
    } catch (IllegalArgumentException malformed) {
      refusal = HttpFailure.badRequest("the address is malformed");
    } catch (HttpFailure refused) {
      refusal = refused;
    }
    if (HttpUtil.is100ContinueExpected(head)) {
      if (refusal != null) {
        refuseAndClose(channel, refusal);
      } else {
        var _ =
            channel.writeAndFlush(
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
    }
  }

  private void take(Channel channel, ByteBuf bytes) {
    bodyBytes += bytes.readableBytes();
    if (refusal == null) {
      checkSize(bodyBytes);
    }
    if (refusal == null && bytes.isReadable()) {
      body.writeBytes(ByteBufUtil.getBytes(bytes));
      IoLoop.of(channel).held().hold(holder, bodyBytes);
    } else if (refusal != null && bodyBytes > MAX_SKIPPED_BYTES) {
      refuseAndClose(channel, refusal);
    }
  }

  private void checkSize(long bytes) {
    int maxBytes = requireNonNull(route).maxBodyBytes();
    if (bytes > maxBytes) {
      refusal =
          new HttpFailure(
              413, "the body may be at most " + maxBytes + " bytes", Map.of("max_bytes", maxBytes));
    }
  }

  private void finish(Channel channel, HttpRequest head) {
    channel.config().setAutoRead(false);
    cancelTimeout();
    Call call = new Call(query, head.headers(), body.toByteArray());
    request = null;
    body = new ByteArrayOutputStream(0);
    IoLoop.of(channel).held().release(holder);
    Consumer<Answer> done =
        answer -> channel.eventLoop().execute(() -> respond(channel, head, answer));
    if (refusal != null) {
      done.accept(refusal.answer());
    } else {
      service.run(requireNonNull(route), call, done);
    }
  }

  private void respond(Channel channel, HttpRequest head, Answer answer) {
    if (!channel.isActive()) {
      return;
    }
    FullHttpResponse response = toResponse(answer);
    boolean keepAlive = HttpUtil.isKeepAlive(head);
    HttpUtil.setKeepAlive(response.headers(), head.protocolVersion(), keepAlive);
    restartTimeout(channel);
    HeldBytes held = IoLoop.of(channel).held();
    ChannelFuture written = channel.writeAndFlush(response);
    if (!written.isDone()) {
      held.hold(holder, answer.body().length);
    }
    Sockets.when(
        written,
        whole -> {
          held.release(holder);
          if (whole && keepAlive) {
            channel.config().setAutoRead(true);
          } else {
            Sockets.abort(channel);
          }
        });
  }

  private void refuseAndClose(Channel channel, HttpFailure failure) {
    request = null;
    channel.config().setAutoRead(false);
    FullHttpResponse response = toResponse(failure.answer());
    HttpUtil.setKeepAlive(response, false);
    Sockets.writeLast(channel, response);
  }

  private static FullHttpResponse toResponse(Answer answer) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(answer.status()),
            Unpooled.wrappedBuffer(answer.body()));
    HttpHeaders headers = response.headers();
    headers.set("Content-Type", answer.contentType());
    headers.setInt("Content-Length", answer.body().length);
    headers.set("Cache-Control", "no-store");
    headers.set("X-Content-Type-Options", "nosniff");
    answer.headers().forEach(headers::set);
    return response;
  }

  private void restartTimeout(Channel channel) {
    cancelTimeout();
    timeout = channel.eventLoop().schedule(() -> Sockets.abort(channel), PATIENCE_SECONDS, SECONDS);
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    cancelTimeout();
    IoLoop.of(context.channel()).held().release(holder);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Sockets.abort(context.channel());
  }
}
