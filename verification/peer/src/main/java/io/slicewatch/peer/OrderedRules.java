package io.slicewatch.peer;

import io.slicewatch.bench.Workload;
import java.io.Serial;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.runtime.state.VoidNamespace;
import org.apache.flink.runtime.state.VoidNamespaceSerializer;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.InternalTimer;
import org.apache.flink.streaming.api.operators.InternalTimerService;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.operators.Triggerable;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Keyed rules that see their events in time order. One buffer for the whole task is sorted at each
 * watermark, which is far cheaper than a buffer and a timer for each key. Times are nanoseconds.
 */
abstract class OrderedRules extends AbstractStreamOperator<String>
    implements OneInputStreamOperator<Payment, String>, Triggerable<PackedKey, VoidNamespace> {
  static final long SECOND_NS = 1_000_000_000L;

  @Serial private static final long serialVersionUID = 1;

  private final ArrayList<Payment> buffer = new ArrayList<>();
  private transient @Nullable ListState<Payment> savedBuffer;
  private transient @Nullable InternalTimerService<VoidNamespace> timers;

  abstract PackedKey keyOf(Payment payment);

  abstract void step(PackedKey key, Payment payment) throws Exception;

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    savedBuffer =
        context
            .getOperatorStateStore()
            .getListState(new ListStateDescriptor<>("buffer", Payment.class));
    savedBuffer.get().forEach(buffer::add);
  }

  @Override
  public void snapshotState(StateSnapshotContext context) throws Exception {
    Objects.requireNonNull(savedBuffer).update(buffer);
  }

  @Override
  public void open() throws Exception {
    timers = getInternalTimerService("timers", VoidNamespaceSerializer.INSTANCE, this);
  }

  @Override
  public void setKeyContextElement(StreamRecord<Payment> element) {
    // The key is set when the event is applied.
  }

  @Override
  public boolean hasKeyContext() {
    return false;
  }

  @Override
  public void processElement(StreamRecord<Payment> element) {
    buffer.add(element.getValue());
  }

  @Override
  public void processWatermark(Watermark mark) throws Exception {
    buffer.sort(
        (a, b) -> a.timeNs != b.timeNs ? Long.compare(a.timeNs, b.timeNs) : a.source - b.source);
    int applied = 0;
    for (;
        applied < buffer.size() && buffer.get(applied).timeNs <= mark.getTimestamp();
        applied++) {
      Payment payment = buffer.get(applied);
      getTimeServiceManager().orElseThrow().advanceWatermark(new Watermark(payment.timeNs - 1));
      PackedKey key = keyOf(payment);
      setCurrentKey(key);
      step(key, payment);
    }
    buffer.subList(0, applied).clear();
    super.processWatermark(mark);
  }

  @Override
  public void onProcessingTime(InternalTimer<PackedKey, VoidNamespace> timer) {
    throw new IllegalStateException("rules use event time only");
  }

  final void startTimer(long deadlineNs) {
    Objects.requireNonNull(timers).registerEventTimeTimer(VoidNamespace.INSTANCE, deadlineNs);
  }

  final void cancelTimer(long deadlineNs) {
    Objects.requireNonNull(timers).deleteEventTimeTimer(VoidNamespace.INSTANCE, deadlineNs);
  }

  final void fail(String rule, Map<String, String> binding, String message, long timeNs) {
    String id = rule + new TreeMap<>(binding) + timeNs;
    String time = Instant.EPOCH.plusNanos(timeNs).toString();
    Map<String, Object> verdict =
        Map.of(
            "id",
            id,
            "verdict",
            "violation",
            "rule",
            rule + Workload.SUFFIX,
            "binding",
            binding,
            "message",
            message,
            "time",
            time);
    output.collect(new StreamRecord<>(JsonMapper.shared().writeValueAsString(verdict)));
  }
}
