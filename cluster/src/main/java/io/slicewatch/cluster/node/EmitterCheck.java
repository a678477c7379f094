package io.slicewatch.cluster.node;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.rules.program.Renames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the lanes whether a change would rename an event that an open emitter knows by name. */
final class EmitterCheck {
  private static final long ASK_EVERY_NS = Duration.ofSeconds(1).toNanos();
  private static final int MOST_ASKINGS = 5;
  private static final int MOST_NAMED = 5;

  private final Context context;
  private final Renames before;
  private final Renames after;
  private final Consumer<@Nullable String> done;
  private final List<LogChain> awaited;
  private final Set<String> emitters = new TreeSet<>();
  private final Set<String> missed = new TreeSet<>();
  private final Context.Timer timer;
  private int askings;

  /** Calls {@code done} once, with a reason to refuse the change or with null. */
  EmitterCheck(
      Context context,
      ClusterMap map,
      Renames before,
      Renames after,
      Consumer<@Nullable String> done) {
    this.context = context;
    this.before = before;
    this.after = after;
    this.done = done;
    this.awaited = new ArrayList<>(map.lanes());
    this.timer = context.every(ASK_EVERY_NS, this::ask);
    ask();
  }

  private void ask() {
    if (askings++ == MOST_ASKINGS) {
      finish("nothing was changed: this renames an event, and a lane has not said who emits it");
    } else {
      awaited.forEach(lane -> context.send(lane.primary(), new LaneMessage.Query(true)));
    }
  }

  void take(LaneStatus lane) {
    for (LaneStatus.SourceStatus source : lane.sources()) {
      Set<String> harmed = after.missedBy(source.types());
      harmed.removeAll(before.missedBy(source.types()));
      if (source.goesByNames() && !harmed.isEmpty()) {
        emitters.add(source.name());
        missed.addAll(harmed);
      }
    }
    if (awaited.removeIf(each -> each.id() == lane.lane()) && awaited.isEmpty()) {
      finish(emitters.isEmpty() ? null : refusal());
    }
  }

  private String refusal() {
    return """
    nothing was changed: this renames an event to %s, and emitters still know it only by its \
    old name: %s. `from` is only for JSON.
    Have them emit the event under both names, and then apply this. Retire any that are dead.\
    """
        .formatted(someOf(missed), someOf(emitters));
  }

  private static String someOf(Set<String> names) {
    return String.join(", ", names.stream().limit(MOST_NAMED).toList())
        + (names.size() > MOST_NAMED ? " and " + (names.size() - MOST_NAMED) + " more" : "");
  }

  private void finish(@Nullable String refusal) {
    timer.cancel();
    done.accept(refusal);
  }
}
