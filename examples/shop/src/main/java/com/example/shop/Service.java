package com.example.shop;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.api.baggage.propagation.W3CBaggagePropagator;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.Scope;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.slicewatch.opentelemetry.Causality;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** HTTP in and out, with the context propagation that a web framework would provide. */
final class Service {
  /** Acts on one order, and says whether it could. */
  interface Handler {
    boolean handle(String order) throws IOException;
  }

  private static final TextMapGetter<Headers> HEADERS =
      new TextMapGetter<>() {
        @Override
        @SuppressWarnings("deprecation")
        public Iterable<String> keys(Headers headers) {
          return headers.keySet();
        }

        @Override
        public String get(Headers headers, String name) {
          return headers.getFirst(name);
        }
      };

  private final HttpClient client = HttpClient.newHttpClient();
  private final HttpServer server;
  private final TextMapPropagator propagator;

  Service(Causality causality, int port) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    propagator =
        causality.propagator(
            TextMapPropagator.composite(
                W3CTraceContextPropagator.getInstance(), W3CBaggagePropagator.getInstance()));
  }

  void on(String prefix, Handler handler) {
    server.createContext(
        prefix,
        exchange -> {
          Context context = propagator.extract(Context.root(), exchange.getRequestHeaders(), HEADERS);
          try (exchange;
              Scope scope = context.makeCurrent()) {
            String order = exchange.getRequestURI().getRawPath().substring(prefix.length());
            exchange.sendResponseHeaders(handler.handle(order) ? 204 : 409, -1);
          }
        });
  }

  boolean call(String url) throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url)).POST(HttpRequest.BodyPublishers.noBody());
    propagator.inject(Context.current(), request, HttpRequest.Builder::header);
    try {
      return client.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode() == 204;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    }
  }

  void start() {
    server.start();
    System.out.println("listening on " + server.getAddress().getPort());
  }
}
