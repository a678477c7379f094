package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.runtime.Codec;
import io.slicewatch.cluster.services.Bugs;
import io.slicewatch.engine.rows.SnapshotCheck;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a new checkpoint back from its file and checks it, off the copy's thread. A fault in the
 * code that writes would spoil both twins' checkpoints alike, so none counts until it has passed.
 */
final class CheckpointReadBack {
  private final ShardSite site;
  private final CheckpointFile file;
  private final StateHeader header;
  private final SnapshotCheck check;
  private int chunks;
  private boolean closed;

  /** What the last background job threw. */
  private @Nullable RuntimeException fault;

  CheckpointReadBack(ShardSite site, CheckpointFile file, StateHeader header, SnapshotCheck check) {
    this.site = site;
    this.file = file;
    this.header = header;
    this.check = check;
  }

  /**
   * Reads all that has been written, and tells whether it is sound. The file is then at its end.
   */
  void run(Consumer<Boolean> done) {
    file.rewind();
    readRest(done);
  }

  private void readRest(Consumer<Boolean> done) {
    if (file.sizeBytes() == file.totalBytes()) {
      inBackground(check::finish, () -> end(true, done), done);
      return;
    }
    file.read(chunk -> {
      if (closed) {
        return;
      } else if (chunk == null) {
        Shard.LOG.error(
            "{} keeps its last checkpoint, since the disk has damaged the new one", site);
        end(false, done);
      } else {
        inBackground(() -> add(chunk), () -> readRest(done), done);
      }
    });
  }

  private void add(byte[] chunk) {
    int number = chunks++;
    if (number > header.verdictBatches()) {
      check.add(chunk);
    } else if (number == 0 && !Codec.decode(chunk, StateHeader.class).equals(header)) {
      throw new IllegalArgumentException("a checkpoint has another header than was written");
    }
  }

  private void inBackground(Runnable job, Runnable next, Consumer<Boolean> done) {
    Runnable caught =
        () -> {
          try {
            job.run();
          } catch (RuntimeException e) {
            fault = e;
          }
        };
    site.context
        .disk()
        .inBackground(
            caught,
            () -> {
              if (closed) {
                check.close();
              } else if (fault == null) {
                next.run();
              } else {
                Shard.LOG.error("{} keeps its last checkpoint, since the new one is wrong", site);
                Bugs.survive(site.context, fault);
                end(false, done);
              }
            });
  }

  private void end(boolean isSound, Consumer<Boolean> done) {
    check.close();
    done.accept(isSound);
  }

  /** Gives up. A job may be using the check, which is left to it or to the garbage collector. */
  void close() {
    closed = true;
  }
}
