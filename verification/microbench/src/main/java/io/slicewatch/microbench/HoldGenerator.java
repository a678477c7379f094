package io.slicewatch.microbench;

import io.slicewatch.microbench.EventFeeder.Spelling;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Makes holds at a steady rate, and settles each 50 ms to 20 s later. One account has 30% of them
 * and the rest are Zipf 1.0. One hold in 10,000 is never settled.
 */
final class HoldGenerator {
  private static final int ORGS = 100;

  private final TrafficMix traffic;
  private final int holdsASecond;
  private final int accounts;
  private final EventFeeder feeder;
  private final SplittableRandom random = new SplittableRandom(2);
  private final int[] holdTypes;
  private final int[] captureTypes;
  private final int[] releaseTypes;

  /** By the tick that settles it: a hold's number, or 0, its time and its account. */
  private final long[] dueHolds;

  private final long[] heldAtNs;

  private final int[] dueAccounts;
  private long tick;
  private int phase;
  private int closedAccount;

  HoldGenerator(TrafficMix traffic, EventFeeder feeder) {
    this.traffic = traffic;
    this.feeder = feeder;
    this.holdsASecond = traffic.holdsASecond();
    this.accounts = traffic.accounts();
    this.dueHolds = new long[21 * holdsASecond];
    this.heldAtNs = new long[dueHolds.length];
    this.dueAccounts = new int[dueHolds.length];
    this.holdTypes = types("hold");
    this.captureTypes = types("capture");
    this.releaseTypes = types("release");
  }

  long seconds() {
    return tick / holdsASecond;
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
    feeder.route();
  }

  private void hold() {
    feeder.nowNs += 1_000_000_000 / holdsASecond;
    long hold = ++tick;
    int account = account();
    withAccount(holdTypes[copy(hold)], account).key(holdSpelling(), hold).number(5000);
    if (random.nextInt(10_000) != 0) {
      long due = tick + random.nextInt(holdsASecond / 20, 20 * holdsASecond);
      for (int tries = 0; dueHolds[(int) (due % dueHolds.length)] != 0; tries++) {
        due = tries < 8 ? tick + random.nextInt(holdsASecond / 20, 20 * holdsASecond) : due + 1;
      }
      dueHolds[(int) (due % dueHolds.length)] = hold;
      heldAtNs[(int) (due % dueHolds.length)] = feeder.nowNs;
      dueAccounts[(int) (due % dueHolds.length)] = account;
    }
  }

  private void settle() {
    int slot = (int) (tick % dueHolds.length);
    long hold = dueHolds[slot];
    if (hold == 0) {
      return;
    }
    dueHolds[slot] = 0;
    boolean captured = random.nextInt(100) < 85;
    int type = (captured ? captureTypes : releaseTypes)[copy(hold)];
    (traffic == TrafficMix.HOLD_ONLY ? feeder.event(type) : withAccount(type, dueAccounts[slot]))
        .key(holdSpelling(), hold);
    feeder.tag(heldAtNs[slot]);
    if (captured) {
      feeder.number(4000);
    }
  }

  private void closeOrReopen() {
    boolean often = traffic == TrafficMix.THREE_LEVELS;
    long period = often ? 25 : holdsASecond;
    if (tick % period != 0) {
      return;
    }
    if (tick / period % 2 == 0) {
      closedAccount = often ? account() : accounts / 2 + random.nextInt(accounts / 2);
      withAccount(feeder.type("close0"), closedAccount);
    } else {
      withAccount(feeder.type("reopen0"), closedAccount);
    }
  }

  private EventFeeder withAccount(int type, int account) {
    feeder.event(type);
    if (traffic == TrafficMix.THREE_LEVELS) {
      feeder.key(Spelling.ACCOUNT, account % ORGS);
    }
    boolean isLong = traffic == TrafficMix.LONG_KEYS;
    return feeder.key(isLong ? Spelling.LONG_NON_ASCII : Spelling.ACCOUNT, ~account);
  }

  private int account() {
    boolean hot = traffic == TrafficMix.ONE_SLICE || random.nextInt(100) < 30;
    return hot ? 0 : (int) Math.pow(accounts, random.nextDouble());
  }

  private Spelling holdSpelling() {
    return traffic == TrafficMix.LONG_KEYS ? Spelling.LONG_NON_ASCII : Spelling.UUID;
  }

  private int copy(long hold) {
    return (int) (((hold * 0x9E37_79B9_7F4A_7C15L) >>> 32) % traffic.copies());
  }

  private int[] types(String name) {
    return IntStream.range(0, traffic.copies()).map(copy -> feeder.type(name + copy)).toArray();
  }
}
