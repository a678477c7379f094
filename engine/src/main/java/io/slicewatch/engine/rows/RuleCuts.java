package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.Engine.BEGINNING;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.Arrays;

/** The time up to which each rule of an engine has been checked. A snapshot's head holds them. */
final class RuleCuts {
  private final RowEngine engine;
  private final RowStore store;
  private long[] cutsNs = {};
  private long firstReleaseNs = BEGINNING;

  RuleCuts(RowEngine engine, RowStore store) {
    this.engine = engine;
    this.store = store;
  }

  long get(int rule) {
    return rule < cutsNs.length ? cutsNs[rule] : BEGINNING;
  }

  long[] copy() {
    return cutsNs.clone();
  }

  /** See {@link Engine#firstReleaseCutNs}. */
  long firstReleaseNs() {
    return firstReleaseNs;
  }

  /** Sets a cut of which the sieve tells the rings. */
  void advance(int rule, long cutNs) {
    cutsNs[rule] = cutNs;
  }

  /** Sets a cut that the rings have too, with no sieve to tell them. */
  void set(int rule, long cutNs) {
    cutsNs[rule] = cutNs;
    if (store.rings != null && rule < engine.program().rules().size()) {
      store.rings.advanced(rule, cutNs, 0);
    }
  }

  void grow(int rules) {
    int known = cutsNs.length;
    if (rules > known) {
      cutsNs = Arrays.copyOf(cutsNs, rules);
      Arrays.fill(cutsNs, known, rules, BEGINNING);
    }
  }

  byte[] save() {
    ByteWriter out = new ByteWriter(256);
    out.writeVarint(cutsNs.length);
    for (int rule = 0; rule < cutsNs.length; rule++) {
      out.writeSigned(cutsNs[rule] - (rule == 0 ? 0 : cutsNs[rule - 1]));
    }
    if (firstReleaseNs != BEGINNING) {
      out.writeSigned(firstReleaseNs);
    }
    return out.toArray();
  }

  /** Reads what {@link #save} wrote. Of several snapshots, each must have the first one's cuts. */
  void restore(ByteReader in, boolean isFirst, int version) {
    int rules = in.readCount();
    grow(rules);
    long cutNs = 0;
    for (int rule = 0; rule < rules; rule++) {
      cutNs += in.readSigned();
      if (!isFirst && cutNs != cutsNs[rule]) {
        throw new IllegalArgumentException("snapshots with different cuts cannot be merged");
      }
      set(rule, cutNs);
      if (version == Chunks.WITHOUT_RACES) {
        firstReleaseNs = Math.max(firstReleaseNs, cutNs);
      }
    }
    if (in.hasMore()) {
      firstReleaseNs = Math.max(firstReleaseNs, in.readSigned());
    }
  }
}
