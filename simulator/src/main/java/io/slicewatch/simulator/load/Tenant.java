package io.slicewatch.simulator.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.reference.RandomTraces;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.world.World;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * A few clients and the rules that use their event types, which no other tenant's do.
 *
 * <p>A gap touches only rules that use its types. So in one run a tenant's sources can be abused,
 * while the other tenants must get conclusive verdicts.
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
  private final boolean inTrueTime;
  private final int eventsForEachNewKey;
  private final History history = new History();
  private final List<Client> clients = new ArrayList<>();
  private boolean stopped;

  public Tenant(Fate fate, RandomGenerator random) {
    this.fate = fate;
    this.random = random;
    this.rules = new TenantRules(name(), random);
    this.values = new RandomTraces(random, 1, random.nextInt(2, 24));
    this.inTrueTime =
        random.nextInt(4) > 0 && fate != Fate.EDITED && Boolean.getBoolean("oracle.trueTime");
    this.eventsForEachNewKey = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(4, 30);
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

  public History history() {
    return history;
  }

  public List<Client> clients() {
    return clients;
  }

  public List<EmitterClient> emitters() {
    return clients.stream()
        .filter(EmitterClient.class::isInstance)
        .map(EmitterClient.class::cast)
        .toList();
  }

  /**
   * Whether it is judged by when its events really happened. Otherwise it has something that is
   * defined only in the cluster's time, a rule change or a source's own times, and is judged in
   * that.
   */
  public boolean isJudgedInTrueTime() {
    return inTrueTime;
  }

  /** Starts the clients. The first declares every type. */
  public void start(SimulatedCluster cluster) {
    List<EventSchema> all = List.copyOf(RuleSet.compile(rules.text()).events().values());
    boolean tight = fate == Fate.LOSSY && random.nextBoolean();
    int ownTimesInFour = inTrueTime ? 0 : List.of(0, 2, 4).get(random.nextInt(3));
    for (int i = random.nextInt(1, 4); i > 0; i--) {
      List<EventSchema> some = all.stream().filter(_ -> random.nextBoolean()).toList();
      Application application =
          new Application(
              cluster,
              name() + "-" + i,
              clients.isEmpty() || some.isEmpty() ? all : some,
              tight ? 1 : ROOMY_BUFFER_BYTES,
              tight && random.nextBoolean() ? 0 : 100,
              random.nextInt(4) < ownTimesInFour ? Duration.ofMillis(random.nextInt(400)) : null);
      clients.add(new EmitterClient(cluster.world(), application, history));
      keepSending(cluster.world(), clients.getLast());
    }
  }

  /** Sends nothing more. */
  public void stop() {
    stopped = true;
  }

  /** Sends random events, if the client can. */
  public void send(Client client, int count) {
    for (int i = 0; i < count && client.canSend(); i++) {
      Client cause = pick(clients);
      boolean tagged = random.nextInt(5) == 0 && cause.isConnected();
      send(client, Map.of(), tagged ? cause.tag() : Emission.Tag.NONE);
    }
  }

  /** Sends one event of a random type, which takes what keys it can from an earlier one. */
  private void send(Client client, Map<String, Object> earlier, Emission.Tag tag) {
    EventSchema type = pick(client.schemas());
    Map<String, Object> fields = new LinkedHashMap<>();
    for (EventSchema.Field field : type.fields()) {
      boolean shared = field.type() == FieldType.KEY && earlier.containsKey(field.name());
      fields.put(field.name(), shared ? earlier.get(field.name()) : valueOf(type, field));
    }
    fields.put(TenantRules.SERIAL, Integer.toString(history.emissions().size()));
    fields.put(TenantRules.SENT, true);
    client.send(type.name(), fields, tag);
  }

  private Object valueOf(EventSchema type, EventSchema.Field field) {
    if (field.type() == FieldType.KEY) {
      return values.keyFrom(history.emissions().size() / eventsForEachNewKey);
    }
    boolean counted = type.name().endsWith("_tick") && field.type() == FieldType.INT;
    return counted ? Long.valueOf(random.nextInt(4)) : values.value(field.type());
  }

  private void keepSending(World world, Client client) {
    if (!stopped) {
      send(client, random.nextInt(1, 4));
      client.tick();
      world.schedule(random.nextLong(2 * MEAN_PAUSE_NS), () -> keepSending(world, client));
    }
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
