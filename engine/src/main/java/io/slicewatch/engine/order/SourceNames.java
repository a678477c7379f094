package io.slicewatch.engine.order;

import io.slicewatch.engine.ByteWriter;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sources of one input, by the small numbers that its events carry. A batch spells a source out
 * only for a receiver that has not met it, because most batches hold one event of each source.
 */
public final class SourceNames {
  private byte[] @Nullable [] definitions = new byte[64][];
  private long[] incarnations = new long[64];

  /** Names a source. A number keeps its first meaning, so repeating this is cheap and harmless. */
  public void put(int ref, String name, long incarnation) {
    if (ref >= definitions.length) {
      definitions = Arrays.copyOf(definitions, Math.max(ref + 1, definitions.length * 2));
      incarnations = Arrays.copyOf(incarnations, definitions.length);
    }
    if (definitions[ref] == null) {
      ByteWriter definition = new ByteWriter(name.length() + 16);
      definition.writeVarint(ref);
      definition.writeLong(incarnation);
      definition.writeString(name);
      definitions[ref] = definition.toArray();
      incarnations[ref] = incarnation;
    }
  }

  long incarnation(int ref) {
    return incarnations[ref];
  }

  void write(int ref, ByteWriter target) {
    byte[] definition = Objects.requireNonNull(definitions[ref], "a source has no name");
    target.writeRaw(definition, 0, definition.length);
  }
}
