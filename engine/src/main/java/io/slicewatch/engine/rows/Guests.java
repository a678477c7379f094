package io.slicewatch.engine.rows;

import io.slicewatch.engine.memory.Memory;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The {@link Guest}s of one table, and the <em>annex</em> of its rows, in which they keep their
 * instances.
 *
 * <pre>
 * annex = a byte with a bit for each guest that is present; each guest's variables, 8 bytes each
 * </pre>
 *
 * An annex follows the keys. It has room for the first few guests, and the row's head says how
 * many, so a rule that is added later can join without a change to the rows that exist. A row loses
 * its annex at the host's next arrow, and any guest that is still present is released first.
 */
final class Guests {
  static final int MOST = Byte.SIZE;

  Guest[] all = {};

  /** The host's states in which rows have been given an annex. */
  private final BitSet states = new BitSet();

  private final Table host;

  Guests(Table host) {
    this.host = host;
  }

  /** Makes room for another guest in the rows that are opened from now on. */
  Guest add(Table table, Sharing.Pair pair) {
    int offset = host.layout.extendAnnex(all.length, table.layout.numberBytes());
    all = Arrays.copyOf(all, all.length + 1);
    all[all.length - 1] = new Guest(table, host, pair, all.length - 1, offset);
    return all[all.length - 1];
  }

  /** Returns for how many guests a row needs room, if this trigger opens it in this state. */
  int placesFor(int trigger, int state) {
    int places = 0;
    for (int i = 0; i < all.length; i++) {
      places = all[i].wantsPlace(trigger) ? i + 1 : places;
    }
    if (places > 0 && !states.get(state)) {
      states.set(state);
    }
    return places;
  }

  /** Tells whether any row of a page can have an annex. */
  boolean mayBeIn(RowPage page) {
    int state = Shelves.timedState(page);
    return state < 0 || states.get(state);
  }

  /** Returns a bit for each guest that is present in one of the host's rows. */
  int presentIn(long row) {
    return RowLayout.places(row) == 0 ? 0 : Memory.getByte(host.layout.annex(row)) & 0xFF;
  }

  /** Gives the guests in a row, which is about to lose its annex, rows of their own. */
  void release(int ref, long row) {
    for (int present = presentIn(row); present != 0; present &= present - 1) {
      all[Integer.numberOfTrailingZeros(present)].release(ref);
    }
  }
}
