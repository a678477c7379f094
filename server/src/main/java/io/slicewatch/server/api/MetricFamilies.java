package io.slicewatch.server.api;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.slicewatch.server.http.Answer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;

/** Collects the metrics of one scrape. Every name gets the prefix {@code slicewatch_}. */
final class MetricFamilies {
  private static final String PREFIX = "slicewatch_";

  private final MetricSnapshots.Builder families = MetricSnapshots.builder();

  /** Samples by their labels. Samples with equal labels are merged. */
  static final class Samples {
    private final Map<Labels, Double> values = new HashMap<>();

    static Samples of(double value) {
      return new Samples().add(value);
    }

    Samples add(double value, String... labels) {
      values.merge(Labels.of(labels), value, Double::sum);
      return this;
    }

    Samples raiseTo(double value, String... labels) {
      values.merge(Labels.of(labels), value, Math::max);
      return this;
    }
  }

  void gauge(String name, String help, Samples samples) {
    GaugeSnapshot.Builder family = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    samples.values.forEach((labels, value) ->
        family.dataPoint(
            GaugeSnapshot.GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    families.metricSnapshot(family.build());
  }

  /** A counter, whose name gets the suffix {@code _total}. */
  void counter(String name, String help, Samples samples) {
    CounterSnapshot.Builder family = CounterSnapshot.builder().name(PREFIX + name).help(help);
    samples.values.forEach((labels, value) ->
        family.dataPoint(
            CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(labels)
                .value(value)
                .build()));
    families.metricSnapshot(family.build());
  }

  Answer answer() {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, families.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Answer.ok(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }
}
