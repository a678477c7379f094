package io.slicewatch.engine.order;

import io.slicewatch.engine.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sources of one input, by the small numbers that its events carry. A batch spells a source out
 * only for a receiver that has not met it, because most batches hold one event of each source.
 *
 * <p>Receivers keep a table as long as the greatest number. So any other source is
 * <em>passing</em>: its number holds for one batch, which spells it out.
 */
public final class SourceNames {
  /** The least number of a passing source. */
  public static final int FIRST_PASSING = 1 << 20;

  private static final int PAGE_BITS = 6;
  private static final int IN_PAGE = (1 << PAGE_BITS) - 1;
  private static final int MANY = 1 << 16;

  private record Name(long incarnation, byte[] definition) {}

  private record Identity(String name, long incarnation) {}

  private final Map<Identity, Integer> passingNumbers = new HashMap<>();
  private final List<Name> passing = new ArrayList<>();
  private @Nullable Name[] @Nullable [] pages = new Name[1][];
  private int size;

  /**
   * Names a source, and gives the number for its events. That is {@code ref} if it is under {@link
   * #FIRST_PASSING}. Such a number keeps its first meaning, so repeating this is cheap and
   * harmless.
   */
  public int put(int ref, String name, long incarnation) {
    if (ref >= FIRST_PASSING) {
      return passingNumbers.computeIfAbsent(
          new Identity(name, incarnation),
          _ -> {
            int number = FIRST_PASSING + passing.size();
            passing.add(define(number, name, incarnation));
            return number;
          });
    }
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
      page[ref & IN_PAGE] = define(ref, name, incarnation);
      size++;
    }
    return ref;
  }

  private static Name define(int number, String name, long incarnation) {
    ByteWriter definition = new ByteWriter(name.length() + 16);
    definition.writeVarint(number);
    definition.writeLong(incarnation);
    definition.writeString(name);
    return new Name(incarnation, definition.toArray());
  }

  /**
   * Keeps sources that come and go from piling up. Call it only while no router holds events, and
   * name each source again before its next.
   */
  public void forgetIfMany() {
    if (!passing.isEmpty()) {
      passing.clear();
      passingNumbers.clear();
    }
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
    if (ref >= FIRST_PASSING) {
      return passing.get(ref - FIRST_PASSING);
    }
    @Nullable Name[] page = pages[ref >>> PAGE_BITS];
    return Objects.requireNonNull(page == null ? null : page[ref & IN_PAGE], "an unnamed source");
  }
}
