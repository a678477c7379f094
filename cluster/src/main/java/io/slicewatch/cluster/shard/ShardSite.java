package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.clock.CalendarSkew;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.services.DiskRoom;
import io.slicewatch.cluster.services.HeapShare;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.cluster.services.StageLog;
import io.slicewatch.cluster.verdicts.VerdictPublisher;
import io.slicewatch.engine.Binding;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.TileCarriage;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.gaps.Skews;
import io.slicewatch.engine.memory.TileFolder;
import io.slicewatch.engine.order.InputSources;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.rules.program.RuleVersion;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What all the parts of one copy share: who it is, where it runs, and the newest map. */
final class ShardSite implements VerdictSink {
  /** About 5 ms of work. */
  private static final int HAND_OVERS_IN_A_TURN = 8192;

  final Context context;
  final NodeServices services;
  private final Skews skews = new Skews();
  final ShardCopy copy;
  final PositionRange range;
  final VerdictPublisher publisher;
  final Withdrawals withdrawals = new Withdrawals(this);
  final RuleCrashes crashes = new RuleCrashes(this);
  final CopyingCost copyingCost = new CopyingCost();
  final TileFolder tiles;

  /** The tiles that the checkpoints on disk may name. */
  private TileFolder.Hold checkpointedTiles;

  Sources sources;

  /**
   * Whether the twin may have upgraded another checkpoint, and so may only suspect what this copy
   * proves. Violations then take the place of their suspects in the verdict log.
   */
  boolean twinMayDoubt;

  private InputSources inputSources;
  private ClusterMap map;
  private Program program;
  private long cpuNs;

  /** Whether this is a new copy, and one that it may replace is down. Any thread reads it. */
  private volatile boolean isRepair;

  ShardSite(Context context, NodeServices services, ClusterMap map, ShardCopy copy) {
    this.context = context;
    this.services = services;
    this.map = map;
    this.program = services.programs().of(map, map.inForce().number());
    this.copy = copy;
    this.range = rangeOf(copy);
    this.inputSources = services.sources().join(copy.id());
    this.sources = inputSources.sources();
    this.publisher = new VerdictPublisher(context);
    this.tiles =
        new TileFolder(
            context.disk().tiles(folder() + "/tiles", this::takesTiles), context.random());
    this.checkpointedTiles = tiles.hold(tiles.files.names());
    limitVerdicts();
    reviewRepair();
  }

  private boolean takesTiles(long bytes) {
    DiskRoom room = services.diskBudget().roomForTiles(context.disk().freeBytes());
    return isRepair ? room.takesTilesOfARepair(bytes) : room.takesTiles(bytes);
  }

  private void reviewRepair() {
    List<ShardCopy> live = map.shards().stream().filter(ShardCopy::live).toList();
    isRepair =
        live.stream().noneMatch(other -> other.id() == copy.id())
            && live.stream()
                .anyMatch(other -> !map.isUp(other.node()) && rangeOf(other).overlaps(range));
  }

  static PositionRange rangeOf(ShardCopy copy) {
    return new PositionRange(copy.firstPosition(), copy.lastPosition());
  }

  InputSources inputSources() {
    return inputSources;
  }

  /** Moves to the node's newest table of sources. Call it only while the copy has no state. */
  void renewSources() {
    inputSources = services.sources().join(copy.id());
    sources = inputSources.sources();
  }

  ClusterMap map() {
    return map;
  }

  void setMap(ClusterMap map) {
    boolean changed = map.inForce().number() != change();
    this.map = map;
    limitVerdicts();
    if (changed) {
      program = services.programs().of(map, change());
    }
    reviewRepair();
  }

  /** The number of the newest change that is in force. */
  int change() {
    return map.inForce().number();
  }

  Program program() {
    return program;
  }

  /** The names of all the event types that any rule has had. */
  List<String> typeNames() {
    return program.types().stream().map(RoutedType::name).distinct().toList();
  }

  /** The other copies of exactly this range. */
  List<ShardCopy> twins() {
    return map.shards().stream()
        .filter(other -> other.id() != copy.id() && rangeOf(other).equals(range))
        .toList();
  }

