package io.slicewatch.server.delivery;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.server.api.ClusterAccess;
import io.slicewatch.server.http.Answer;
import org.jspecify.annotations.Nullable;

/**
 * How far delivery to a destination has got. It is kept in the verdict log, so on two disks.
 *
 * @param cursor where a new courier starts: nothing before it needs to be sent again
 * @param problem why the last attempt failed, or null if it did not
 */
record Progress(long cursor, @Nullable String problem) {
  static Progress load(ClusterAccess cluster, Destination destination) {
    Message get = new VerdictMessage.Get(Destination.key(destination.name()));
    byte[] stored =
        cluster.askPrimary(LogChain.VERDICTS, get, 0, VerdictMessage.Value.class).value();
    Progress found =
        stored == null ? new Progress(0, null) : Answer.JSON.readValue(stored, Progress.class);
    return new Progress(Math.max(found.cursor, destination.from()), found.problem);
  }

  static void remove(ClusterAccess cluster, String name) {
    put(cluster, name, null);
  }

  void save(ClusterAccess cluster, Destination destination) {
    put(cluster, destination.name(), Answer.JSON.writeValueAsBytes(this));
  }

  private static void put(ClusterAccess cluster, String name, byte @Nullable [] value) {
    cluster.askPrimary(
        LogChain.VERDICTS,
        new VerdictMessage.Put(Destination.key(name), value),
        0,
        VerdictMessage.Value.class);
  }
}
