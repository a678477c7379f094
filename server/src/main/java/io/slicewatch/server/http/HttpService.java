package io.slicewatch.server.http;

import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.slicewatch.server.security.AccessToken;
import io.slicewatch.server.security.Guard;
import io.slicewatch.server.security.Role;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's routes, and the checks that come before any of them.
 *
 * <p>A node without credentials listens on loopback. There the dangers are the machine's other
 * users, and a browser that some other site steers. So it asks the kernel who is calling, and
 * refuses a foreign {@code Origin}, and a {@code Host} that is not a loopback name, which is how a
 * rebound DNS name shows. A secured node asks for a token instead of the {@code Host}.
 */
public final class HttpService {
  private static final Logger LOG = LoggerFactory.getLogger(HttpService.class);
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile(
          "(localhost\\.?|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?", Pattern.CASE_INSENSITIVE);
  private static final String BEARER = "Bearer ";

  /** Left alone, the kernel would take megabytes of answers for each client that does not read. */
  private static final int SEND_BUFFER_BYTES = 128 << 10;

  private final List<HttpRoute> routes;
  private final @Nullable Guard guard;
  private final BiConsumer<HttpRoute, @Nullable AccessToken> catchUp;
  private final HttpBudget budget;
  private final Arrivals arrivals;
  private final CallCosts costs = new CallCosts();

  /**
   * Makes the service.
   *
   * @param catchUp brings the guard's revocations up to date for a route, or refuses. It may block
   */
  public HttpService(
      List<HttpRoute> routes,
      @Nullable Guard guard,
      BiConsumer<HttpRoute, @Nullable AccessToken> catchUp,
      HttpBudget budget,
      Arrivals arrivals) {
    this.routes = List.copyOf(routes);
    this.guard = guard;
    this.catchUp = catchUp;
    this.budget = budget;
    this.arrivals = arrivals;
  }

  Arrivals arrivals() {
    return arrivals;
  }

  /** Makes a connection speak HTTP. */
  public void install(ChannelPipeline pipeline) {
    pipeline.channel().config().setOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
    HttpConnection connection = new HttpConnection(this, budget, pipeline.channel());
    pipeline.addLast(connection.decoder(), new HttpResponseEncoder(), connection);
  }

  /** Finds the route of a request whose body has yet to come, or refuses it. */
  Admitted admit(HttpRequest request, String path, BooleanSupplier isTrustedUser) {
    checkSite(request.headers());
    List<HttpRoute> atPath = routes.stream().filter(route -> route.path().equals(path)).toList();
    if (atPath.isEmpty()) {
      throw new HttpFailure(404, "there is nothing at this path; /v1/openapi.json lists the paths");
    }
    String method = request.method().equals(HttpMethod.HEAD) ? "GET" : request.method().name();
    HttpRoute route =
        atPath.stream()
            .filter(candidate -> candidate.method().equals(method))
            .findFirst()
            .orElseThrow(() ->
                new HttpFailure(
                    405,
                    "this path takes "
                        + atPath.stream()
                            .map(HttpRoute::method)
                            .collect(Collectors.joining(" or "))));
    AccessToken token = checkToken(request.headers(), route.role());
    if (guard == null && !route.isForEveryLocalUser() && !isTrustedUser.getAsBoolean()) {
      throw new HttpFailure(
          403,
          "a node without credentials serves this only to the user who runs it, and to root."
              + " For other users, secure the cluster: see 'slicewatch credentials create'");
    }
    return new Admitted(route, token == null ? List.of() : token.types());
  }

  /** A request's route, and the event types that its client is limited to, if any. */
  record Admitted(HttpRoute route, List<String> types) {}

  /** Runs a route's handler in the background. */
  void run(HttpRoute route, Call call, Consumer<Answer> done) {
    Thread.startVirtualThread(() -> done.accept(answer(route, call)));
  }

  private Answer answer(HttpRoute route, Call call) {
    try {
      if (route.role() != null) {
        catchUp.accept(route, checkToken(call.headers(), route.role()));
      }
      call.setToken(checkToken(call.headers(), route.role()));
      Answer answer = handle(route, call);
      if (route.role() == Role.READ) {
        // A long poll may have outlasted its token.
        checkToken(call.headers(), Role.READ);
      }
      return answer;
    } catch (HttpFailure refusal) {
      return refusal.status() == 401 ? refusal.answer() : route.onRefusal().apply(refusal.answer());
    } catch (RuntimeException | StackOverflowError bug) {
      LOG.error("{} {} failed", route.method(), route.path(), bug);
      return new HttpFailure(500, "this is a bug in Slicewatch; see the node's log").answer();
    }
  }

  private Answer handle(HttpRoute route, Call call) {
    if (route.reservesItself()) {
      return route.handler().handle(call);
    }
    call.reserve(costs.ofAnswer(route));
    Answer answer = route.handler().handle(call);
    costs.answered(route, answer);
    return answer;
  }

  private void checkSite(HttpHeaders headers) {
    String host = headers.get(HttpHeaderNames.HOST, "localhost");
    if (guard == null && !LOOPBACK_HOST.matcher(host).matches()) {
      throw new HttpFailure(403, "a node without credentials answers only to a loopback Host");
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null
        && !origin.equalsIgnoreCase((guard == null ? "http://" : "https://") + host)) {
      throw new HttpFailure(403, "requests from other sites are refused");
    }
  }

  private @Nullable AccessToken checkToken(HttpHeaders headers, @Nullable Role needed) {
    if (guard == null || needed == null) {
      return null;
    }
    String given = headers.get(HttpHeaderNames.AUTHORIZATION, "");
    if (!given.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw new HttpFailure(401, "this needs a token: send 'Authorization: Bearer TOKEN'");
    }
    AccessToken token = guard.check(given.substring(BEARER.length()).strip());
    if (token == null) {
      throw new HttpFailure(401, "the token is not this cluster's, or has been revoked");
    }
    if (!token.role().includes(needed)) {
      String wanted = needed == Role.TEAM ? "admin or team" : needed.word();
      throw new HttpFailure(
          403, "this needs a token for " + wanted + ", not one for " + token.role().word());
    }
    return token;
  }
}
