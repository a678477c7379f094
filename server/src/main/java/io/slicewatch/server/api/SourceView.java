package io.slicewatch.server.api;

import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.engine.gaps.Gap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A source as operators see it.
 *
 * @param lagMs how far its promise is behind the cluster's time
 * @param gap the ID of its open gap
 * @param holdsUp the rules that wait for it
 */
record SourceView(
    String name,
    String incarnation,
    String host,
    long pid,
    int lane,
    String state,
    boolean connected,
    List<String> types,
    long events,
    long refused,
    @Nullable Long lagMs,
    long silentMs,
    @Nullable String gap,
    List<String> holdsUp) {

  boolean hasOpenGap() {
    return gap != null && !state.equals(AnswerText.of(LaneStatus.State.DISMISSED));
  }

  /** The sources that these lanes listed, the furthest behind first. */
  static List<SourceView> of(Collection<LaneStatus> lanes, RulesInForce rules) {
    List<SourceView> views = new ArrayList<>();
    for (LaneStatus lane : lanes) {
      lane.sources().forEach(source -> views.add(of(lane, source, rules)));
    }
    views.sort(
        Comparator.comparing(
                (SourceView view) -> view.state().equals(AnswerText.of(LaneStatus.State.ON_TIME)))
            .thenComparing(view -> view.holdsUp().isEmpty())
            .thenComparing(SourceView::name));
    return views;
  }

  private static SourceView of(
      LaneStatus lane, LaneStatus.SourceStatus source, RulesInForce rules) {
    boolean waitedFor =
        source.state() == LaneStatus.State.OVERDUE || source.state() == LaneStatus.State.HELD_BACK;
    return new SourceView(
        source.name(),
        AnswerText.hex(source.incarnation()),
        source.host(),
        source.pid(),
        lane.lane(),
        AnswerText.of(source.state()),
        source.connected(),
        source.types(),
        source.records(),
        source.refused(),
        AnswerText.lagMs(lane.nowNs(), source.promiseNs()),
        source.silentForNs() / 1_000_000,
        source.gapId() == 0 ? null : Gap.formatId(source.gapId()),
        waitedFor ? rules.using(source.types()) : List.of());
  }
}
