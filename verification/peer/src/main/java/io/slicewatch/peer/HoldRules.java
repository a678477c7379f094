package io.slicewatch.peer;

import java.io.IOException;
import java.io.Serial;
import java.util.Map;
import java.util.Objects;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.array.LongPrimitiveArraySerializer;
import org.apache.flink.runtime.state.VoidNamespace;
import org.apache.flink.streaming.api.operators.InternalTimer;
import org.jspecify.annotations.Nullable;

/** The two rules that are per hold, fused into one state and one timer. */
final class HoldRules extends OrderedRules {
  @Serial private static final long serialVersionUID = 1;
  private static final long[] CAPTURED = {Payment.CAPTURE};
  private static final long[] RELEASED = {Payment.RELEASE};

  /** An open hold's deadline and amount, or how it was settled. */
  private transient @Nullable ValueState<long[]> state;

  @Override
  public void open() throws Exception {
    super.open();
    state =
        getRuntimeContext()
            .getState(new ValueStateDescriptor<>("hold", LongPrimitiveArraySerializer.INSTANCE));
  }

  @Override
  PackedKey keyOf(Payment payment) {
    return payment.hold();
  }

  @Override
  void step(PackedKey hold, Payment payment) throws IOException {
    ValueState<long[]> stored = Objects.requireNonNull(state);
    long[] now = stored.value();
    if (payment.type == Payment.HOLD) {
      if (now == null) {
        stored.update(new long[] {payment.timeNs + 30 * SECOND_NS, payment.amount});
        startTimer(payment.timeNs + 30 * SECOND_NS);
      }
    } else if (now != null && now.length == 2) {
      if (payment.type == Payment.CAPTURE && payment.amount > now[1]) {
        fail(
            "capture_within_hold",
            Map.of("hold", hold.asHold()),
            "captured more than was held",
            payment.timeNs);
      }
      cancelTimer(now[0]);
      startTimer(payment.timeNs + 180 * SECOND_NS);
      stored.update(payment.type == Payment.CAPTURE ? CAPTURED : RELEASED);
    } else if (now != null && now[0] != payment.type) {
      String message =
          payment.type == Payment.CAPTURE ? "captured after release" : "released after capture";
      fail("hold_settled_once", Map.of("hold", hold.asHold()), message, payment.timeNs);
      stored.clear();
    }
  }

  @Override
  public void onEventTime(InternalTimer<PackedKey, VoidNamespace> timer) throws IOException {
    ValueState<long[]> stored = Objects.requireNonNull(state);
    long[] now = stored.value();
    if (now != null && now.length == 2) {
      fail(
          "hold_settled_once",
          Map.of("hold", timer.getKey().asHold()),
          "neither captured nor released",
          timer.getTimestamp());
    }
    stored.clear();
  }
}
