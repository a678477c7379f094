package io.slicewatch.peer;

import java.util.Arrays;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarkOutput;

/** A partition's watermark is the least promise of its sources, so no event is ever late. */
final class PromiseWatermarks implements WatermarkGenerator<Payment> {
  private final int sources;
  private final int partitions;
  private long[] promisesNs = {};

  PromiseWatermarks(int sources, int partitions) {
    this.sources = sources;
    this.partitions = partitions;
  }

  @Override
  public void onEvent(Payment payment, long timestamp, WatermarkOutput output) {
    if (promisesNs.length == 0) {
      promisesNs = new long[Math.ceilDiv(sources - payment.source % partitions, partitions)];
    }
    promisesNs[payment.source / partitions] = payment.timeNs;
  }

  @Override
  public void onPeriodicEmit(WatermarkOutput output) {
    Arrays.stream(promisesNs)
        .min()
        .ifPresent(leastNs -> output.emitWatermark(new Watermark(leastNs)));
  }
}
