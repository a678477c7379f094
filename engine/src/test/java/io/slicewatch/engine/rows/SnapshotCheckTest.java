package io.slicewatch.engine.rows;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.rings.TierShuffler;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer's fault leaves good checksums, so only reading the instances can show it. */
class SnapshotCheckTest {
  private static final String RULES =
      """
      event put(id: key, amount: int)
      rule kept per id {
        var last: int = 0
        state start { on put set last = amount -> open }
        state open { after 1h fail "left" -> done }
      }
      """;

  @ParameterizedTest
  @ValueSource(ints = {Chunks.ROWS, Chunks.RINGS})
  void aKeyThatWasWrittenWronglyIsFound(int kind) {
    try (EngineDriver driver = new EngineDriver(RULES)) {
      if (kind == Chunks.RINGS) {
        driver.shuffler = new TierShuffler(driver.engine, new SplittableRandom(1));
      }
      for (int i = 0; i < 100; i++) {
        driver.emit(1 + i, "put", "id", "key " + i + " of some", "amount", (long) i);
      }
      driver.advance(1000);
      List<byte[]> chunks = driver.snapshot();

      try (SnapshotCheck check = driver.engine.newCheck()) {
        chunks.forEach(chunk -> check.add(chunk[1] == kind ? withAnotherKey(chunk) : chunk));
        assertThatThrownBy(check::finish).hasMessageContaining("other instances of rule kept");
      }
    }
  }

  private static byte[] withAnotherKey(byte[] chunk) {
    ByteWriter out = new ByteWriter(chunk.length);
    out.writeRaw(chunk, 0, chunk.length - Long.BYTES);
    out.array()[new String(chunk, StandardCharsets.ISO_8859_1).indexOf("of some")] = 'i';
    return Chunks.seal(out);
  }
}
