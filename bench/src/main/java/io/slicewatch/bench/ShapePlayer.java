package io.slicewatch.bench;

import static io.slicewatch.bench.Workload.MILLISECOND_NS;
import static io.slicewatch.bench.Workload.SECOND_NS;

import io.slicewatch.bench.ShapeTraffic.Broken;
import io.slicewatch.emitter.CausalTag;
import io.slicewatch.emitter.EventType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * Plays one thread's share of a shape. Each slot of time starts a healthy story, and takes the
 * steps of earlier ones that are due, so the rate is full only once the longest story has ended.
 * After the last slot, the open stories are finished.
 */
final class ShapePlayer implements LoadPlayer {
  /** The most services that a shape has. */
  static final int LEAST_SOURCES = 4;

  /** The steps of a broken story are this far apart, which no clock's bound can confuse. */
  private static final long BROKEN_PAUSE_NS = 400 * MILLISECOND_NS;

  /** More lost time is not made up, since the burst would break the shapes' own limits. */
  private static final long MOST_MADE_UP_NS = 100 * MILLISECOND_NS;

  private static final double BROKEN_PER_SECOND = 10;
  private static final double MOST_BROKEN_PER_EVENT = 0.001;

  /** Takes a violation that must come, and when in the run it is planned for. */
  interface Expecting {
    void expect(Expectations.Identity identity, EffectiveTime time, Alert kind, long plannedNs);
  }

  private final ShapeTraffic traffic;
  private final Workload workload;
  private final List<LoadSource> sources;
  private final Expecting expecting;
  private final PlayerScript script = new PlayerScript();
  private final int services;
  private final long firstStory;
  private final double slotNs;
  private final long stories;
  private final long slots;

  /** Each is a multiple of their number, so a slot and the stories that it continues share one. */
  private final long[] pausesInSlots;

  /** The tag of each open story's last step, as text, which keeps its proof. */
  private final String[] tags;

  private long slot;
  private long lostNs;
  private long emitted;
  private long dropped;
  private long latestNs;

  /** Plays into the sources that {@link #start} gave. A new salt makes new keys. */
  ShapePlayer(
      Workload workload, int index, List<LoadSource> sources, long salt, Expecting expecting) {
    this.workload = workload;
    this.traffic = workload.shapeTraffic();
    this.sources = sources;
    this.expecting = expecting;
    this.services = servicesOf(traffic);
    this.firstStory = Ids.mix(Ids.mix(salt) + index) >>> 2;
    this.slotNs = SECOND_NS * traffic.eventsPerStory() / workload.ratePerPlayer();
    this.stories = (long) Math.ceil(workload.endNs() / slotNs);
    int kinds = traffic.pausesMs().size();
    this.pausesInSlots =
        traffic.pausesMs().stream()
            .mapToLong(ms -> kinds * (long) Math.ceil(ms * MILLISECOND_NS / slotNs / kinds))
            .toArray();
    long longest =
        Arrays.stream(pausesInSlots).max().orElseThrow() * traffic.steps().getLast().pauses();
    this.slots = stories + longest;
    this.tags = new String[Math.toIntExact(longest + 1)];
    planBrokenStories();
  }

  /** Starts one player's sources. Each declares only the types of its own service. */
  static List<LoadSource> start(Workload workload, int index, Fleet.Starter starter) {
    ShapeTraffic traffic = workload.shapeTraffic();
    List<LoadSource> sources = new ArrayList<>();
    for (int i = 0; i < workload.sourcesOf(index); i++) {
      int service = i % servicesOf(traffic);
      List<EventType> types =
          traffic.steps().stream()
              .filter(step -> step.service() == service)
              .map(ShapeStep::type)
              .distinct()
              .toList();
      sources.add(starter.source("service-%d-%d.host-%d".formatted(service, index, i), types));
    }
    return sources;
  }

  private static int servicesOf(ShapeTraffic traffic) {
    return 1 + Collections.max(traffic.steps().stream().map(ShapeStep::service).toList());
  }

  @Override
  public void play(long startNanos, long clusterStartNs) {
    while (hasSlots()) {
      long behindNs = System.nanoTime() - startNanos - lostNs - nextSlotNs();
      if (behindNs < 0) {
        LockSupport.parkNanos(Math.max(MILLISECOND_NS / 2, -behindNs));
        continue;
      }
      if (behindNs > MOST_MADE_UP_NS) {
        lostNs += behindNs - MOST_MADE_UP_NS;
      }
      playSlot();
    }
  }

