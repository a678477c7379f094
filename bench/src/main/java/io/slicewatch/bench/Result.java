package io.slicewatch.bench;

import io.slicewatch.bench.PartTally.Count;
import io.slicewatch.bench.RunTimeline.Series;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The figures of a whole run. */
public record Result(Workload workload, PartTally tally) {
  private static final int WINDOW_SECONDS = 10;
  private static final long PROMPT_MS = 2000;

  /** Why the run failed. It passed if there is no reason. */
  public List<String> failures() {
    List<String> failures = errors();
    check(
        failures,
        tally.get(Count.LATE_SETTLEMENTS),
        "holds were settled late, since the load fell %d ms behind its plan"
            .formatted(tally.get(Count.MAX_PLAYER_LAG_MS)));
    if (tally.get(Count.GAVE_UP) > 0) {
      long behindMs = tally.get(Count.MAX_BEHIND_MS);
      failures.add(
          "gave up waiting for the cluster, which %s; %d alerts were still to come"
              .formatted(
                  behindMs == 0
                      ? "did not say how far it had judged"
                      : "was " + behindMs + " ms behind",
                  tally.get(Count.UNJUDGED_ALERTS)));
    }
    return failures;
  }

  /** Whether a verdict was wrong or an event lost, which is worse than a cluster that is late. */
  public boolean isWrong() {
    return !errors().isEmpty();
  }

  private List<String> errors() {
    List<String> failures = new ArrayList<>();
    boolean lossAllowed = workload.has(Profile.OVERLOAD);
    check(failures, workload.parts() - tally.get(Count.PARTS), "parts did not report");
    check(failures, tally.get(Count.FALSE_ALERTS), "alerts were false");
    check(failures, tally.get(Count.MISSING_ALERTS), "alerts never came");
    check(
        failures,
        tally.get(Count.EMITTED)
            - tally.get(Count.ACCEPTED)
            - tally.get(Count.REFUSED)
            - tally.get(Count.LOST_WITH_HOSTS),
        "events were never answered for");
    check(failures, lossAllowed ? 0 : tally.get(Count.REFUSED), "events were dropped or refused");
    check(
        failures,
        tally.get(Count.REFUSED) > 0 ? 0 : tally.get(Count.UNEXPLAINED),
        "verdicts were inconclusive though nothing was lost");
    return failures;
  }

