package io.slicewatch.simulator.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.reference.RandomTraces;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.world.World;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * A few applications and the rules that use their event types, which no other tenant's do.
 *
 * <p>A gap touches only rules that use its types. So in one run a tenant whose sources are abused
 * can be held to soundness, while the others are held to the exact verdicts.
 */
public final class Tenant {
  private static final int ROOMY_BUFFER_BYTES = 512 << 10;
  private static final long MEAN_PAUSE_NS = MILLISECONDS.toNanos(120);

  /** What happens to a tenant besides the faults of the cluster. */
  public enum Fate {
    /** Its processes restart and crash, but their spools are adopted in time. */
    STEADY,
    /** Its rules are changed as well. */
    EDITED,
    /** Its buffers overflow, and its hosts are cut off or die. */
    LOSSY,
    /** Its hosts die with nothing unsent, and an operator dismisses their gaps. */
    VOUCHED
  }

  private final Fate fate;
  private final RandomGenerator random;
  private final TenantRules rules;
  private final RandomTraces values;
  private final List<Application> applications = new ArrayList<>();
  private boolean stopped;
  private boolean mayHaveGaps;
  private boolean mayHaveEmptyGaps;

  public Tenant(Fate fate, RandomGenerator random) {
    this.fate = fate;
    this.random = random;
    this.rules = new TenantRules(name(), random);
    this.values = new RandomTraces(random, 1, random.nextInt(2, 24));
  }

  public String name() {
    return nameOf(fate);
  }

  public static String nameOf(Fate fate) {
    return fate.name().toLowerCase(Locale.ROOT);
  }

  public Fate fate() {
    return fate;
  }

  public TenantRules rules() {
    return rules;
  }

  public List<Application> applications() {
    return applications;
  }

  /** Starts the applications. The first declares every type. Some bring their own times. */
  public void start(SimulatedCluster cluster) {
    List<EventSchema> all = List.copyOf(RuleSet.compile(rules.text()).events().values());
    boolean tight = fate == Fate.LOSSY && random.nextBoolean();
    for (int i = random.nextInt(1, 4); i > 0; i--) {
      List<EventSchema> some = all.stream().filter(_ -> random.nextBoolean()).toList();
      Application application =
          new Application(
              cluster,
              name() + "-" + i,
              applications.isEmpty() || some.isEmpty() ? all : some,
              tight ? 1 : ROOMY_BUFFER_BYTES,
              tight && random.nextBoolean() ? 0 : 100,
              random.nextInt(4) == 0 ? Duration.ofMillis(random.nextInt(400)) : null);
      applications.add(application);
      keepEmitting(cluster.world(), application);
    }
  }

  /** Emits nothing more. */
  public void stop() {
    stopped = true;
  }

  /** Emits random events, if the application can. */
  public void emit(Application application, int count) {
    for (int i = 0; i < count && application.isWatched(); i++) {
      List<EventSchema> schemas = application.schemas();
      EventSchema type = schemas.get(random.nextInt(schemas.size()));
      Map<String, Object> fields = new LinkedHashMap<>();
      type.fields().forEach(field -> fields.put(field.name(), valueOf(type, field)));
      Application cause = applications.get(random.nextInt(applications.size()));
      boolean tagged = random.nextInt(5) == 0 && cause.isWatched();
      application.emit(type.name(), fields, tagged ? cause.tag() : 0);
    }
  }

  /** Everything that was emitted, whether or not it was accepted, in the trace's order. */
  public List<TraceEvent> trace() {
    return applications.stream()
        .flatMap(application -> application.emitted().stream())
        .sorted(Comparator.comparingLong(TraceEvent::timeNs).thenComparing(TraceEvent::source))
        .toList();
  }

  /** Notes a fault that is allowed to make a gap. */
  public void allowGaps() {
    mayHaveGaps = true;
  }

  /** Notes a fault that may make a gap with nothing in it. */
  public void allowEmptyGaps() {
    mayHaveEmptyGaps = true;
  }

  public boolean mayHaveEmptyGaps() {
    return mayHaveEmptyGaps;
  }

  public boolean mayHaveGaps() {
    return mayHaveGaps || applications.stream().anyMatch(application -> application.dropped() > 0);
  }

  private Object valueOf(EventSchema type, EventSchema.Field field) {
    boolean counted = type.name().endsWith("_tick") && field.type() == FieldType.INT;
    return counted ? Long.valueOf(random.nextInt(4)) : values.value(field.type());
  }

  private void keepEmitting(World world, Application application) {
    if (!stopped) {
      emit(application, random.nextInt(1, 4));
      application.promise();
      world.schedule(random.nextLong(2 * MEAN_PAUSE_NS), () -> keepEmitting(world, application));
    }
  }
}
