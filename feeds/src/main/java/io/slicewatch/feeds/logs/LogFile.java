package io.slicewatch.feeds.logs;

import io.slicewatch.feeds.PathText;
import io.slicewatch.feeds.logs.FileMark.Times;
import io.slicewatch.feeds.logs.FileMark.Trait;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reading of one file. {@link FileMark} describes the fields that are saved. */
final class LogFile {
  /** The size of a head and of a tail. */
  static final int EDGE_BYTES = 4096;

  private static final int LONGEST_SOURCE_CHARS = 100;

  /** Null until it has been found, and once it is a former file. */
  @Nullable WatchedFile watched;

  /** Every line that has not been read was written after this time of the cluster's. */
  long completeNs;

  /** Where its oldest unended line starts, or -1, and since when, on the monotonic clock. */
  long unendedFrom = -1;

  long unendedNanos;

  /** Whether it has been read as far as the last look saw it. */
  boolean isAtEnd;

  /** Whether it was in no folder, and has been looked for among processes' open files. */
  boolean wasSoughtInProcesses;

  FileId id;
  String place;
  final Set<String> families = new HashSet<>();
  String source;
  long offset;
  long modifiedNs;
  @Nullable HashedBytes first;
  @Nullable HashedBytes last;
  @Nullable HashedBytes head;
  @Nullable HashedBytes tail;
  @Nullable Times times;
  @Nullable Long oldUntilNs;
  List<LogLines.Piece> pieces = List.of();
  final Set<Trait> traits = EnumSet.noneOf(Trait.class);

  /** Starts at a file's top, as a new source. */
  LogFile(WatchedFile file) {
    String name = file.path().toString();
    watched = file;
    id = file.id;
    place = file.place();
    families.add(file.firstFamily);
    families.add(file.family());
    modifiedNs = file.modifiedNs;
    source =
        "%s#%06x"
            .formatted(
                name.substring(Math.max(0, name.length() - LONGEST_SOURCE_CHARS)),
                (id.inode() + System.nanoTime()).hashCode() & 0xFFFFFF);
  }

  LogFile(FileMark mark) {
    id = mark.id();
    place = mark.place();
    families.addAll(mark.families());
    source = mark.source();
    offset = mark.offset();
    modifiedNs = mark.modifiedNs();
    first = mark.first();
    last = mark.last();
    head = mark.head();
    tail = mark.tail();
    times = mark.times();
    oldUntilNs = mark.oldUntilNs();
    pieces = mark.pieces();
    traits.addAll(mark.traits());
  }

  FileMark mark() {
    return new FileMark(
        id,
        place,
        Set.copyOf(families),
        source,
        offset,
        modifiedNs,
        first,
        last,
        head,
        tail,
        times,
        oldUntilNs,
        pieces,
        Set.copyOf(traits));
  }

  Path path() {
    return watched != null ? watched.path() : PathText.toPath(place);
  }

  /**
   * What a file must have to be read on from the offset. Events have their times in them, so no
   * file that was written anew has the same ones.
   */
  List<HashedBytes> proof() {
    return Stream.of(tail, last, first, head).filter(Objects::nonNull).toList();
  }

  /** Moves the offset, and takes the bytes at both edges for proof. */
  void moveTo(long place, WatchedFile file) throws IOException {
    int length = (int) Math.min(place, EDGE_BYTES);
    head = place == 0 || offset >= EDGE_BYTES ? head : file.spanAt(0, length);
    tail = place == 0 ? null : file.spanAt(place - length, length);
    offset = place;
  }

  /** Takes another's offset, with its proof and pieces. */
  void goTo(LogFile other) {
    offset = other.offset;
    last = other.last;
    head = other.head;
    tail = other.tail;
    pieces = other.pieces;
  }

  boolean isRelatedTo(LogFile other) {
    return !equals(other) && !Collections.disjoint(families, other.families);
  }

  boolean is(Trait trait) {
    return traits.contains(trait);
  }

  void set(Trait trait, boolean isSo) {
    var _ = isSo ? traits.add(trait) : traits.remove(trait);
  }
}
