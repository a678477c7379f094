package io.slicewatch.server.delivery;

import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;

import java.net.ConnectException;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.UnresolvedAddressException;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Posts JSON to every URL of a destination at once. It follows no redirect. */
final class JsonPoster {
  static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final long MOST_PAGE_BYTES = 2 << 20;

  /** A wrong {@code Retry-After} must not hold back alerts for hours. */
  private static final Duration LONGEST_RETRY_AFTER = Duration.ofMinutes(5);

  private static final HttpClient HTTP =
      UnderscoredHosts.clientBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(3))
          .build();

  private final List<URI> urls;
  private final @Nullable String authorization;
  private final boolean isConfined;
  private volatile Duration receiverIsAhead = Duration.ZERO;
  private volatile long quietUntilNs = System.nanoTime();

  JsonPoster(Destination destination, List<URI> urls) {
    this(urls, destination.authorization(), destination.isConfined());
  }

  /** If it is confined, it posts to none of the {@link LocalAddresses}. */
  JsonPoster(List<URI> urls, @Nullable String authorization, boolean isConfined) {
    this.isConfined = isConfined;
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
    TimeUnit.NANOSECONDS.sleep(quietUntilNs - System.nanoTime());
    BlockingQueue<Optional<PostFailure>> outcomes = new LinkedBlockingQueue<>();
    for (URI url : urls) {
      HttpRequest.Builder request;
      try {
        request = requestTo(url);
      } catch (PostFailure failure) {
        outcomes.add(Optional.of(failure));
        continue;
      }
      request.header("Content-Type", "application/json");
      headers.forEach(request::header);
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
    quietUntilNs =
        System.nanoTime()
            + failures.stream().mapToLong(one -> one.retryAfter.toNanos()).min().orElseThrow();
    throw new PostFailure(
        failures.stream().map(PostFailure::getMessage).sorted().collect(Collectors.joining("; ")),
        failures.stream()
            .max(Comparator.comparing(PostFailure::isRefusal).thenComparingInt(one -> one.status))
            .orElseThrow()
            .status);
  }

  /** Gets a page of the same destination. That gives an empty text if it fails. */
  CompletableFuture<String> get(URI url) {
    try {
      CompletableFuture<HttpResponse<String>> call =
          HTTP.sendAsync(
              requestTo(url).build(),
              HttpResponse.BodyHandlers.limiting(
                  HttpResponse.BodyHandlers.ofString(), MOST_PAGE_BYTES));
      return call.copy()
          .orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS)
          .handle((answer, error) -> {
            call.cancel(true);
            return error == null && answer.statusCode() == 200 ? answer.body() : "";
          });
    } catch (PostFailure _) {
      return CompletableFuture.completedFuture("");
    }
  }

  private HttpRequest.Builder requestTo(URI url) throws PostFailure {
    try {
      InetAddress[] checked = isConfined ? UnderscoredHosts.addressesOf(url) : new InetAddress[0];
      if (LocalAddresses.include(checked)) {
        throw new PostFailure(
            Destination.shown(url) + " " + LocalAddresses.REFUSAL, PostFailure.UNREACHABLE);
      }
      HttpRequest.Builder request =
          isConfined
              ? UnderscoredHosts.requestTo(url, checked[0])
              : UnderscoredHosts.requestTo(url);
      return authorization == null ? request : request.header("Authorization", authorization);
    } catch (UnknownHostException e) {
      throw failure(url, new CompletionException(e)).orElseThrow();
    }
  }

  private Optional<PostFailure> outcomeOf(URI url, HttpResponse.ResponseInfo response) {
    response.headers().firstValue("Date").ifPresent(this::learnTime);
    int status = response.statusCode();
    return status / 100 == 2
        ? Optional.empty()
        : Optional.of(
            new PostFailure(
                Destination.shown(url) + " answered " + status, status, retryAfter(response)));
  }

  /** The header has seconds, or a date by the receiver's clock. */
  private Duration retryAfter(HttpResponse.ResponseInfo response) {
    String text = response.headers().firstValue("Retry-After").orElse("0");
    try {
      Duration asked =
          text.matches("[0-9]{1,18}")
              ? Duration.ofSeconds(Long.parseLong(text))
              : Duration.between(receiversTime(), RFC_1123_DATE_TIME.parse(text, Instant::from));
      return Duration.ofSeconds(Math.clamp(asked.toSeconds(), 0, LONGEST_RETRY_AFTER.toSeconds()));
    } catch (DateTimeParseException malformed) {
      return Duration.ZERO;
    }
  }

  private void learnTime(String date) {
    try {
      receiverIsAhead =
          Duration.between(Instant.now(), RFC_1123_DATE_TIME.parse(date, Instant::from));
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
            || cause instanceof UnknownHostException
            || cause instanceof HttpConnectTimeoutException
            || cause instanceof SSLHandshakeException;
    return Optional.of(
        new PostFailure(
            Destination.shown(url) + " failed: " + reasonOf(cause),
            unreachable ? PostFailure.UNREACHABLE : PostFailure.NO_ANSWER));
  }

  private static String reasonOf(Throwable error) {
    List<Throwable> causes = Stream.iterate(error, Objects::nonNull, Throwable::getCause).toList();
    for (Throwable cause : causes.reversed()) {
      String reason =
          switch (cause) {
            case UnresolvedAddressException _, UnknownHostException _ ->
                "its name does not resolve";
            case CertificateExpiredException _ -> "its certificate has expired";
            case CertificateNotYetValidException _ -> "its certificate is not valid yet";
            case CertPathBuilderException _, CertPathValidatorException _ ->
                "its certificate is not trusted";
            case CertificateException _ when String.valueOf(cause.getMessage()).startsWith("No ") ->
                "its certificate is for another name";
            // These messages are the protocol's alerts, and hold no part of the request.
            case SSLException _ -> "TLS: " + cause.getMessage();
            default -> null;
          };
      if (reason != null) {
        return reason;
      }
    }
    return error.getClass().getSimpleName();
  }
}
