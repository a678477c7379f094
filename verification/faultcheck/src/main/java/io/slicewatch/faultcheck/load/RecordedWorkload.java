package io.slicewatch.faultcheck.load;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What to record.
 *
 * @param sourceWait the cluster's setting, which a straggler outlasts once in a long enough run
 * @param settle how long the cluster gets to catch up after the load
 * @param shared whether the cluster may have served runs that did not finish
 * @param webhook where to listen for notifications, which the nodes must reach
 * @param command the {@code slicewatch} command, if its {@code alerts} is to be a reader too
 */
public record RecordedWorkload(
    long seed,
    Duration length,
    int eventsPerSecond,
    int sources,
    Duration sourceWait,
    Duration settle,
    boolean shared,
    InetSocketAddress webhook,
    @Nullable Path command,
    Clients clients) {
  /** Which clients play. */
  public enum Clients {
    /** As few as two cores can serve, beside three nodes. */
    BASIC,
    /** Also keyed and bad posts, rewordings, a hot key that moves, and a watch on the lag. */
    ALL,
    /** Also Python and Node, through the command's agent, and log files. */
    ALL_AND_SCRIPTS
  }

  boolean isBasic() {
    return clients == Clients.BASIC;
  }

  /** The same again, with the next seed. */
  public RecordedWorkload next(boolean shared) {
    return new RecordedWorkload(
        seed + 1,
        length,
        eventsPerSecond,
        sources,
        sourceWait,
        settle,
        shared,
        webhook,
        command,
        clients);
  }

  /** Whether this source is one that rules are made to wait for. */
  public static boolean isSlowOnPurpose(String source) {
    return source.endsWith("-straggler")
        || source.contains("-vanishing")
        || source.endsWith("-logs");
  }
}
