package io.slicewatch.server.api;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Revokes tokens. Each revocation is one of the values in the cluster's settings. */
public final class TokenRoutes {
  record Revoke(@Nullable String id) {}

  private static final String REVOKED = "revoked-token/";

  private final ClusterAccess cluster;

  TokenRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  /** The IDs of the revoked tokens. */
  public static Set<String> revokedIn(Settings settings) {
    return settings.values().keySet().stream()
        .filter(key -> key.startsWith(REVOKED))
        .map(key -> key.substring(REVOKED.length()))
        .collect(Collectors.toSet());
  }

  List<HttpRoute> routes() {
    return List.of(HttpRoute.admin("/v1/tokens/revoke", call -> revoke(call.json(Revoke.class))));
  }

  private Answer revoke(Revoke revoke) {
    String id = Call.required(revoke.id(), "id");
    if (!id.matches("[0-9a-f]{16}")) {
      throw HttpFailure.badRequest("a token's ID is 16 hex digits");
    }
    cluster.control(OperatorRequest.SetValue.of(REVOKED + id, ""), OperatorReply.Done.class);
    return Answer.json(Map.of("message", "Revoked token " + id + "."));
  }
}
