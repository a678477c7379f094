package io.slicewatch.server.delivery;

import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Posts JSON to every URL of a destination at once. It follows no redirect. */
final class Poster {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(3))
          .build();

  private final List<URI> urls;
  private final @Nullable String authorization;
  private volatile Duration receiverIsAhead = Duration.ZERO;

  Poster(List<URI> urls, @Nullable String authorization) {
    this.urls = urls;
    this.authorization = authorization;
  }

  /**
   * The time on the receiver's clock, going by the {@code Date} of its last answer. It may be a
   * second or two early. Until there is one, this is the node's own wall clock.
   */
  Instant receiversTime() {
    return Instant.now().plus(receiverIsAhead);
  }

  /** Returns once one URL has answered with success. The other requests go on. */
  void post(Map<String, String> headers, byte[] body) throws PostFailure, InterruptedException {
    BlockingQueue<Optional<PostFailure>> outcomes = new LinkedBlockingQueue<>();
    for (URI url : urls) {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(url).header("Content-Type", "application/json");
      headers.forEach(request::header);
      Optional.ofNullable(authorization).ifPresent(value -> request.header("Authorization", value));
      // The head decides, whatever becomes of the body.
      CompletableFuture<Optional<PostFailure>> outcome = new CompletableFuture<>();
      CompletableFuture<HttpResponse<Void>> call =
          HTTP.sendAsync(
              request.POST(HttpRequest.BodyPublishers.ofByteArray(body)).build(),
              head -> {
                outcome.complete(outcomeOf(url, head));
                return HttpResponse.BodySubscribers.discarding();
              });
      var _ =
          call.copy()
              .orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS)
              .whenComplete((_, error) -> {
                call.cancel(true);
                if (error != null) {
                  outcome.complete(failure(url, error));
                }
              });
      var _ = outcome.thenAccept(outcomes::add);
    }
    List<PostFailure> failures = new ArrayList<>();
    while (failures.size() < urls.size()) {
      Optional<PostFailure> failure = outcomes.take();
      if (failure.isEmpty()) {
        return;
      }
      failures.add(failure.get());
    }
    throw new PostFailure(
        failures.stream().map(PostFailure::getMessage).sorted().collect(Collectors.joining("; ")),
        failures.stream()
            .max(Comparator.comparing(PostFailure::isRefusal).thenComparingInt(one -> one.status))
            .orElseThrow()
            .status);
  }

  private Optional<PostFailure> outcomeOf(URI url, HttpResponse.ResponseInfo response) {
    response.headers().firstValue("Date").ifPresent(this::learnTime);
    int status = response.statusCode();
    return status / 100 == 2
        ? Optional.empty()
        : Optional.of(new PostFailure(Destination.shown(url) + " answered " + status, status));
  }

  private void learnTime(String date) {
    try {
      receiverIsAhead =
          Duration.between(
              Instant.now(), DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from));
    } catch (DateTimeParseException malformed) {
      receiverIsAhead = Duration.ZERO;
    }
  }

  /** An exception's message could repeat the URL, which may be secret. */
  private static Optional<PostFailure> failure(URI url, Throwable error) {
    Throwable cause = Objects.requireNonNullElse(error.getCause(), error);
    // The client gives no head, and no other sign, for a 204 that announces a body.
    if (String.valueOf(cause.getMessage()).endsWith("with 204 response")) {
      return Optional.empty();
    }
    boolean unreachable =
        cause instanceof ConnectException
            || cause instanceof HttpConnectTimeoutException
            || cause instanceof SSLHandshakeException;
    return Optional.of(
        new PostFailure(
            Destination.shown(url) + " failed: " + cause.getClass().getSimpleName(),
            unreachable ? PostFailure.UNREACHABLE : PostFailure.NO_ANSWER));
  }
}
