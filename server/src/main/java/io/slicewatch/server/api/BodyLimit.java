package io.slicewatch.server.api;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.server.http.HttpFailure;
import java.util.Map;

/**
 * How large a body of events may be. It becomes one log entry and one batch, and any node may have
 * to hold a dozen copies of that at once. So the cluster's smallest node decides.
 */
enum BodyLimit {
  POST(1 << 20),

  /** Leaves room for a batch that was cut at 1 MiB of records. */
  RELAYED(5 << 18);

  static final int MOST_BYTES = 4 << 20;
  private static final long AMPLE_MEMORY_BYTES = 1L << 30;

  private final int amongSmallNodes;

  BodyLimit(int amongSmallNodes) {
    this.amongSmallNodes = amongSmallNodes;
  }

  boolean allows(byte[] body, ClusterMap map) {
    return body.length <= amongSmallNodes || body.length <= bytesIn(map);
  }

  /** It also bounds the events of a body's arrays. */
  int bytesIn(ClusterMap map) {
    boolean isAmple =
        map.members().stream().allMatch(member -> member.memoryBytes() >= AMPLE_MEMORY_BYTES);
    return isAmple ? MOST_BYTES : amongSmallNodes;
  }

  static HttpFailure tooManyItems() {
    return new HttpFailure(413, "its arrays have too many items for one request: send it in parts");
  }

  void check(byte[] body, ClusterMap map) {
    if (!allows(body, map)) {
      throw new HttpFailure(
          413,
          "the body may be at most " + amongSmallNodes + " bytes while a node has under 1 GiB",
          Map.of("max_bytes", amongSmallNodes));
    }
  }
}
