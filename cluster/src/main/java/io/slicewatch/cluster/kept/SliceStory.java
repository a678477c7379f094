package io.slicewatch.cluster.kept;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.gaps.FirstEvents;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.TraceSink;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Picks one slice's events out of a {@link Playback}: those of a rule that have one of some keys,
 * and differ in none of them. It also picks the gaps in the rule's event types.
 */
public final class SliceStory implements Playback.Audience {
  /** Hears the story in the trace's order. */
  public interface Listener {
    /** An event that was not accepted has only its keys. */
    void event(Evidence.Event event, boolean isAccepted);

    /** A gap that ends later is told twice, first as {@link Verdict.Gap#OPEN}. */
    void gap(long atNs, Gap gap, long untilNs);
  }

  private final RuleSet rule;
  private final Map<String, String> keys;
  private final Listener listener;

  /** {@code rule} holds one rule, and {@code keys} are some of its parameters. */
  public SliceStory(RuleSet rule, Map<String, String> keys, Listener listener) {
    this.rule = rule;
    this.keys = keys;
    this.listener = listener;
  }

  @Override
  public RuleSet rules() {
    return rule;
  }

  @Override
  public TraceSink begin(Program program, Sources sources, long untilNs) {
    return new Picker(program, sources, untilNs);
  }

  private final class Picker implements TraceSink {
    private final Program program;
    private final Sources sources;
    private final long fromNs;
    private final long untilNs;
    private final Map<Long, Gap> openGaps = new HashMap<>();
    private final List<GapNotice.Opened> untold = new ArrayList<>();
    private final int[] offsets = new int[Protocol.MAX_FIELDS];
    private long cutNs = Engine.BEGINNING;

    Picker(Program program, Sources sources, long untilNs) {
      this.untilNs = untilNs;
      this.program = program;
      this.sources = sources;
      this.fromNs = program.rule(0).fromNs();
    }

    @Override
    public long cutNs(int index) {
      return cutNs;
    }

    @Override
    public void advance(BitSet rules, long timeNs) {
      cutNs = Math.max(cutNs, timeNs);
      tellOpenGaps(timeNs);
    }

    @Override
    public void apply(EventBlock block, BitSet rules) {
      for (int event = 0; event < block.size(); event++) {
        RoutedType type = program.type(block.type(event));
        if (block.timeNs(event) >= fromNs
            && block.timeNs(event) <= untilNs
            && isInSlice(type, block, event)) {
          listener.event(
              Verdicts.evidence(type, sources, block, event, "", ""), block.flags(event) == 0);
        }
      }
    }

    @Override
    public void apply(GapNotice notice, BitSet rules) {
      tellOpenGaps(notice.atNs());
      if (startNs(notice) > untilNs || FirstEvents.isNotice(notice)) {
        return;
      }
      switch (notice) {
        case GapNotice.Opened opened when concernsRule(opened.gap()) -> {
          openGaps.put(opened.gapId(), opened.gap());
          untold.add(opened);
        }
        case GapNotice.Stretch stretch
            when concernsRule(stretch.gap())
                && Math.max(stretch.atNs(), stretch.untilNs()) >= fromNs ->
            listener.gap(Math.max(fromNs, stretch.atNs()), stretch.gap(), stretch.untilNs());
        case GapNotice.Ended ended -> {
          Gap gap = openGaps.remove(ended.gapId());
          if (gap != null && !untold.removeIf(opened -> opened.gapId() == ended.gapId())) {
            listener.gap(ended.atNs(), gap, ended.untilNs());
          }
        }
        default -> {}
      }
    }

    /** A gap that is told late starts before its place. */
    private static long startNs(GapNotice notice) {
      return switch (notice) {
        case GapNotice.Opened opened -> Math.min(opened.atNs(), opened.gap().fromNs());
        case GapNotice.Stretch stretch -> Math.min(stretch.atNs(), stretch.gap().fromNs());
        default -> notice.atNs();
      };
    }

    /** Those that end before the story starts are never told. */
    private void tellOpenGaps(long nowNs) {
      if (nowNs >= fromNs) {
        untold.forEach(opened ->
            listener.gap(Math.max(fromNs, opened.atNs()), opened.gap(), Verdict.Gap.OPEN));
        untold.clear();
      }
    }

    private boolean concernsRule(Gap gap) {
      return !Collections.disjoint(
          gap.seenBy(program.rule(0), fromNs).types(), program.rule(0).eventNames());
    }

    private boolean isInSlice(RoutedType type, EventBlock block, int event) {
      type.locateFields(block.bytes(event), block.offset(event), block.flags(event) != 0, offsets);
      List<Trigger> triggers =
          rule.rules().getFirst().triggers().stream()
              .filter(trigger -> trigger.event().equals(type.name()))
              .toList();
      // An event that is only looked up has no trigger, and its fields stand for themselves.
      return triggers.isEmpty()
          ? matches(type, block.bytes(event), key -> key)
          : triggers.stream()
              .anyMatch(trigger ->
                  matches(
                      type,
                      block.bytes(event),
                      key -> trigger.fieldByParameter().getOrDefault(key, "")));
    }

    private boolean matches(RoutedType type, byte[] bytes, UnaryOperator<String> fieldOfKey) {
      boolean sharesKey = keys.isEmpty();
      for (Map.Entry<String, String> key : keys.entrySet()) {
        int field = type.schema().indexOf(fieldOfKey.apply(key.getKey()));
        if (field >= 0 && type.fieldTypes()[field] == FieldType.KEY) {
          if (!Keys.unpack(bytes, offsets[field]).equals(key.getValue())) {
            return false;
          }
          sharesKey = true;
        }
      }
      return sharesKey;
    }
  }
}