  /** One line of JSON. */
  public String toLine() {
    long measured = tally.get(Count.MEASURED_EVENTS);
    long alerts = tally.get(Count.ALERTS);
    ObjectNode json = JsonMapper.shared().createObjectNode();
    json.put("passed", failures().isEmpty());
    json.put("accepted", tally.get(Count.ACCEPTED));
    json.put(
        "events_per_s",
        Math.round(ratio(tally.get(Count.ACCEPTED) * 1000, tally.get(Count.MAX_PLAYED_MS))));
    json.put("measured_events_per_s", measured / workload.seconds());
    int from = workload.warmupSeconds();
    RunTimeline line = tally.timeline();
    if (line.has(Series.JUDGED_MS)) {
      double checked = line.checked(from + workload.seconds()) - line.checked(from);
      json.put("checked_per_s", Math.round(checked / workload.seconds()));
    }
    json.put("refused", tally.get(Count.REFUSED));
    json.put("alerts", alerts);
    json.put("false_alerts", tally.get(Count.FALSE_ALERTS));
    json.put("missing_alerts", tally.get(Count.MISSING_ALERTS));
    json.put("unjudged_alerts", tally.get(Count.UNJUDGED_ALERTS));
    json.put("judged_to_end", tally.get(Count.GAVE_UP) == 0);
    json.put("waited_ms", tally.get(Count.MAX_WAITED_MS));
    if (tally.get(Count.GAVE_UP) > 0) {
      json.put("behind_ms", tally.get(Count.MAX_BEHIND_MS));
    }
    json.put("inconclusive", tally.get(Count.INCONCLUSIVE));
    json.put("suspects", tally.get(Count.SUSPECTS));
    json.put(
        "conclusive_share",
        alerts == 0 ? 1 : rounded(ratio(alerts, alerts + tally.get(Count.HELD_BACK_ALERTS))));
    putLatencies(json);
    json.put("accept_max_ms", tally.get(Count.MAX_ACCEPT_MS));
    json.put("live_instances", tally.get(Count.LIVE_INSTANCES));
    json.put(
        "bytes_per_instance",
        rounded(ratio(tally.get(Count.INSTANCE_BYTES), tally.get(Count.INSTANCE_COPIES))));
    json.put(
        "server_cpu_s_per_million",
        rounded(ratio(tally.get(Count.SERVER_CPU_MS) * 1000, measured)));
    json.put(
        "events_per_s_per_server_core",
        Math.round(ratio(measured * 1000, tally.get(Count.SERVER_CPU_MS))));
    json.put("busiest_node_over_mean", tally.get(Count.MAX_BUSIEST_NODE_PERMILLE) / 1e3);
    json.put("moves", tally.get(Count.MOVES));
    putHalves(json, "lag_ms_by_half", Count.EARLY_LAG_MS, Count.LATE_LAG_MS);
    putHalves(json, "memory_bytes_by_half", Count.EARLY_RESIDENT_BYTES, Count.LATE_RESIDENT_BYTES);
    putHalves(json, "disk_bytes_by_half", Count.EARLY_DISK_BYTES, Count.LATE_DISK_BYTES);
    json.put(
        "load_cpu_s_per_million", rounded(ratio(tally.get(Count.EMITTER_CPU_MS) * 1000, measured)));
    json.put("load_memory_bytes", tally.get(Count.EMITTER_MEMORY_BYTES));
    json.put("load_lag_max_ms", tally.get(Count.MAX_PLAYER_LAG_MS));
    json.put("late_settlements", tally.get(Count.LATE_SETTLEMENTS));
    json.put("clock_error_p50_us", tally.get(Count.MAX_MEDIAN_CLOCK_ERROR_US));
    json.put("clock_error_max_us", tally.get(Count.MAX_CLOCK_ERROR_US));
    json.put("rate", workload.rate())
        .put("sources", workload.sources())
        .put("seconds", workload.seconds());
    json.put("warmup", workload.warmupSeconds())
        .put("seed", workload.seed())
        .put("parts", workload.parts());
    workload.profiles().stream()
        .sorted()
        .map(Profile::toString)
        .forEach(json.putArray("profiles")::add);
    if (workload.shape() != null) {
      json.put("shape", workload.shape().toString());
    }
    if (workload.has(Profile.CHURN)) {
      long fresh = tally.get(Count.FRESH_ALERTS);
      json.put("lost_with_hosts", tally.get(Count.LOST_WITH_HOSTS));
      json.put(
          "fresh_conclusive_share",
          fresh == 0 ? 1 : rounded(ratio(fresh, fresh + tally.get(Count.FRESH_SUSPECTS))));
    }
    if (workload.has(Profile.FANOUT)) {
      json.put("fanout_holds", CrowdProfiles.fanoutHolds(workload));
    }
    if (workload.has(Profile.OVERLOAD) && line.has(Series.JUDGED_MS)) {
      putOverload(json, line);
    }
    return json.toString();
  }

