package io.slicewatch.cluster.log;

/**
 * Whoever copies this node's entries of a log, to keep them for longer than the log does.
 *
 * <p>It copies in the background, so a crash loses the newest copies. It makes those again from the
 * {@link SealedCopy}. For that, a saved head never passes an entry that is not yet safe in the
 * archive, and a sealed segment's files stay until the archive has read them.
 */
public interface LogArchive {
  /** For a log whose entries nobody keeps. */
  LogArchive NONE = new LogArchive() {};

  /** Calls back, perhaps at once, when its copies of the entries applied so far are durable. */
  default void whenSynced(Runnable done) {
    done.run();
  }

  /** Whether it may yet read this node's files of a sealed segment. */
  default boolean needs(long epoch) {
    return false;
  }

  /** The log's actor has stopped, and its owner has resigned for good. */
  default void stop() {}
}
