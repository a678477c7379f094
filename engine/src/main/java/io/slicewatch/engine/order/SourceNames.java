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
  private static final int PAGE_BITS = 6;
  private static final int IN_PAGE = (1 << PAGE_BITS) - 1;
  private static final int MANY = 1 << 16;

  private record Name(long incarnation, byte[] definition) {}

  private @Nullable Name[] @Nullable [] pages = new Name[1][];
  private int size;

  /** Names a source. A number keeps its first meaning, so repeating this is cheap and harmless. */
  public void put(int ref, String name, long incarnation) {
    int number = ref >>> PAGE_BITS;
    if (number >= pages.length) {
      pages = Arrays.copyOf(pages, Math.max(number + 1, pages.length * 2));
    }
    @Nullable Name[] page = pages[number];
    if (page == null) {
      page = new Name[IN_PAGE + 1];
      pages[number] = page;
    }
    if (page[ref & IN_PAGE] == null) {
      ByteWriter definition = new ByteWriter(name.length() + 16);
      definition.writeVarint(ref);
      definition.writeLong(incarnation);
      definition.writeString(name);
      page[ref & IN_PAGE] = new Name(incarnation, definition.toArray());
      size++;
    }
  }

  /**
   * Keeps sources that come and go from piling up. Call it only while no router holds events, and
   * name each source again before its next.
   */
  public void forgetIfMany() {
    if (size >= MANY) {
      Arrays.fill(pages, null);
      size = 0;
    }
  }

  int size() {
    return size;
  }

  long incarnation(int ref) {
    return name(ref).incarnation;
  }

  void write(int ref, ByteWriter target) {
    byte[] definition = name(ref).definition;
    target.writeRaw(definition, 0, definition.length);
  }

  private Name name(int ref) {
    @Nullable Name[] page = pages[ref >>> PAGE_BITS];
    return Objects.requireNonNull(page == null ? null : page[ref & IN_PAGE], "an unnamed source");
  }
}
