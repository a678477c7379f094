package io.slicewatch.cluster.node;

import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import java.util.List;

/**
 * A node's operating system process: the reply to a {@link Query}. The server answers it, at {@link
 * #address}.
 *
 * @param cpuSeconds user and system time since the process started
 * @param coldBytes the rows that have moved from memory to disk, before any compression
 * @param turnsSourcesAway whether it has lately had no room for a source's connection
 * @param droppedMessages messages between nodes that found a queue full
 */
public record ProcessStatus(
    long pid,
    double uptimeSeconds,
    double cpuSeconds,
    long residentBytes,
    long heapBytes,
    long coldBytes,
    long diskUsedBytes,
    long diskFreeBytes,
    int connections,
    boolean turnsSourcesAway,
    long sentBytes,
    long receivedBytes,
    long droppedMessages,
    long mapVersion)
    implements Message {
  /** Asks a node about its process. */
  public record Query() implements Message {}

  /**
   * Asks a node for the tokens that it knows to be revoked. The answer is {@link Revoked}.
   *
   * @param known how many the caller knows of
   * @param news IDs that the controller has just revoked, which the node is to refuse at once
   */
  public record AskRevoked(int known, List<String> news) implements Message {}

  /** The IDs of all revoked tokens, or none unless there are more than the caller knows of. */
  public record Revoked(List<String> ids) implements Message {}

  public static Address address(int node) {
    return new Address(node, Address.Kind.SERVICE, 100);
  }
}
