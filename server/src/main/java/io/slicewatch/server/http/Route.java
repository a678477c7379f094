package io.slicewatch.server.http;

import io.slicewatch.server.security.Role;
import org.jspecify.annotations.Nullable;

/**
 * One method on one path.
 *
 * @param role what a token must allow on a secured node, or null if none is needed
 */
public record Route(
    String method, String path, @Nullable Role role, int maxBodyBytes, Handler handler) {
  /** Runs on a virtual thread, so it may block. It refuses by throwing {@link HttpFailure}. */
  public interface Handler {
    Answer handle(Call call);
  }

  private static final int SMALL_BODY_BYTES = 4 << 20;

  public static Route open(String path, Handler handler) {
    return new Route("GET", path, null, 0, handler);
  }

  public static Route read(String path, Handler handler) {
    return new Route("GET", path, Role.READ, 0, handler);
  }

  public static Route admin(String path, Handler handler) {
    return new Route("POST", path, Role.ADMIN, SMALL_BODY_BYTES, handler);
  }
}
