package io.slicewatch.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileOperationsTest {
  @Test
  void aStepThatFindsNoDescriptorWaitsForOne(@TempDir Path root) throws IOException {
    AtomicInteger tries = new AtomicInteger();
    FileOperations.Step<Integer> step =
        () -> {
          if (tries.incrementAndGet() < 3) {
            throw new FileSystemException("log/0", null, "Too many open files");
          }
          return tries.get();
        };

    assertThat(new FileOperations(root, (_, _) -> {}).withRoom(step)).isEqualTo(3);
  }
}
