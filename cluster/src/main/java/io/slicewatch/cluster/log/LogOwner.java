package io.slicewatch.cluster.log;

import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;

/**
 * The state machine on top of a log. It lives inside the log's actor on the primary, and a new one
 * is made for each term as primary, which outlasts a change of backup: {@link #restore}, {@link
 * #apply} up to the end of the log, {@link #lead}, then more entries and messages, and last {@link
 * #resign}. One that never leads only applies entries, to give a {@link #head} for a failover.
 */
public interface LogOwner {
  /** Starts from a saved {@link #head}. Not called if the log is replayed from its first entry. */
  void restore(byte[] head);

  /** Takes the next entry, which is synced on two disks. Offsets count entries from 0. */
  void apply(long offset, byte[] entry);

  /** The state after the entries applied so far. The log saves one now and then. */
  byte[] head();

  /** The owner runs on the backup, and from now on takes messages too. */
  default void follow(CommittedLog log) {}

  /** The owner may append from now on. */
  void lead(Log log);

  /** Takes a message that is not the log's own, and every {@link MapUpdate}. */
  void receive(Address from, Message message);

  /** With less free on either disk than this, the log moves to a roomier one if it can. */
  default long wantedFreeBytes() {
    return 0;
  }

  /** Whether anyone reads the log from the backup, which must then hear of each commit at once. */
  default boolean hasReadersAtBackup() {
    return false;
  }

  /** Whether its readers are seconds behind, so that a quick failover would hasten nothing. */
  default boolean hasBacklog() {
    return false;
  }

  /** Whether it has clients that would have to follow it to another node. */
  default boolean hasClients() {
    return false;
  }

  /**
   * Readies its clients for the backup to take over, and tells whether they are. It must not say no
   * for ever.
   */
  default boolean prepareHandOver() {
    return true;
  }

  /** The term is over. Entries that were not applied may or may not survive. */
  void resign();
}
