package io.slicewatch.engine.races;

import io.slicewatch.engine.EventBlock;
import java.util.Arrays;

/**
 * Finds the hashes of the keys for which two of a block's events may race. With hashing them, this
 * is all that races cost an event that is in none.
 *
 * <p>Only links whose order with some other kind of link can matter are looked at. If such a kind
 * is rare, as the closing of an account is, all its keys are taken, and the frequent kinds that
 * race with nothing else are passed over. The rest go through a table that need hold only the last
 * few milliseconds, and so stays in the processor's nearest cache.
 */
final class Overlaps {
  private static final int RARE_LINKS = 16;

  /** The table has this many buckets for each link that is recent. */
  private static final int SPARSENESS = 32;

  private static final byte IGNORED = 0;
  private static final byte TAKEN = 1;
  private static final byte COMPARED = 2;

  private byte[] treatments = {};
  private int[] buckets = {};
  private int[] compared = {};
  private int[] earlier = {};
  private int[] found = new int[16];
  private int foundCount;

  /** Returns the hashes, once each. Two events further apart than {@code reachNs} do not race. */
  int[] find(KeyLinks links, EventBlock block, ChainKinds kinds, long reachNs) {
    foundCount = 0;
    chooseTreatments(links, kinds);
    if (compared.length < links.hashes.length) {
      compared = new int[links.hashes.length];
      earlier = new int[links.hashes.length];
    }
    int count = 0;
    for (int link = 0; link < links.count; link++) {
      byte treatment = treatments[links.keySetIds[link]];
      if (treatment == TAKEN) {
        add(links.hashes[link]);
      }
      compared[count] = link;
      count += treatment / COMPARED;
    }
    if (count > 1) {
      compare(links, block, count, reachNs);
    }
    return Arrays.stream(found, 0, foundCount).sorted().distinct().toArray();
  }

  private void chooseTreatments(KeyLinks links, ChainKinds kinds) {
    int keySets = links.countByKeySet.length;
    treatments = treatments.length < keySets ? new byte[keySets] : treatments;
    int rareLinks = 0;
    for (int id = 0; id < keySets; id++) {
      int count = links.countByKeySet[id];
      rareLinks += count > 0 && count <= RARE_LINKS && hasRival(links, kinds, id, 0) ? count : 0;
    }
    int rare = rareLinks <= RARE_LINKS ? RARE_LINKS : 0;
    for (int id = 0; id < keySets; id++) {
      int count = links.countByKeySet[id];
      if (count <= rare) {
        treatments[id] = count > 0 && hasRival(links, kinds, id, 0) ? TAKEN : IGNORED;
      } else {
        treatments[id] = hasRival(links, kinds, id, rare) ? COMPARED : IGNORED;
      }
    }
  }

  /** Whether the block has over some number of links of a kind whose order with this matters. */
  private static boolean hasRival(KeyLinks links, ChainKinds kinds, int keySet, int overLinks) {
    for (int rival : kinds.rivals(links, keySet)) {
      if (links.countByKeySet[rival] > overLinks) {
        return true;
      }
    }
    return false;
  }

  private void compare(KeyLinks links, EventBlock block, int count, long reachNs) {
    double lengthNs = 1.0 + (double) (block.timeNs(block.size() - 1) - block.timeNs(0));
    int recent = (int) (count * Math.min(1, (double) reachNs / lengthNs));
    int size =
        2 * Integer.highestOneBit(Math.clamp((long) SPARSENESS * recent, 64, 64 + 2 * count));
    buckets = buckets.length < size ? new int[size] : buckets;
    Arrays.fill(buckets, 0, size, -1);
    int[] hashes = links.hashes;
    int[] events = links.events;
    int oldest = 0;
    for (int i = 0; i < count; i++) {
      int link = compared[i];
      int hash = hashes[link];
      int other = buckets[hash & (size - 1)];
      earlier[i] = other;
      buckets[hash & (size - 1)] = i;
      if (other < oldest) {
        continue;
      }
      long fromNs = block.timeNs(events[link]) - reachNs;
      while (block.timeNs(events[compared[oldest]]) < fromNs) {
        oldest++;
      }
      while (other >= oldest && hashes[compared[other]] != hash) {
        other = earlier[other];
      }
      // If any two events of a key overlap, two that follow each other do.
      if (other >= oldest
          && block.latestNs(events[compared[other]]) > block.earliestNs(events[link])) {
        add(hash);
      }
    }
  }

  private void add(int hash) {
    if (foundCount == 0 || found[foundCount - 1] != hash) {
      found = foundCount < found.length ? found : Arrays.copyOf(found, 2 * foundCount);
      found[foundCount++] = hash;
    }
  }
}
