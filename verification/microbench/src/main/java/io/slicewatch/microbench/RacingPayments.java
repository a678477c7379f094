package io.slicewatch.microbench;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The true times and keys of the standard workload's events, a tick at a time. Unlike the load
 * generator, it also plants stories that race with each other and with deadlines.
 */
final class RacingPayments {
  static final long MS = 1_000_000;
  static final long SECOND = 1000 * MS;
  static final long TICK_NS = 100 * MS;
  static final List<String> TYPES = List.of("hold", "capture", "release", "close", "reopen");
  static final int HOLD = 0;
  static final int CAPTURE = 1;
  static final int RELEASE = 2;
  static final int CLOSE = 3;
  static final int REOPEN = 4;

  /** Stands for the cause of a hold that is to be settled in the usual way. */
  private static final long ORDINARY = -1;

  private static final int STORIES_A_TICK = 10;
  private static final int WORDS = 6;
  private static final int TICKS_AHEAD = 4096;

  /** Stamps and sends events. */
  interface Sender {
    /** Returns what a later event must be given as its cause, to prove that it followed this. */
    long send(long trueNs, int type, long account, long hold, long amount, long cause);
  }

  long nowNs = 1_800_000_000_000_000_000L;
  private final SplittableRandom random;
  private final int rate;
  private final Sender sender;
  private final long[][] planned = new long[TICKS_AHEAD][WORDS];
  private final int[] plannedCount = new int[TICKS_AHEAD];
  private long lastHold;
  private long lastAccount = 1L << 32;

  RacingPayments(long seed, int rate, Sender sender) {
    this.random = new SplittableRandom(seed);
    this.rate = rate;
    this.sender = sender;
  }

  void tick() {
    for (int i = 0; i < rate / 20; i++) {
      long atNs = nowNs + random.nextLong(TICK_NS);
      plan(atNs, HOLD, anyAccount(), ++lastHold, 100 + random.nextInt(5000), ORDINARY);
    }
    for (int i = 0; i < STORIES_A_TICK; i++) {
      planStory(nowNs + random.nextLong(TICK_NS));
    }
    int slot = slot(nowNs);
    long[] all = planned[slot];
    long[] order = new long[plannedCount[slot]];
    Arrays.setAll(order, i -> (all[i * WORDS] - nowNs) << Integer.SIZE | i);
    Arrays.sort(order);
    for (long entry : order) {
      int at = (int) entry * WORDS;
      long cause = Math.max(0, all[at + 5]);
      long tag =
          sender.send(all[at], (int) all[at + 1], all[at + 2], all[at + 3], all[at + 4], cause);
      if (all[at + 5] == ORDINARY) {
        int type = random.nextInt(100) < 85 ? CAPTURE : RELEASE;
        long settledNs = all[at] + random.nextLong(TICK_NS, 20 * SECOND);
        plan(settledNs, type, all[at + 2], all[at + 3], all[at + 4], tag);
      }
    }
    planned[slot] = new long[WORDS];
    plannedCount[slot] = 0;
    nowNs += TICK_NS;
  }

  /** Closes the account that has 30% of the holds, and soon reopens it. */
  void closeHotAccount() {
    plan(nowNs + MS, CLOSE, 0, 0, 0, 0);
    plan(nowNs + 50 * MS, REOPEN, 0, 0, 0, 0);
  }

  /** The others of 5M accounts are Zipf 1.0. */
  private long anyAccount() {
    return random.nextDouble() < 0.3
        ? 0
        : (long) Math.ceil(Math.exp(random.nextDouble() * 16.002 - 0.5772) - 0.5);
  }

  private void planStory(long startNs) {
    int kind = random.nextInt(15);
    long account =
        kind < 10 ? anyAccount() : kind == 10 ? random.nextLong(20_000, 1_000_000) : ++lastAccount;
    long hold = ++lastHold;
    long heldNs = startNs + 25 * MS;
    long secondNs = startNs + random.nextLong(50 * MS, 5 * SECOND);
    long nearNs = random.nextLong(-25 * MS, 25 * MS);
    long thirdNs = secondNs + (random.nextBoolean() ? nearNs : random.nextLong(5 * SECOND));
    plan(heldNs, HOLD, account, hold, 500, 0);
    switch (kind) {
      case 0 -> {}
      case 1 -> plan(secondNs, CAPTURE, account, hold, 501, 0);
      case 2, 3, 4 -> {
        plan(secondNs, kind == 2 ? RELEASE : CAPTURE, account, hold, 500, 0);
        plan(thirdNs, kind == 3 ? RELEASE : CAPTURE, account, hold, 500, 0);
      }
      case 5, 6 -> {
        long capturedNs = heldNs + nearNs + (kind == 6 ? 30 * SECOND : 0);
        plan(capturedNs, CAPTURE, account, hold, 500 + random.nextInt(2), 0);
      }
      case 7 -> {
        plan(secondNs, CAPTURE, account, hold, 500, 0);
        plan(thirdNs + 180 * SECOND, random.nextBoolean() ? RELEASE : HOLD, account, hold, 500, 0);
      }
      case 8 -> plan(secondNs, random.nextInt(CLOSE), ++lastAccount, hold, 500, 0);
      case 9 -> {
        plan(secondNs, HOLD, account, hold, 400, 0);
        plan(thirdNs, CAPTURE, account, hold, 500, 0);
      }
      case 10, 11, 12 -> {
        long settledNs = thirdNs + (kind == 12 ? 10 * SECOND : 0);
        plan(secondNs, CLOSE, account, 0, 0, 0);
        plan(settledNs, random.nextBoolean() ? CAPTURE : RELEASE, account, hold, 500, 0);
        plan(thirdNs + random.nextLong(-9 * MS, 9 * MS), HOLD, account, ++lastHold, 500, ORDINARY);
        plan(Math.max(secondNs, thirdNs) + random.nextLong(40 * MS), REOPEN, account, 0, 0, 0);
      }
      default -> {
        plan(secondNs, HOLD, account, ++lastHold, 2_000_000, ORDINARY);
        plan(thirdNs, CAPTURE, account, hold, 4_000_000, 0);
      }
    }
  }

  private static int slot(long timeNs) {
    return (int) (timeNs / TICK_NS % TICKS_AHEAD);
  }

  private void plan(long timeNs, int type, long account, long hold, long amount, long cause) {
    int slot = slot(timeNs);
    int at = plannedCount[slot]++ * WORDS;
    if (at == planned[slot].length) {
      planned[slot] = Arrays.copyOf(planned[slot], 2 * at);
    }
    long[] words = {timeNs, type, account, hold, amount, cause};
    System.arraycopy(words, 0, planned[slot], at, WORDS);
  }
}
