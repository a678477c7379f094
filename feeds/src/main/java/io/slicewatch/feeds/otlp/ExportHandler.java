package io.slicewatch.feeds.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.opentelemetry.proto.collector.logs.v1.ExportLogsServiceResponse;
import io.slicewatch.feeds.RareWarning;
import io.slicewatch.traces.ExactJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Speaks OTLP over HTTP, in Protobuf and in JSON. */
final class ExportHandler implements HttpHandler {
  private static final Logger LOG = LoggerFactory.getLogger(ExportHandler.class);
  private static final String JSON = "application/json";
  private static final String PROTOBUF = "application/x-protobuf";
  private static final String LOGS = "/v1/logs";
  private static final String SPANS = "/v1/traces";
  private static final int MAX_BODY_BYTES = 16 << 20;
  private static final int READ_BYTES = 16 << 10;

  /** The field of google.rpc.Status that holds the message. */
  private static final int STATUS_MESSAGE = 2;

  private static final class Refusal extends Exception {
    private static final long serialVersionUID = 1;

    final int status;

    Refusal(int status, String message) {
      super(message);
      this.status = status;
    }
  }

  private final @Nullable String token;
  private final LongSupplier clock;
  private final OpenExports open;
  private final Function<List<OtlpRecord>, Receipt> relay;
  private final Semaphore freeBytes = new Semaphore(2 * MAX_BODY_BYTES);
  private final Map<Integer, RareWarning> warningsByStatus = new ConcurrentHashMap<>();

  /** Takes a {@code relay} that returns once the cluster has accepted the records. */
  ExportHandler(
      @Nullable String token,
      LongSupplier clock,
      OpenExports open,
      Function<List<OtlpRecord>, Receipt> relay) {
    this.token = token;
    this.clock = clock;
    this.open = open;
    this.relay = relay;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    String type =
        header(exchange, "Content-Type").split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
    boolean isJson = !type.equals(PROTOBUF);
    exchange.getResponseHeaders().set("Content-Type", isJson ? JSON : PROTOBUF);
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try {
      check(exchange, type);
      open.add(exchange);
      answer(exchange, 200, responseTo(relay(read(exchange, body, isJson)), exchange, isJson));
    } catch (Refusal refusal) {
      if (refusal.status == 503) {
        open.turnAway(exchange);
      }
      String why = String.valueOf(refusal.getMessage());
      warningsByStatus
          .computeIfAbsent(refusal.status, _ -> new RareWarning(LOG))
          .warn("refused a request from " + exchange.getRemoteAddress() + ": " + why);
      answer(exchange, refusal.status, statusOf(why, isJson));
    } finally {
      open.remove(exchange);
      freeBytes.release(body.size());
      exchange.close();
    }
  }

  private void check(HttpExchange exchange, String type) throws Refusal {
    byte[] given = header(exchange, "Authorization").getBytes(UTF_8);
    if (token != null && !MessageDigest.isEqual(given, ("Bearer " + token).getBytes(UTF_8))) {
      throw new Refusal(401, "send the receiver's token, as Authorization: Bearer TOKEN");
    } else if (token == null && !header(exchange, "Origin").isEmpty()) {
      throw new Refusal(403, "a web page may post only to a receiver that has a token");
    } else if (!List.of(LOGS, SPANS).contains(exchange.getRequestURI().getPath())) {
      throw new Refusal(404, "only " + LOGS + " and " + SPANS + " are served");
    } else if (!exchange.getRequestMethod().equals("POST")) {
      throw new Refusal(405, "use POST");
    } else if (!List.of(JSON, PROTOBUF).contains(type)) {
      throw new Refusal(415, "the Content-Type must be " + PROTOBUF + " or " + JSON);
    } else if (!header(exchange, "Content-Encoding").matches("(?i)|identity|gzip")) {
      throw new Refusal(415, "the only compression is gzip");
    }
  }

  /** Each byte that it puts in {@code body} is taken from the free ones. */
  private List<OtlpRecord> read(HttpExchange exchange, ByteArrayOutputStream body, boolean isJson)
      throws Refusal {
    try {
      InputStream input = exchange.getRequestBody();
      if (header(exchange, "Content-Encoding").equalsIgnoreCase("gzip")) {
        input = new GZIPInputStream(input);
      }
      for (byte[] part = input.readNBytes(READ_BYTES);
          part.length > 0;
          part = input.readNBytes(READ_BYTES)) {
        if (body.size() + part.length > MAX_BODY_BYTES) {
          throw new Refusal(413, "a request may have 16 MiB, without its compression");
        } else if (!freeBytes.tryAcquire(part.length)) {
          exchange.getResponseHeaders().set("Retry-After", "1");
          throw new Refusal(503, "too many records are waiting for the cluster");
        }
        body.writeBytes(part);
      }
      ExportReader reader = new ExportReader(isJson, clock.getAsLong());
      return exchange.getRequestURI().getPath().equals(LOGS)
          ? reader.logs(body.toByteArray())
          : reader.spans(body.toByteArray());
    } catch (IOException e) {
      throw new Refusal(400, "this is not an OTLP request: " + e.getMessage());
    }
  }

  private Receipt relay(List<OtlpRecord> records) throws Refusal {
    try {
      return relay.apply(records);
    } catch (RuntimeException e) {
      throw new Refusal(503, "the cluster did not take the records: " + e.getMessage());
    }
  }

  private static String header(HttpExchange exchange, String name) {
    return Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(name), "");
  }

  private static byte[] responseTo(Receipt outcome, HttpExchange exchange, boolean isJson) {
    if (outcome.equals(Receipt.COUNTED)) {
      return isJson ? "{}".getBytes(UTF_8) : new byte[0];
    } else if (isJson) {
      String count =
          exchange.getRequestURI().getPath().equals(LOGS) ? "rejectedLogRecords" : "rejectedSpans";
      return ExactJson.MAPPER.writeValueAsBytes(
          Map.of(
              "partialSuccess",
              Map.of(
                  count, String.valueOf(outcome.rejected()), "errorMessage", outcome.message())));
    }
    // The response for spans has the same fields.
    ExportLogsServiceResponse.Builder response = ExportLogsServiceResponse.newBuilder();
    response
        .getPartialSuccessBuilder()
        .setRejectedLogRecords(outcome.rejected())
        .setErrorMessage(outcome.message());
    return response.build().toByteArray();
  }

  private static byte[] statusOf(String message, boolean isJson) throws IOException {
    if (isJson) {
      return ExactJson.MAPPER.writeValueAsBytes(Map.of("message", message));
    }
    byte[] status = new byte[CodedOutputStream.computeStringSize(STATUS_MESSAGE, message)];
    CodedOutputStream.newInstance(status).writeString(STATUS_MESSAGE, message);
    return status;
  }

  private static void answer(HttpExchange exchange, int status, byte[] body) throws IOException {
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
  }
}
