package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.control.OperatorRequest.Shuffle.Move;
import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.SimulatedWorld;
import io.slicewatch.wire.EventSchema;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;

/** A whole simulated cluster, with what the tests of shards ask of it. */
final class ShardRig implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int STEPS_PER_SECOND = 50;

  final SimulatedWorld world = new SimulatedWorld(1);
  final SimulatedCluster cluster;
  final SimulatedSubscriber subscriber;
  final Operator operator;
  private final Program program;
  private final Map<Integer, Long> endByLane = new HashMap<>();

  ShardRig(String rules) {
    this(rules, Shape.PLAIN);
  }

  ShardRig(String rules, Shape shape) {
    this(rules, shape, Release.highestLevel());
  }

  ShardRig(String rules, Shape shape, int level) {
    program = Program.of(RuleSet.compile(rules));
    cluster = new SimulatedCluster(world, shape, Map.of("all", rules), 0, level);
    subscriber = new SimulatedSubscriber(cluster);
    operator = new Operator(cluster);
    world
        .network()
        .addObserver((_, _, message) -> {
          if (message instanceof Delivery delivery) {
            endByLane.put(delivery.lane(), delivery.endOffset());
          }
        });
    await(() -> cluster.isReady() && isSettled());
  }

  /** Connects a source of events of up to 16,000 bytes, as a real emitter takes by default. */
  Application sourceOfLargeEvents(String name, String... types) {
    Application source =
        new Application(cluster, name, schemas(types), 32 << 20, 100, null, 16_000);
    await(source::isWatched);
    return source;
  }

  private List<EventSchema> schemas(String... types) {
    return Arrays.stream(types).map(type -> program.typesNamed(type).getFirst().schema()).toList();
  }

  /** Connects a source that declares these types as the rules do. */
  Application source(String name, String... types) {
    return source(name, schemas(types));
  }

  Application source(String name, List<EventSchema> schemas) {
    Application source = new Application(cluster, name, schemas, 32 << 20, 100);
    await(source::isWatched);
    return source;
  }

  /** Calls an action with 0 to {@code count - 1}, evenly over some seconds. */
  void play(int count, int seconds, IntConsumer action) {
    int steps = seconds * STEPS_PER_SECOND;
    for (int step = 0, next = 0; step < steps; step++) {
      for (; next < (long) count * (step + 1) / steps; next++) {
        action.accept(next);
      }
      world.runFor(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
    }
  }

  void run(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  void await(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, PATIENCE)).as("the wait ended").isTrue();
  }

  boolean isSettled() {
    return !copies().isEmpty()
        && copies().stream().allMatch(copy -> copy.live() && !copy.leaving());
  }

  void shuffle(Move move, long choice) {
    assertThat(operator.await(new OperatorRequest.Shuffle(move, choice)))
        .get()
        .isInstanceOf(OperatorReply.Done.class);
  }

  List<ShardCopy> copies() {
    return cluster.map().shards();
  }

  static Address address(ShardCopy copy) {
    return Address.shard(copy.node(), copy.id());
  }

  <T> T ask(Address actor, Message question, Class<T> answer) {
    return answer.cast(operator.await(actor, question, PATIENCE).orElseThrow());
  }

  ShardStatus status(ShardCopy copy) {
    return ask(address(copy), new ShardStatus.Query(), ShardStatus.class);
  }

  /** The entries that the lanes may not yet trim. */
  long logEntriesKept() {
    return cluster.map().lanes().stream()
        .mapToLong(lane -> endByLane.getOrDefault(lane.id(), 0L) - lane.trimOffset())
        .sum();
  }

  /** Adds up a figure over all the copies. */
  long total(ToLongFunction<ShardStatus> figure) {
    return copies().stream().map(this::status).mapToLong(figure).sum();
  }

  /** One parameter's value in each violation of a rule. */
  List<String> violated(String rule, String parameter) {
    return subscriber.violations().stream()
        .filter(verdict -> verdict.rule().name().equals(rule))
        .map(verdict -> verdict.binding().getOrDefault(parameter, ""))
        .toList();
  }

  /** The longest virtual time that one of a rule's verdicts took to arrive. */
  Duration longestDelay(String rule) {
    return Duration.ofNanos(
        subscriber.deliveries().stream()
            .filter(delivery -> delivery.verdict().rule().name().equals(rule))
            .mapToLong(delivery -> delivery.arrivedNs() - delivery.verdict().timeNs())
            .max()
            .orElseThrow());
  }

  List<Verdict> inconclusive() {
    return subscriber.verdicts().stream().filter(verdict -> !verdict.isViolation()).toList();
  }

  @Override
  public void close() {
    world.shutDown();
  }
}
