package io.slicewatch.server.api;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.node.ProcessStatus;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import io.slicewatch.server.security.AccessToken;
import java.time.Duration;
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

  /** For how long a node may go by what it knew of revocations when it last asked the others. */
  public static Duration leaseIn(ClusterMap map) {
    return Duration.ofNanos(3 * ClusterMap.heartbeatPeriodNs(map.members().size()));
  }

  /** The IDs of the revoked tokens. */
  public static Set<String> revokedIn(Settings settings) {
    return settings.values().keySet().stream()
        .filter(key -> key.startsWith(REVOKED))
        .map(key -> key.substring(REVOKED.length()))
        .collect(Collectors.toSet());
  }

  List<HttpRoute> routes() {
    return List.of(
        HttpRoute.admin(
            "/v1/tokens/revoke", call -> revoke(call.json(Revoke.class), call.token() != null)));
  }

  private Answer revoke(Revoke revoke, boolean isSecured) {
    String id = Call.required(revoke.id(), "id");
    if (!id.matches("[0-9a-f]{16}")) {
      throw HttpFailure.badRequest("a token's ID is 16 hex digits");
    } else if (id.equals(AccessToken.KEYS_ID)) {
      throw HttpFailure.badRequest("that ID stands for the cluster's key, which cannot be revoked");
    }
    cluster.control(OperatorRequest.SetValue.of(REVOKED + id, ""), OperatorReply.Done.class);
    ClusterMap map = cluster.map();
    if (isSecured) {
      // A node that does not answer before its lease has run out must ask before it obeys any
      // token.
      Message news = new ProcessStatus.AskRevoked(Integer.MAX_VALUE, List.of(id));
      map.members().stream()
          .map(member -> cluster.ask(ProcessStatus.address(member.id()), news, leaseIn(map)))
          .toList()
          .forEach(ClusterAccess::await);
    }
    return Answer.json(Map.of("message", "Revoked token " + id + "."));
  }
}
