package io.slicewatch.server.delivery;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/** Posts JSON to every URL of a destination at once. It follows no redirect. */
final class Poster {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(3))
          .build();

  private Poster() {}

  /** Returns once one URL has answered with success. The other requests go on. */
  static void post(
      Destination destination, List<URI> urls, Map<String, String> headers, byte[] body)
      throws IOException, InterruptedException {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    List<String> failures = new CopyOnWriteArrayList<>();
    for (URI url : urls) {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(url).header("Content-Type", "application/json");
      headers.forEach(request::header);
      Optional.ofNullable(destination.authorization())
          .ifPresent(value -> request.header("Authorization", value));
      CompletableFuture<HttpResponse<Void>> call =
          HTTP.sendAsync(
              request.POST(HttpRequest.BodyPublishers.ofByteArray(body)).build(),
              HttpResponse.BodyHandlers.discarding());
      var _ =
          call.copy()
              .orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS)
              .whenComplete((response, error) -> {
                call.cancel(true);
                if (error == null && response.statusCode() / 100 == 2) {
                  outcome.complete("");
                  return;
                }
                failures.add(
                    Destination.shown(url)
                        + (error == null
                            ? " answered " + response.statusCode()
                            : " failed: " + nameOf(error)));
                if (failures.size() == urls.size()) {
                  outcome.complete(String.join("; ", failures));
                }
              });
    }
    try {
      if (!outcome.get().isEmpty()) {
        throw new IOException(outcome.get());
      }
    } catch (ExecutionException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** An exception's message could repeat the URL, which may be secret. */
  private static String nameOf(Throwable error) {
    return Objects.requireNonNullElse(error.getCause(), error).getClass().getSimpleName();
  }
}
