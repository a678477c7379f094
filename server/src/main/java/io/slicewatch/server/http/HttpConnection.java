package io.slicewatch.server.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.slicewatch.server.net.HeldBytes;
import io.slicewatch.server.net.Sockets;
import io.slicewatch.server.security.LocalUser;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP connection, which takes one request at a time.
 *
 * <p>A request is checked by its head, before its body takes any memory. From then on, whatever the
 * connection holds is counted in one share or another of the {@link HttpBudget}. A client gets a
 * minute for each step.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  static final String EVENTS_PATH = "/v1/events";

  private static final long PATIENCE_SECONDS = 60;

  /** Load balancers keep idle connections for up to 600 s, and must be the ones to close them. */
  private static final long IDLE_SECONDS = 620;

  private static final int MAX_PARAMETERS = 64;

  /** With any of these, the events of a post do not count as happening when it began to arrive. */
  private static final List<String> UNSTAMPED = List.of("promise", "close", "on_arrival");

  /** The body of a refused request is read and dropped, so that its sender gets to see why. */
  private static final long MAX_SKIPPED_BYTES = 1L << 30;

  /** How long an unread answer counts as a call's memory, before it is a slow client's. */
  private static final long READING_SECONDS = 2;

  private final HttpService service;
  private final HttpBudget budget;
  private final Channel channel;
  private final Arrivals.Incoming incoming;
  private final RequestDecoder decoder;
  private final HeldBytes.Holder closer;
  private final HeldBytes.Holder bodyDropper = this::dropBody;
  private final ArrivingBody body = new ArrivingBody();
  private @Nullable HttpRequest request;
  private @Nullable HttpRoute route;
  private @Nullable HttpFailure refusal;

  /** What is wrong with the head of a post of events, which is refused only by its handler. */
  private @Nullable HttpFailure flaw;

  private HttpBudget.@Nullable Lease lease;
  private Map<String, List<String>> query = Map.of();
  private long bodyBytes;
  private LocalUser user = LocalUser.UNKNOWN;
  private @Nullable Future<?> timeout;

  HttpConnection(HttpService service, HttpBudget budget, Channel channel) {
    this.service = service;
    this.budget = budget;
    this.channel = channel;
    this.incoming = service.arrivals().watch(channel);
    this.decoder = new RequestDecoder(incoming, this::countWhileWaiting);
    this.closer = () -> Sockets.abort(channel);
  }

  RequestDecoder decoder() {
    return decoder;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    restartTimeout(PATIENCE_SECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (part.decoderResult().isFailure()) {
      refuseBroken(part);
      return;
    }
    if (part instanceof HttpRequest head) {
      begin(head);
    }
    if (part instanceof HttpContent content && request != null) {
      take(content.content());
    }
    if (part instanceof LastHttpContent && request != null) {
      finish(request);
    }
  }

  /** What is not valid HTTP ends the connection. If it may be a post of events, it leaves a gap. */
  private void refuseBroken(HttpObject part) {
    HttpFailure broken =
        HttpFailure.badRequest("this is not valid HTTP, or its head is over 16 KiB");
    if (part.decoderResult().cause() instanceof PrematureChannelClosureException) {
      // Nobody hears an answer, so the client will try again.
      refuseAndClose(broken);
      return;
    }
    if (part instanceof HttpRequest head && decoder.mayBePostOfEvents()) {
      head.setMethod(HttpMethod.POST).headers().remove(HttpHeaderNames.CONTENT_LENGTH);
      HttpUtil.set100ContinueExpected(head, false);
      begin(head.uri().startsWith(EVENTS_PATH) ? head : head.setUri(EVENTS_PATH));
    }
    if (request == null || !isPostOfEvents() || !(refusal == null || refusal.status() == 413)) {
      refuseAndClose(broken);
      return;
    }
    flaw = broken;
    refusal = broken;
    HttpUtil.setKeepAlive(request, false);
    finish(request);
  }

  private void begin(HttpRequest head) {
    restartTimeout(PATIENCE_SECONDS);
    request = head;
    route = null;
    refusal = null;
    flaw = null;
    query = Map.of();
    bodyBytes = 0;
    try {
      QueryStringDecoder uri =
          QueryStringDecoder.builder().maxParams(MAX_PARAMETERS).build(head.uri());
      HttpService.Admitted admitted = service.admit(head, uri.path(), this::isTrustedUser);
      route = admitted.route();
      incoming.limitTo(admitted.types());
      checkSize(HttpUtil.getContentLength(head, 0L));
      query = uri.parameters();
    } catch (IllegalArgumentException malformed) {
      flaw = HttpFailure.badRequest("the address is malformed");
      refusal = isPostOfEvents() ? refusal : flaw;
    } catch (HttpFailure refused) {
      refusal = refused;
    }
    boolean isStamped = isPostOfEvents() && UNSTAMPED.stream().noneMatch(this::isGiven);
    incoming.admit(isStamped, refusal == null && !isGiven("max_delay_ms"));
    if (HttpUtil.is100ContinueExpected(head)) {
      if (refusal != null && isPostOfEvents()) {
        HttpUtil.setKeepAlive(head, false);
        finish(head);
      } else if (refusal != null) {
        refuseAndClose(refusal);
      } else {
        var _ =
            channel.writeAndFlush(
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
    }
  }

  private boolean isGiven(String parameter) {
    return query.containsKey(parameter) && !query.get(parameter).contains("false");
  }

  private void take(ByteBuf bytes) {
    bodyBytes += bytes.readableBytes();
    if (refusal == null) {
      checkSize(bodyBytes);
    }
    if (refusal == null && bytes.isReadable()) {
      body.add(bytes);
      budget.transfers.hold(bodyDropper, channel.eventLoop(), body.heldBytes());
    } else if (refusal != null && bodyBytes > MAX_SKIPPED_BYTES) {
      refuseAndClose(refusal);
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

  private boolean isTrustedUser() {
    if (user == LocalUser.UNKNOWN) {
      user = LocalUser.atOtherEndOf(channel);
    }
    return user == LocalUser.TRUSTED;
  }

  /** While a call runs, its lease counts the connection instead. */
  private void countWhileWaiting() {
    if (lease == null && channel.isActive()) {
      budget.connections.hold(closer, channel.eventLoop(), decoder.heldBytes());
    }
  }

  /** Newer bodies need the room. The rest of this one is skipped, and its sender told to retry. */
  private void dropBody() {
    refusal = HttpBudget.busy();
    releaseBody();
  }

  private void releaseBody() {
    body.clear();
    budget.transfers.release(bodyDropper);
  }

  private void finish(HttpRequest head) {
    decoder.pause();
    cancelTimeout();
    byte[] bytes = body.toBytes();
    request = null;
    releaseBody();
    Arrivals arrivals = service.arrivals();
    Arrivals.Arrival arrival = isPostOfEvents() ? arrivals.read(incoming) : null;
    if (refusal == null && requireNonNull(route).isOrder() && incoming.mayBeAbandoned()) {
      // Its sender may have given the order to another node, and others after it.
      refusal = HttpFailure.unavailable("this node stood still, and the request is too old");
    }
    incoming.end();
    Consumer<Answer> done =
        answer ->
            channel
                .eventLoop()
                .execute(() -> {
                  if (arrival != null) {
                    arrivals.answered(arrival, answer.status());
                  }
                  respond(head, answer);
                });
    try {
      admit(head, bytes, arrival, done);
    } catch (HttpFailure refused) {
      done.accept(refused.answer());
    }
  }

  /**
   * A post of events that is too large or broken still runs, with no body, so that it can leave a
   * gap.
   */
  private void admit(
      HttpRequest head, byte[] bytes, Arrivals.@Nullable Arrival arrival, Consumer<Answer> done) {
    if (refusal == null) {
      try {
        if (isPostOfEvents()) {
          bytes = Compression.undo(bytes, head.headers(), requireNonNull(route).maxBodyBytes());
        }
        lease = leaseFor(bytes);
      } catch (HttpFailure refused) {
        refusal = refused;
      }
    }
    if (refusal != null) {
      if (arrival == null || (refusal.status() != 413 && refusal.status() != 400)) {
        throw refusal;
      }
      bytes = new byte[0];
      lease = leaseFor(bytes);
    }
    budget.connections.release(closer);
    Call call = new Call(query, head.headers(), bytes, requireNonNull(lease));
    service.run(
        requireNonNull(route),
        call.arrived(arrival, refusal != null ? refusal : flaw, refusal == null),
        answer -> {
          if (call.mustNotGet(answer)) {
            Sockets.abort(channel);
          }
          done.accept(answer);
        });
  }

  private HttpBudget.Lease leaseFor(byte[] bytes) {
    long costBytes = decoder.heldBytes() + CallCosts.ofRequest(requireNonNull(route), bytes);
    return budget.admit(route, costBytes);
  }

  private boolean isPostOfEvents() {
    return route != null && route.takesEvents();
  }

  private void respond(HttpRequest head, Answer answer) {
    if (!channel.isActive()) {
      endLease();
      return;
    }
    FullHttpResponse response = toResponse(answer);
    if (head.method().equals(HttpMethod.HEAD)) {
      response = response.replace(Unpooled.EMPTY_BUFFER);
    }
    boolean keepAlive = HttpUtil.isKeepAlive(head);
    HttpUtil.setKeepAlive(response.headers(), head.protocolVersion(), keepAlive);
    restartTimeout(PATIENCE_SECONDS);
    incoming.answered();
    ChannelFuture written = channel.writeAndFlush(response);
    if (!written.isDone()) {
      countUnread(written, answer.body().length);
    }
    Sockets.when(
        written,
        whole -> {
          if (whole && keepAlive) {
            restartTimeout(IDLE_SECONDS);
          }
          endLease();
          budget.transfers.release(closer);
          budget.connections.release(closer);
          if (whole && keepAlive) {
            query = Map.of();
            decoder.resume(channel.pipeline());
          } else {
            Sockets.abort(channel);
          }
        });
  }

  /** A reader that keeps up holds new calls back. One that does not may be closed for them. */
  private void countUnread(ChannelFuture written, int bytes) {
    if (lease != null) {
      lease.keepReserved(bytes);
    }
    Runnable countAsSlow =
        () -> {
          endLease();
          budget.transfers.hold(closer, channel.eventLoop(), bytes + decoder.heldBytes());
        };
    if (lease == null || !lease.covers(bytes)) {
      countAsSlow.run();
    } else {
      Future<?> later = channel.eventLoop().schedule(countAsSlow, READING_SECONDS, SECONDS);
      Sockets.when(written, _ -> later.cancel(false));
    }
  }

  private void endLease() {
    if (lease != null) {
      lease.end();
      lease = null;
    }
  }

  private void refuseAndClose(HttpFailure failure) {
    request = null;
    releaseBody();
    decoder.pause();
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

  private void restartTimeout(long seconds) {
    cancelTimeout();
    timeout = channel.eventLoop().schedule(() -> Sockets.abort(channel), seconds, SECONDS);
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    cancelTimeout();
    incoming.end();
    releaseBody();
    budget.connections.release(closer);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Sockets.abort(channel);
  }
}
