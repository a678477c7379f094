package io.slicewatch.engine.paths;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a {@link RowImage} to another shape by copying words within it.
 *
 * <p>It is made from <em>located</em> parts, which have the index of a word of the image in place
 * of each stamp's and number's. Those are renumbered in the order in which they first appear, so
 * equal paths give equal shapes.
 */
final class RowRewrite {
  private static final int INDEX_BITS = 16;

  private final RowShape target;
  private final int[] sourceByWord;

  // In order, each with the word to write above the word to read. A stamp and a number need no
  // loop, which would cost more than they do. A copy of 0 does nothing.
  private final int firstCopy;
  private final int secondCopy;
  private final int thirdCopy;
  private final int @Nullable [] moreCopies;

  private RowRewrite(RowShape target, int[] sourceByWord) {
    int[] copies = copies(sourceByWord);
    this.sourceByWord = sourceByWord;
    int[] padded = Arrays.copyOf(copies, Math.max(3, copies.length));
    this.target = target;
    this.firstCopy = padded[0];
    this.secondCopy = padded[1];
    this.thirdCopy = padded[2];
    this.moreCopies = copies.length > 3 ? Arrays.copyOfRange(copies, 3, copies.length) : null;
  }

  /** Returns one of a shape's parts, located. Its array of numbers is the caller's to change. */
  static ShapePart locate(RowShape shape, ShapePart part) {
    return new ShapePart(
        part.member(),
        part.state(),
        wordOfStamp(part.opened()),
        part.openedState(),
        wordOfStamp(part.entered()),
        part.enteredFrom(),
        wordOfStamp(part.changed()),
        part.durationNs(),
        Arrays.stream(part.numberByVariable())
            .map(number -> number == ShapePart.NONE ? number : 2 * shape.stamps + number)
            .toArray());
  }

  private static int wordOfStamp(int stamp) {
    return stamp == ShapePart.NONE ? stamp : 2 * stamp;
  }

  /**
   * Returns the rewrite that leaves some located parts, which are in the order of their members. It
   * is null if that needs a new shape, and the family refuses it.
   */
  static @Nullable RowRewrite to(RuleFamily family, List<ShapePart> located, boolean mayRefuse) {
    Map<Integer, Integer> stamps = new LinkedHashMap<>();
    Map<Integer, Integer> numbers = new LinkedHashMap<>();
    List<ShapePart> parts = new ArrayList<>();
    for (ShapePart part : located) {
      parts.add(
          new ShapePart(
              part.member(),
              part.state(),
              renumber(part.opened(), stamps),
              part.openedState(),
              renumber(part.entered(), stamps),
              part.enteredFrom(),
              renumber(part.changed(), stamps),
              part.durationNs(),
              Arrays.stream(part.numberByVariable()).map(at -> renumber(at, numbers)).toArray()));
    }
    RowShape target = family.shapeOf(parts, mayRefuse);
    if (target == null) {
      return null;
    }
    IntStream.Builder sources = IntStream.builder();
    stamps.keySet().forEach(word -> sources.add(word).add(word + 1));
    numbers.keySet().forEach(sources::add);
    return new RowRewrite(target, sources.build().toArray());
  }

  private static int renumber(int word, Map<Integer, Integer> known) {
    return word == ShapePart.NONE ? word : known.computeIfAbsent(word, _ -> known.size());
  }

  /** Words are written in rising order, so one that moves up is put aside first. */
  private static int[] copies(int[] sourceByWord) {
    IntStream.Builder aside = IntStream.builder();
    IntStream.Builder writes = IntStream.builder();
    for (int word = 0, spare = RowImage.SPARE; word < sourceByWord.length; word++) {
      int source = sourceByWord[word];
      if (source < word) {
        aside.add(spare << INDEX_BITS | source);
        source = spare++;
      }
      if (source != word) {
        writes.add(word << INDEX_BITS | source);
      }
    }
    return IntStream.concat(aside.build(), writes.build()).toArray();
  }

  @SuppressWarnings("ReferenceEquality")
  void apply(RowImage row) {
    long[] words = row.words;
    copy(words, firstCopy);
    copy(words, secondCopy);
    copy(words, thirdCopy);
    if (moreCopies != null) {
      for (int copy : moreCopies) {
        copy(words, copy);
      }
    }
    // Storing a reference runs the collector's barrier, and a sum stays in its shape.
    if (row.shape != target) {
      row.shape = target;
    }
  }

  /** Does the same for so many rows, given the column of each word. No value is copied. */
  void apply(long[][] words, int count, RowColumns into) {
    into.start(target, count);
    for (int word = 0; word < sourceByWord.length; word++) {
      into.words[word] = words[sourceByWord[word]];
    }
  }

  private static void copy(long[] words, int copy) {
    words[copy >>> INDEX_BITS] = words[(char) copy];
  }
}
