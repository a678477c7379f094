package io.slicewatch.bench;

import static io.slicewatch.bench.Workload.MILLISECOND_NS;
import static io.slicewatch.bench.Workload.SECOND_NS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Writes one player's share of the churn profile into its script: every 2 s a source is killed and
 * its spool adopted, and every minute a host is lost with its sources' spools.
 *
 * <p>A source's traffic goes to a successor of the same name, which has connected beforehand. So
 * the load stays the same, and no event is late.
 */
final class Churn {
  private static final long KILL_EVERY_NS = 2 * SECOND_NS;
  private static final long FIRST_LOSS_NS = 20 * SECOND_NS;
  private static final long LOSS_EVERY_NS = 60 * SECOND_NS;
  private static final long REPORTED_AFTER_NS = 5 * SECOND_NS;
  private static final long SUCCESSOR_STARTS_NS = SECOND_NS;
  private static final int MOST_SOURCES_OF_A_HOST = 8;

  private final Workload workload;
  private final PlayerScript script;
  private final List<EmitterSource> unharmed;
  private final Target target;
  private final Expectations expectations;
  private final RandomGenerator random;
  private final Consumer<String> log;
  private final List<CompletableFuture<?>> reports = new ArrayList<>();

  Churn(
      Workload workload,
      PlayerScript script,
      Fleet fleet,
      Target target,
      Expectations expectations,
      RandomGenerator random,
      Consumer<String> log) {
    this.workload = workload;
    this.script = script;
    this.unharmed = new ArrayList<>(fleet.sources().stream().map(EmitterSource::of).toList());
    this.target = target;
    this.expectations = expectations;
    this.random = random;
    this.log = log;
  }

  /** When in the run hosts are lost. It follows from the plan alone, so every part knows. */
  static List<Long> hostLossesNs(Workload workload) {
    return LongStream.iterate(
            FIRST_LOSS_NS,
            atNs -> workload.has(Profile.CHURN) && atNs + REPORTED_AFTER_NS <= workload.endNs(),
            atNs -> atNs + LOSS_EVERY_NS)
        .boxed()
        .toList();
  }

  /** The players take turns. */
  void plan(int player) {
    long stepNs = KILL_EVERY_NS * workload.players();
    for (long atNs = SECOND_NS + KILL_EVERY_NS * player; atNs < workload.endNs(); atNs += stepNs) {
      script.at(atNs - SUCCESSOR_STARTS_NS, this::killOne);
    }
    List<Long> lossesNs = hostLossesNs(workload);
    for (int loss = player; loss < lossesNs.size(); loss += workload.players()) {
      script.at(lossesNs.get(loss) - SUCCESSOR_STARTS_NS, this::loseHost);
    }
  }

  /** Waits until every lost host has been reported. */
  void finish() {
    reports.forEach(CompletableFuture::join);
  }

  private void killOne(long nowNs) {
    List<EmitterSource> victims = draw(1);
    List<Incarnation> successors = victims.stream().map(EmitterSource::startSuccessor).toList();
    script.once(
        nowNs + SUCCESSOR_STARTS_NS,
        allDone(successors.stream().map(each -> each.emitter.connected()).toList()),
        _ -> replace(victims, successors).forEach(Incarnation::kill));
  }

  /** The host dies only once each event whose keys were not noted is safe. */
  private void loseHost(long nowNs) {
    List<EmitterSource> victims = draw(Math.clamp(unharmed.size() / 4, 1, MOST_SOURCES_OF_A_HOST));
    List<EventKeys> keys = victims.stream().map(_ -> new EventKeys()).toList();
    List<Incarnation> successors = victims.stream().map(EmitterSource::startSuccessor).toList();
    List<CompletableFuture<?>> ready = new ArrayList<>();
    for (int i = 0; i < victims.size(); i++) {
      victims.get(i).noteKeysIn(keys.get(i));
      ready.add(victims.get(i).flushAsync());
      ready.add(successors.get(i).emitter.connected());
    }
    script.once(
        nowNs + SUCCESSOR_STARTS_NS,
        allDone(ready),
        diedNs -> {
          List<Incarnation> lost = replace(victims, successors);
          for (int i = 0; i < lost.size(); i++) {
            long kept = lost.get(i).kept;
            EventKeys its = keys.get(i);
            reports.add(
                lost.get(i)
                    .lose()
                    .thenAccept(answered ->
                        expectations.lostWithHost(kept - answered, its.from(answered))));
          }
          List<String> names = victims.stream().map(EmitterSource::name).toList();
          log.accept("%4d s  a host is lost with %s".formatted(diedNs / SECOND_NS, names));
          reports.add(
              CompletableFuture.runAsync(
                  () -> report(names, lost), Thread.ofPlatform().daemon()::start));
        });
  }

  /** Does what an orchestrator would. A source that the cluster has heard lately is left alone. */
  private void report(List<String> names, List<Incarnation> lost) {
    LockSupport.parkNanos(REPORTED_AFTER_NS);
    Set<String> left = new HashSet<>(names);
    for (long fromNs = System.nanoTime();
        !left.isEmpty() && System.nanoTime() - fromNs < Ending.PATIENCE_NS; ) {
      try {
        target.retire(left).forEach(left::remove);
      } catch (RuntimeException unreachable) {
        log.accept("cannot report a lost host, and trying again: " + unreachable.getMessage());
      }
      LockSupport.parkNanos(left.isEmpty() ? 0 : 500 * MILLISECOND_NS);
    }
    lost.forEach(Incarnation::closeSockets);
  }

  /** A run must end even if the cluster has gone for good. */
  private static BooleanSupplier allDone(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
            .orTimeout(Ending.PATIENCE_NS, TimeUnit.NANOSECONDS)
        ::isDone;
  }

  /** Takes sources out of the draw until they have been replaced. */
  private List<EmitterSource> draw(int count) {
    Collections.shuffle(unharmed, random);
    List<EmitterSource> last =
        unharmed.subList(Math.max(0, unharmed.size() - count), unharmed.size());
    List<EmitterSource> drawn = List.copyOf(last);
    last.clear();
    return drawn;
  }

  private List<Incarnation> replace(List<EmitterSource> victims, List<Incarnation> successors) {
    List<Incarnation> replaced = new ArrayList<>();
    for (int i = 0; i < victims.size(); i++) {
      replaced.add(victims.get(i).replaceBy(successors.get(i)));
    }
    unharmed.addAll(victims);
    return replaced;
  }
}
