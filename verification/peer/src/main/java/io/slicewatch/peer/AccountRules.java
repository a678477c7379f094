package io.slicewatch.peer;

import java.io.Serial;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.array.LongPrimitiveArraySerializer;
import org.apache.flink.runtime.state.VoidNamespace;
import org.apache.flink.streaming.api.operators.InternalTimer;
import org.jspecify.annotations.Nullable;

/**
 * The three rules that are per account, fused. It leaves out the 7-day timer of each open hold,
 * which never fires in a run.
 */
final class AccountRules extends OrderedRules {
  @Serial private static final long serialVersionUID = 1;
  private static final long LIMIT = 1_000_000_000_000_000L;
  private static final int TOTAL = 0;
  private static final int CLOSED = 1;
  private static final int AUDITS = 2;
  private static final Long OPEN = 0L;

  private transient @Nullable ValueState<long[]> accounts;

  /** The account's unsettled holds: {@link #OPEN}, or the deadline that its closing set. */
  private transient @Nullable MapState<PackedKey, Long> holds;

  @Override
  public void open() throws Exception {
    super.open();
    accounts =
        getRuntimeContext()
            .getState(new ValueStateDescriptor<>("account", LongPrimitiveArraySerializer.INSTANCE));
    holds =
        getRuntimeContext()
            .getMapState(new MapStateDescriptor<>("holds", PackedKey.class, Long.class));
  }

  @Override
  PackedKey keyOf(Payment payment) {
    return payment.account();
  }

  @Override
  void step(PackedKey key, Payment payment) throws Exception {
    long[] account = Objects.requireNonNull(accounts).value();
    if (account == null) {
      account = new long[3];
      accounts.update(account);
    }
    switch (payment.type) {
      case Payment.HOLD -> hold(key, account, payment);
      case Payment.CAPTURE -> capture(key, account, payment);
      case Payment.RELEASE -> holds().remove(payment.hold());
      case Payment.CLOSE -> close(account, payment.timeNs + 10 * SECOND_NS);
      case Payment.REOPEN -> account[CLOSED] = 0;
      default -> {
        account[TOTAL] -= payment.amount;
        if (++account[AUDITS] == payment.holdLow && account[TOTAL] != 0) {
          fail(
              "account_within_limit",
              Map.of("account", key.asAccount()),
              "the total is not what was sent",
              payment.timeNs);
        }
      }
    }
  }

  @Override
  public void onEventTime(InternalTimer<PackedKey, VoidNamespace> timer) throws Exception {
    for (Iterator<Map.Entry<PackedKey, Long>> all = holds().iterator(); all.hasNext(); ) {
      Map.Entry<PackedKey, Long> hold = all.next();
      if (hold.getValue() == timer.getTimestamp()) {
        failHold(
            timer.getKey(),
            hold.getKey(),
            "still open after the account closed",
            timer.getTimestamp());
        all.remove();
      }
    }
  }

  private void hold(PackedKey key, long[] account, Payment payment) throws Exception {
    holds().put(payment.hold(), OPEN);
    account[TOTAL] += payment.amount;
    if (account[TOTAL] > LIMIT) {
      fail(
          "account_within_limit",
          Map.of("account", key.asAccount()),
          "over the limit",
          payment.timeNs);
    }
    if (account[CLOSED] != 0) {
      fail(
          "no_hold_on_closed_account",
          Map.of("account", key.asAccount()),
          "new hold on a closed account",
          payment.timeNs);
    }
  }

  private void capture(PackedKey key, long[] account, Payment payment) throws Exception {
    account[TOTAL] -= payment.amount;
    PackedKey hold = payment.hold();
    Long deadlineNs = holds().get(hold);
    if (deadlineNs != null) {
      holds().remove(hold);
      if (!deadlineNs.equals(OPEN)) {
        failHold(key, hold, "captured after the account closed", payment.timeNs);
      }
    }
  }

  private void close(long[] account, long deadlineNs) throws Exception {
    account[CLOSED] = 1;
    for (Map.Entry<PackedKey, Long> hold : holds().entries()) {
      if (hold.getValue().equals(OPEN)) {
        hold.setValue(deadlineNs);
      }
    }
    startTimer(deadlineNs);
  }

  private void failHold(PackedKey account, PackedKey hold, String message, long timeNs) {
    fail(
        "holds_end_with_account",
        Map.of("account", account.asAccount(), "hold", hold.asHold()),
        message,
        timeNs);
  }

  private MapState<PackedKey, Long> holds() {
    return Objects.requireNonNull(holds);
  }
}
