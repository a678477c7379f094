package io.slicewatch.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The events of one account, or of one hold, in a causal chain, and the verdicts that they must
 * raise. What is expected comes from what each rule says in English, and owes nothing to the
 * engine.
 */
final class Story {
  private final Payments payments;
  private final Expectations expectations;
  private final int team;
  private final long account;
  private final List<Expectations.Expected> expected = new ArrayList<>();
  private long firstNs;
  private long lastNs;
  private boolean damaged;

  Story(Payments payments, Expectations expectations, long account) {
    this.payments = payments;
    this.expectations = expectations;
    this.team = payments.anyTeam();
    this.account = account;
  }

  Moment hold(long hold) {
    return hold(hold, Payments.amountOf(hold));
  }

  Moment hold(long hold, long amount) {
    return played(() -> payments.hold(team, account, hold, amount, lastNs));
  }

  Moment capture(long hold, long extra) {
    return played(
        () -> payments.capture(team, account, hold, Payments.amountOf(hold) + extra, lastNs));
  }

  Moment release(long hold) {
    return played(() -> payments.release(team, account, hold, lastNs));
  }

  Moment close() {
    return played(() -> payments.close(team, account, lastNs));
  }

  Moment reopen() {
    return played(() -> payments.reopen(team, account, lastNs));
  }

  String ofHold(long hold) {
    return "hold=" + payments.ids().uuid(hold);
  }

  String ofAccount() {
    return "account=" + payments.ids().account(account);
  }

  String ofBoth(long hold) {
    return ofAccount() + "," + ofHold(hold);
  }

  void expect(
      Alert kind, String rule, String binding, String message, Moment time, long plannedNs) {
    Alert counted = account < 0 ? Alert.HOT_KEY : kind;
    Expectations.Identity identity =
        new Expectations.Identity(rule + payments.suffixOf(team), binding, message);
    Expectations.Expected violation = expectations.expect(identity, time, counted, plannedNs);
    violation.beganBefore(time.latestNs() - firstNs);
    expected.add(violation);
    if (damaged) {
      violation.excuse();
    }
  }

  /** Once an event of the story is dropped, its violations may be reported or not. */
  private Moment played(LongSupplier emit) {
    long droppedBefore = payments.dropped();
    long earliestNs = payments.clusterTimeNs();
    lastNs = emit.getAsLong();
    firstNs = firstNs == 0 ? lastNs : firstNs;
    if (payments.dropped() > droppedBefore && !damaged) {
      damaged = true;
      expected.forEach(Expectations.Expected::excuse);
    }
    return new Moment(earliestNs, lastNs);
  }
}
