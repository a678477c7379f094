package io.slicewatch.microbench;

import io.slicewatch.microbench.EventFeeder.Spelling;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Makes holds at a steady rate, and settles each 50 ms to 20 s later. One account has 30% of them
 * and the rest are Zipf 1.0. One hold in 10,000 is never settled.
 */
final class HoldGenerator {
  private static final int HOLDS_A_SECOND = 50_000;
  private static final int ACCOUNTS = 250_000;
  private static final int ORGS = 100;
  private static final int WHEEL = 21 * HOLDS_A_SECOND;

  private final Traffic traffic;
  private final EventFeeder feeder;
  private final SplittableRandom random = new SplittableRandom(2);
  private final int[] holdTypes;
  private final int[] captureTypes;
  private final int[] releaseTypes;

  /** By the tick that settles it: a hold's number, or 0, and its account. */
  private final long[] dueHolds = new long[WHEEL];

  private final int[] dueAccounts = new int[WHEEL];
  private long tick;
  private int phase;
  private int closedAccount;

  HoldGenerator(Traffic traffic, EventFeeder feeder) {
    this.traffic = traffic;
    this.feeder = feeder;
    this.holdTypes = types("hold");
    this.captureTypes = types("capture");
    this.releaseTypes = types("release");
  }

  long seconds() {
    return tick / HOLDS_A_SECOND;
  }

  void fillBlock() {
    while (!feeder.isFull()) {
      switch (phase) {
        case 0 -> hold();
        case 1 -> settle();
        default -> closeOrReopen();
      }
      phase = (phase + 1) % 3;
    }
  }

  private void hold() {
    feeder.nowNs += 1_000_000_000 / HOLDS_A_SECOND;
    long hold = ++tick;
    int account = account();
    withAccount(holdTypes[copy(hold)], account).key(holdSpelling(), hold).number(5000);
    if (random.nextInt(10_000) != 0) {
      long due = tick + random.nextInt(HOLDS_A_SECOND / 20, 20 * HOLDS_A_SECOND);
      for (int tries = 0; dueHolds[(int) (due % WHEEL)] != 0; tries++) {
        due = tries < 8 ? tick + random.nextInt(HOLDS_A_SECOND / 20, 20 * HOLDS_A_SECOND) : due + 1;
      }
      dueHolds[(int) (due % WHEEL)] = hold;
      dueAccounts[(int) (due % WHEEL)] = account;
    }
  }

  private void settle() {
    int slot = (int) (tick % WHEEL);
    long hold = dueHolds[slot];
    if (hold == 0) {
      return;
    }
    dueHolds[slot] = 0;
    boolean captured = random.nextInt(100) < 85;
    int type = (captured ? captureTypes : releaseTypes)[copy(hold)];
    (traffic == Traffic.HOLD_ONLY ? feeder.event(type) : withAccount(type, dueAccounts[slot]))
        .key(holdSpelling(), hold);
    if (captured) {
      feeder.number(4000);
    }
  }

  private void closeOrReopen() {
    boolean often = traffic == Traffic.THREE_LEVELS;
    long period = often ? 25 : HOLDS_A_SECOND;
    if (tick % period != 0) {
      return;
    }
    if (tick / period % 2 == 0) {
      closedAccount = often ? account() : ACCOUNTS / 2 + random.nextInt(ACCOUNTS / 2);
      withAccount(feeder.type("close0"), closedAccount);
    } else {
      withAccount(feeder.type("reopen0"), closedAccount);
    }
  }

  private EventFeeder withAccount(int type, int account) {
    feeder.event(type);
    if (traffic == Traffic.THREE_LEVELS) {
      feeder.key(Spelling.ACCOUNT, account % ORGS);
    }
    boolean isLong = traffic == Traffic.LONG_KEYS;
    return feeder.key(isLong ? Spelling.LONG_NON_ASCII : Spelling.ACCOUNT, ~account);
  }

  private int account() {
    boolean hot = traffic == Traffic.ONE_SLICE || random.nextInt(100) < 30;
    return hot ? 0 : (int) Math.pow(ACCOUNTS, random.nextDouble());
  }

  private Spelling holdSpelling() {
    return traffic == Traffic.LONG_KEYS ? Spelling.LONG_NON_ASCII : Spelling.UUID;
  }

  private int copy(long hold) {
    return (int) (((hold * 0x9E37_79B9_7F4A_7C15L) >>> 32) % traffic.copies());
  }

  private int[] types(String name) {
    return IntStream.range(0, traffic.copies()).map(copy -> feeder.type(name + copy)).toArray();
  }
}