  /** Whether the lanes still have their entries from these offsets on. A missing offset is 0. */
  boolean canReadFrom(Map<Integer, Long> offsets) {
    return map.lanes().stream()
        .allMatch(lane -> offsets.getOrDefault(lane.id(), 0L) >= lane.trimOffset());
  }

  /** Makes an empty engine whose verdicts are published. */
  Engine newEngine(PositionRange part) {
    Engine engine = Engine.create(program(), part, sources, this);
    engine.limitMemory(services.rowBudget(), tiles);
    engine.useSieve().limitPasses(HAND_OVERS_IN_A_TURN);
    engine.gaps().keepSkewsIn(skews);
    engine.gaps().onLateNews(withdrawals::add);
    return engine;
  }

  /**
   * Returns one way to carry tiles, or while the cluster may have older nodes, the way that they
   * read.
   */
  TileCarriage carriage(TileCarriage wanted) {
    return map.level() >= Release.FOURTH_LEVEL ? wanted : TileCarriage.ROWS;
  }

  /** Hears that the only checkpoint on disk names just some tiles. */
  void checkpointed(TileFolder.Hold named) {
    checkpointedTiles.close();
    checkpointedTiles = named;
    tiles.deleteStrays();
  }

  private void limitVerdicts() {
    publisher.limitTo(shareOf(HeapShare.VERDICTS));
  }

  /** This copy's part of what the node's copies share. */
  long shareOf(HeapShare share) {
    return share.bytes(services.memoryBytes(), copiesHere());
  }

  long copiesHere() {
    return map.shards().stream().filter(each -> each.node() == copy.node()).count();
  }

  @Override
  public boolean isOverflowing() {
    return publisher.isOverflowing();
  }

  @Override
  public void accept(Verdict verdict) {
    accept(verdict, twinMayDoubt && verdict.isViolation() ? gapSuspectOf(verdict) : null);
  }

  @Override
  public void resolved(Verdict resolution) {
    publisher.publish(resolution);
  }

  /** Returns the ID that a violation's step has while gaps leave it in doubt. */
  @Nullable VerdictId gapSuspectOf(Verdict violation) {
    for (RuleVersion rule : program.rulesNamed(violation.rule().name()).reversed()) {
      if (rule.key() == violation.rule().version() && rule.fromNs() <= violation.timeNs()) {
        return Verdicts.gapSuspectId(violation, Binding.of(rule, violation.binding()), rule);
      }
    }
    return null;
  }

  /** Takes a verdict that may also stand for a later one, which has another ID. */
  void accept(Verdict verdict, @Nullable VerdictId claimed) {
    reached(StageLog.RAISED, verdict.timeNs());
    publisher.publish(CalendarSkew.judge(verdict, program, skews), claimed);
  }

  void reached(StageLog stage, long timeNs) {
    stage.reached(copy.id(), services.clock(), timeNs);
  }

  /** Whether so much waits for the verdict log that the copy must take no more input. */
  boolean isBackedUp() {
    return publisher.isFull() || withdrawals.isFull();
  }

  /** The verdicts and withdrawals that are not in the verdict log yet, for a checkpoint. */
  List<byte[]> unpublished() {
    return Stream.concat(publisher.unpublished().stream(), withdrawals.unfinished().stream())
        .toList();
  }

  /** Takes over one chunk of what was {@link #unpublished} in a checkpoint. */
  void restoreUnpublished(byte[] chunk) {
    if (!withdrawals.restore(chunk)) {
      publisher.restore(chunk);
    }
  }

  /** Runs a task, and counts its CPU time as this copy's. Its thread may serve other copies too. */
  void measured(Runnable task) {
    long startNs = context.cpuNs();
    task.run();
    cpuNs += context.cpuNs() - startNs;
  }

  /** Leaves part of a measured task out, since the twin does not do it and no move would end it. */
  boolean unmeasured(BooleanSupplier part) {
    long startNs = context.cpuNs();
    boolean result = part.getAsBoolean();
    cpuNs -= context.cpuNs() - startNs;
    return result;
  }

  long cpuNs() {
    return cpuNs;
  }

  String folder() {
    return "shard/" + copy.id();
  }

  @Override
  public String toString() {
    return "copy %d of shard %s".formatted(copy.id(), range);
  }
}
