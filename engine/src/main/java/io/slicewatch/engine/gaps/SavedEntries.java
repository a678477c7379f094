package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Pile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot's copy of what doubt keeps by binding. That can be as large as the memory for
 * instances, so the copy is in pieces, off the heap, and counts in that memory until they are
 * taken.
 *
 * <pre>
 * piece = rule's index, the map's index among the rule's, { binding, value, due time }
 * </pre>
 */
public final class SavedEntries {
  private static final int PIECE_BYTES = 192 << 10;

  /** A piece reads no more pages than this, however few of their entries are wanted. */
  private static final int PIECE_PAGES = 48;

  /**
   * The pages of an archive that are yet to be read. They need no copy, since they never change.
   */
  private record Held(
      int rule, int mapIndex, Archive archive, BitSet pages, Predicate<Binding> isWanted) {}

  private record Piled(int rule, int mapIndex, Pile.Copy bundles) {}

  private final Deque<Piled> piled = new ArrayDeque<>();
  private final Deque<Held> held = new ArrayDeque<>();
  private final Room room;
  private final Deque<Room.Area> pieces = new ArrayDeque<>();
  private final ByteWriter piece = new ByteWriter(0);

  public SavedEntries(Room room) {
    this.room = room;
  }

  /** Copies some entries of one of a rule's maps. */
  public void add(int rule, int mapIndex, BindingMap map, Predicate<Binding> isWanted) {
    map.forEach((binding, value, dueNs) -> {
      if (isWanted.test(binding)) {
        if (piece.size() == 0) {
          piece.writeVarint(rule);
          piece.writeVarint(mapIndex);
        }
        new Archive.Entry(binding, value, dueNs).write(piece);
      }
      if (piece.size() >= PIECE_BYTES) {
        endPiece();
      }
    });
    endPiece();
  }

  /** Does the same for a map that may be partly on disk. */
  public void add(int rule, int mapIndex, SpillingMap map, Predicate<Binding> isWanted) {
    add(rule, mapIndex, map.near, isWanted);
    if (map.size() > map.near.size()) {
      held.add(new Held(rule, mapIndex, map.archive, map.archive.hold(), isWanted));
    }
  }

  /** Adds a pile, whose pieces hold a list of bundles in place of entries. */
  void add(int rule, int mapIndex, Pile.Copy bundles) {
    if (bundles.hasNext()) {
      piled.add(new Piled(rule, mapIndex, bundles));
    }
  }

  private void endPiece() {
    if (piece.size() > 0) {
      pieces.add(room.new Area(piece.size()));
      room.savedBytes += piece.size();
      pieces.getLast().putBytes(0, piece.toArray());
      piece.clear();
    }
  }

  /** Reads the rest of a piece, after its two indexes. */
  public static void read(ByteReader in, BindingMap.Visitor taker, Predicate<Binding> isWanted) {
    while (in.hasMore()) {
      DoubtCodec.readEntry(in, taker, isWanted);
    }
  }

  /** Takes out the next piece, or returns null if there is none. */
  public byte @Nullable [] next() {
    Room.Area area = pieces.poll();
    if (area == null && !piled.isEmpty()) {
      return readBundles(piled.removeFirst());
    } else if (area == null) {
      return held.isEmpty() ? null : readPages(held.getFirst());
    }
    byte[] bytes = area.getBytes(0, (int) area.size());
    free(area);
    return bytes;
  }

  private void free(Room.Area area) {
    room.savedBytes -= area.size();
    area.free();
  }

  private byte[] readBundles(Piled from) {
    List<byte[]> bundles = new ArrayList<>();
    for (int bytes = 0; bytes < PIECE_BYTES / 2 && from.bundles.hasNext(); ) {
      bundles.add(from.bundles.next());
      bytes += bundles.getLast().length;
    }
    add(from.rule, from.mapIndex, from.bundles);
    ByteWriter out = new ByteWriter(64);
    out.writeVarint(from.rule);
    out.writeVarint(from.mapIndex);
    out.writeAll(bundles, (each, to) -> to.writeBytes(each));
    return out.toArray();
  }

  private byte[] readPages(Held from) {
    ByteWriter out = new ByteWriter(PIECE_BYTES);
    out.writeVarint(from.rule);
    out.writeVarint(from.mapIndex);
    for (int page : from.pages.stream().limit(PIECE_PAGES).toArray()) {
      from.archive.read(page).stream()
          .filter(entry -> from.isWanted.test(entry.binding()))
          .forEach(entry -> entry.write(out));
      from.archive.release(from.pages, page);
    }
    if (from.pages.isEmpty()) {
      held.removeFirst();
    }
    return out.toArray();
  }

  /** Frees the pieces that were not taken. */
  public void close() {
    pieces.forEach(this::free);
    pieces.clear();
    for (Held each : held) {
      Arrays.stream(each.pages.stream().toArray())
          .forEach(page -> each.archive.release(each.pages, page));
    }
    held.clear();
    piled.forEach(each -> each.bundles.close());
    piled.clear();
  }
}