  private void putOverload(ObjectNode json, RunTimeline line) {
    int from = (int) (workload.overloadFromNs() / Workload.SECOND_NS);
    int until = from + workload.overload().seconds();
    int end = workload.warmupSeconds() + workload.seconds();
    IntToLongFunction checked =
        at -> Math.round((line.checked(at + WINDOW_SECONDS) - line.checked(at)) / WINDOW_SECONDS);
    ObjectNode overload = json.putObject("overload");
    overload
        .put("factor", workload.overload().factor())
        .put("from_s", from)
        .put("until_s", until)
        .put(
            "offered_per_s",
            Math.round(
                ratio(
                    line.at(Series.OFFERED, until) - line.at(Series.OFFERED, from), until - from)))
        .put(
            "checked_per_s",
            Math.round((line.checked(until) - line.checked(from)) / Math.max(1, until - from)))
        .put("least_checked_per_s", windows(from, until).mapToLong(checked).min().orElse(0))
        .put("recovered_after_s", line.secondsToRecover(until, end, PROMPT_MS));
    windows(from, until)
        .mapToLong(checked)
        .forEach(overload.putArray("checked_per_s_by_10_s")::add);
    ObjectNode byWindow = json.putObject("every_10_s");
    BiConsumer<String, IntToLongFunction> put =
        (name, figure) ->
            windows(workload.warmupSeconds(), end)
                .mapToLong(figure)
                .forEach(byWindow.putArray(name)::add);
    put.accept("checked_per_s", checked);
    put.accept("lag_ms", at -> line.lagMs(at + WINDOW_SECONDS));
    put.accept("memory_mib", at -> line.peak(Series.RESIDENT_BYTES, at, at + WINDOW_SECONDS) >> 20);
    put.accept("disk_mib", at -> line.peak(Series.DISK_BYTES, at, at + WINDOW_SECONDS) >> 20);
  }

  /** The first second of each whole window in a stretch. */
  private static IntStream windows(int from, int until) {
    return IntStream.iterate(from, at -> at + WINDOW_SECONDS <= until, at -> at + WINDOW_SECONDS);
  }

  private void putHalves(ObjectNode json, String name, Count early, Count late) {
    json.putArray(name).add(tally.get(early)).add(tally.get(late));
  }

  private void putLatencies(ObjectNode json) {
    Histogram all = PartTally.newHistogram();
    Alert.byOrigin().stream().map(tally::latency).forEach(all::add);
    json.put("alert_p50_ms", millis(all, 50));
    json.put("alert_p99_ms", millis(all, 99));
    json.put("alert_p999_ms", millis(all, 99.9));
    json.put("alert_max_ms", millis(all, 100));
    for (Alert kind : Alert.values()) {
      if (tally.latency(kind).getTotalCount() > 0) {
        json.put(
            kind.name().toLowerCase(Locale.ROOT) + "_alert_p99_ms",
            millis(tally.latency(kind), 99));
      }
    }
    if (workload.has(Profile.STRAGGLERS)) {
      putStalls(json, all);
    }
  }

  private void putStalls(ObjectNode json, Histogram all) {
    Histogram unaffected = tally.latency(Alert.UNAFFECTED);
    json.put("unaffected_alert_p50_ms", millis(unaffected, 50));
    json.put("unaffected_alert_p999_ms", millis(unaffected, 99.9));
    json.put("unaffected_share", rounded(ratio(unaffected.getTotalCount(), all.getTotalCount())));
    ObjectNode slowest = json.putObject("slowest_percent");
    for (Alert cause : Alert.byStall()) {
      Histogram some = tally.latency(cause);
      long fromUs = all.getValueAtPercentile(99);
      slowest.put(
          cause.name().toLowerCase(Locale.ROOT),
          fromUs > some.getMaxValue() ? 0 : some.getCountBetweenValues(fromUs, some.getMaxValue()));
    }
    json.put("not_played", "wrong host clocks, which emitters never read");
  }

  static long millis(Histogram latenciesUs, double percentile) {
    return Math.ceilDiv(latenciesUs.getValueAtPercentile(percentile), 1000);
  }

  private static void check(List<String> failures, long count, String what) {
    if (count != 0) {
      failures.add(count + " " + what);
    }
  }

  private static double ratio(long part, long whole) {
    return whole == 0 ? 0 : (double) part / whole;
  }

  private static double rounded(double value) {
    return Math.round(value * 1000) / 1000.0;
  }
}
