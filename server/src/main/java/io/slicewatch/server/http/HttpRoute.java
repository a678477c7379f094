package io.slicewatch.server.http;

import io.slicewatch.server.security.Role;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One method on one path.
 *
 * @param role what a token must allow on a secured node, or null if none is needed
 * @param reservesItself whether the handler calls {@link Call#reserve} for any large answer.
 *     Otherwise room for one like its recent answers is reserved before it runs
 * @param onRefusal adds to a refusal of a request whose token was good when it came
 */
public record HttpRoute(
    String method,
    String path,
    @Nullable Role role,
    int maxBodyBytes,
    Handler handler,
    boolean reservesItself,
    UnaryOperator<Answer> onRefusal) {
  /** Runs on a virtual thread, so it may block. It refuses by throwing {@link HttpFailure}. */
  public interface Handler {
    Answer handle(Call call);
  }

  private static final int SMALL_BODY_BYTES = 4 << 20;
  private static final Set<String> MONITORING_PATHS = Set.of("/metrics", "/healthz", "/readyz");

  /** Health, the console's files and the receipts of events are small, and need no reservation. */
  public HttpRoute(
      String method, String path, @Nullable Role role, int maxBodyBytes, Handler handler) {
    this(
        method,
        path,
        role,
        maxBodyBytes,
        handler,
        role == null || role == Role.EMIT,
        UnaryOperator.identity());
  }

  /** The same route, for a handler that waits long or knows the size of its answers. */
  public HttpRoute reservingItself() {
    return new HttpRoute(method, path, role, maxBodyBytes, handler, true, onRefusal);
  }

  public HttpRoute refusingWith(UnaryOperator<Answer> addition) {
    return new HttpRoute(method, path, role, maxBodyBytes, handler, reservesItself, addition);
  }

  public boolean isOrder() {
    return role != null && role.givesOrders();
  }

  public boolean takesEvents() {
    return path.equals(HttpConnection.EVENTS_PATH);
  }

  /** Whether a node without credentials serves this to every user of its machine. */
  boolean isForEveryLocalUser() {
    return role == Role.EMIT || MONITORING_PATHS.contains(path);
  }

  public static HttpRoute open(String path, Handler handler) {
    return new HttpRoute("GET", path, null, 0, handler);
  }

  public static HttpRoute read(String path, Handler handler) {
    return new HttpRoute("GET", path, Role.READ, 0, handler);
  }

  /** An order that a team may give for itself, and an operator for anyone. */
  public static HttpRoute team(String path, Handler handler) {
    return new HttpRoute("POST", path, Role.TEAM, SMALL_BODY_BYTES, handler);
  }

  public static HttpRoute admin(String path, Handler handler) {
    return new HttpRoute("POST", path, Role.ADMIN, SMALL_BODY_BYTES, handler);
  }
}