  boolean hasSlots() {
    return slot < slots || script.stepsLeft() > 0;
  }

  /** When in the run the next slot is planned for. */
  long nextSlotNs() {
    return (long) ((double) slot * slotNs);
  }

  void playSlot() {
    while (script.playDue(nextSlotNs())) {
      // Each call plays one step.
    }
    long pause = pausesInSlots[(int) (slot % pausesInSlots.length)];
    for (ShapeStep step : traffic.steps()) {
      long nth = slot - step.pauses() * pause;
      if (nth >= 0 && nth < stories && step.happens().test(firstStory + nth)) {
        int place = (int) (nth % tags.length);
        tags[place] = emit(step, firstStory + nth, step.pauses() == 0 ? "" : tags[place]);
      }
    }
    slot++;
  }

  /** They have the numbers below the healthy ones, and take turns by kind. */
  private void planBrokenStories() {
    double perSecond =
        Math.min(BROKEN_PER_SECOND, MOST_BROKEN_PER_EVENT * (double) workload.rate());
    double periodNs = SECOND_NS * workload.players() / perSecond;
    for (int nth = 0; nth * periodNs < workload.endNs(); nth++) {
      Broken broken = traffic.broken().get(nth % traffic.broken().size());
      long story = firstStory - 1 - nth;
      long fromNs = (long) (nth * periodNs);
      long lastStepNs = fromNs + broken.steps().getLast().pauses() * BROKEN_PAUSE_NS;
      if (lastStepNs + broken.secondsLater().applyAsLong(story) * SECOND_NS < workload.endNs()) {
        BrokenStory playing = new BrokenStory(broken, story);
        broken
            .steps()
            .forEach(step -> script.at(fromNs + step.pauses() * BROKEN_PAUSE_NS, playing));
      }
    }
  }

  /** Plays its next step each time. */
  private final class BrokenStory implements PlayerScript.Step {
    private final Broken broken;
    private final long story;
    private int played;
    private String tag = "";
    private boolean whole = true;

    BrokenStory(Broken broken, long story) {
      this.broken = broken;
      this.story = story;
    }

    @Override
    public void play(long plannedNs) {
      ShapeStep step = broken.steps().get(played++);
      LoadSource source = sourceOf(step, story);
      long droppedBefore = dropped;
      long earliestNs = source.clusterTimeNs();
      tag = emit(step, story, tag);
      whole &= dropped == droppedBefore;
      // A drop fails the run by itself.
      if (played == broken.steps().size() && whole) {
        long laterNs = broken.secondsLater().applyAsLong(story) * SECOND_NS;
        String binding =
            broken.keys().stream()
                .map(key -> key + "=" + step.valueOf(key, story))
                .collect(Collectors.joining(","));
        expecting.expect(
            new Expectations.Identity(
                broken.rule() + Workload.SUFFIX, binding, broken.message().apply(story)),
            new EffectiveTime(earliestNs, source.tag()).plus(laterNs),
            laterNs == 0 ? Alert.EVENT : Alert.DEADLINE,
            plannedNs + lostNs + laterNs);
      }
    }
  }

  /** Emits a step after a tag, and returns its own. Either may be empty. */
  private String emit(ShapeStep step, long story, String after) {
    LoadSource source = sourceOf(step, story);
    emitted++;
    dropped += step.fill(source, story).emit(after) ? 0 : 1;
    long tag = source.tag();
    latestNs = Math.max(latestNs, tag);
    return traffic.tagged() ? CausalTag.format(tag) : "";
  }

  private LoadSource sourceOf(ShapeStep step, long story) {
    int ofService = Math.ceilDiv(sources.size() - step.service(), services);
    long nth = ShapeTraffic.pick(story, 50 + step.service(), ofService);
    return sources.get((int) nth * services + step.service());
  }

  @Override
  public long maxLagNs() {
    return lostNs;
  }

  @Override
  public long emitted() {
    return emitted;
  }

  @Override
  public long kept() {
    return emitted - dropped;
  }

  @Override
  public long latestNs() {
    return latestNs;
  }
}
