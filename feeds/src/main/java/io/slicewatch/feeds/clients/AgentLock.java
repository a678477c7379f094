package io.slicewatch.feeds.clients;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Tells an agent that is stopping whether another serves its folder. Each agent holds a shared lock
 * on one file until it is told to stop.
 */
final class AgentLock {
  private final Path file;
  private @Nullable FileChannel held;

  AgentLock(Path file) {
    this.file = file;
    try {
      held = FileChannel.open(file, CREATE, READ, WRITE, NOFOLLOW_LINKS);
      var _ = held.lock(0, Long.MAX_VALUE, true);
    } catch (IOException noLock) {
      // An agent that is stopping then runs on beside this one, until its time is up.
    }
  }

  /** Gives up this agent's lock, and returns whether another agent has one. */
  boolean passToAnother() {
    try {
      if (held != null) {
        held.close();
      }
      try (FileChannel probe = FileChannel.open(file, READ, WRITE, NOFOLLOW_LINKS)) {
        // A lock that cannot be shared is only the probe of another agent that is stopping.
        return probe.tryLock() == null && probe.tryLock(0, Long.MAX_VALUE, true) != null;
      }
    } catch (IOException unknown) {
      return false;
    }
  }
}
