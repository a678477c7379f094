package io.slicewatch.simulator.load;

import static io.slicewatch.simulator.load.PostingClient.Style.KEYED;
import static io.slicewatch.simulator.load.PostingClient.Style.NUMBERED;
import static io.slicewatch.simulator.load.PostingClient.Style.PLAIN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.reference.RandomTraces;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.world.SimulatedWorld;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Tags;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A few clients and the rules that use their event types, which no other tenant's do.
 *
 * <p>A gap touches only rules that use its types. So in one run a tenant's sources can be abused,
 * while the other tenants must get conclusive verdicts.
 */
public final class Tenant {
  private static final int ROOMY_BUFFER_BYTES = 512 << 10;
  private static final int MOST_NEWCOMERS = 2;
  private static final long MOST_AHEAD_NS = MILLISECONDS.toNanos(900);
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

  /** What its clients may do all through a run, besides sending random events. */
  public enum Habit {
    HAND_OFFS,
    NEAR_DEADLINES,
    STRAY_TAGS,
    POSTS
  }

  private final Fate fate;
  private final RandomGenerator random;
  private final TenantRules rules;
  private final RandomTraces values;
  private final boolean inTrueTime;
  private final int eventsForEachNewKey;
  private final TenantHistory history = new TenantHistory();
  private final List<Client> clients = new ArrayList<>();
  private Set<Habit> habits = Set.of();
  private int pace = 1;
  private int newcomers;
  private boolean stopped;
  private boolean statesWaits;

  /**
   * @param mayHaveRandomRules false where the load must be steady, since random timers may loop
   */
  public Tenant(
      Fate fate,
      RandomGenerator random,
      boolean mayHaveRandomRules,
      TenantRules.Language language) {
    this.fate = fate;
    this.random = random;
    this.rules = new TenantRules(name(), random, mayHaveRandomRules, language);
    this.values = new RandomTraces(random, 1, random.nextInt(2, 24));
    this.inTrueTime = random.nextInt(4) > 0 && fate != Fate.EDITED;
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

  public TenantHistory history() {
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

  /** If it is the lossy one, its posts without times will now and then wait in their clients. */
  public void stateWaits() {
    statesWaits = fate == Fate.LOSSY && inTrueTime;
  }

  /** Starts the clients. The first declares every type. */
  public void start(SimulatedCluster cluster, Set<Habit> drawn) {
    habits = drawn;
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
    // The operator would dismiss the gaps that posts make in the tenant that is vouched for.
    if (habits.contains(Habit.POSTS) && fate != Fate.VOUCHED) {
      for (int i = random.nextInt(3); i > 0; i--) {
        PostingClient.Style style =
            inTrueTime ? pick(List.of(PLAIN, KEYED, NUMBERED)) : PostingClient.Style.OWN_TIMES;
        clients.add(
            new PostingClient(
                cluster, name() + "-http-" + i, style, statesWaits, clients.getFirst(), history));
        keepSending(cluster.world(), clients.getLast());
      }
    }
  }

  /**
   * Starts an application that emits before it has reached the cluster, if there is room for one.
   */
  public Optional<EmitterClient> addNewcomer(SimulatedCluster cluster) {
    if (!inTrueTime || newcomers == MOST_NEWCOMERS) {
      return Optional.empty();
    }
    String name = name() + "-new-" + newcomers++;
    Application application =
        new Application(cluster, name, clients.getFirst().schemas(), ROOMY_BUFFER_BYTES, 100);
    EmitterClient client = new EmitterClient(cluster.world(), application, history);
    client.startAsNewcomer();
    clients.add(client);
    cluster.world().schedule(0, () -> keepSending(cluster.world(), client));
    return Optional.of(client);
  }

  /** Sends this many times as many events as usual. */
  public void setPace(int times) {
    pace = times;
  }

  /** Tells the clients that the cluster may be in trouble from now on. */
  public void noteFaultOfCluster() {
    clients.forEach(Client::noteFaultOfCluster);
  }

  /** Notes that a node's clock is wrong. Emitters have clocks of their own, but posts have none. */
  public void noteWrongNodeClock(long trueNs, Duration error) {
    history.noteWrongNodeClocks(trueNs);
    clients.stream()
        .filter(PostingClient.class::isInstance)
        .forEach(poster -> poster.beginWrongClock(error).run());
  }

  /**
   * Notes that a restore will undo what the cluster accepts from now until the task is run. That
   * must then be a gap.
   */
  public Runnable beginDoomedStretch() {
    int firstSerial = history.emissions().size();
    List<Emission> unanswered =
        history.emissions().stream()
            .filter(one -> isPosted(one) && history.answerNs(one) == 0)
            .toList();
    clients.forEach(client -> client.allowClockGap(Duration.ZERO));
    List<Runnable> ends = clients.stream().map(Client::beginSilence).toList();
    return () -> {
      unanswered.forEach(history::allowLoss);
      history.emissions().stream().skip(firstSerial).forEach(history::allowLoss);
      ends.forEach(Runnable::run);
      clients.forEach(Client::noteRestore);
    };
  }

  private boolean isPosted(Emission emission) {
    return emitters().stream().noneMatch(emitter -> emitter.name().equals(emission.client()));
  }

  /** Sends nothing more. */
  public void stop() {
    stopped = true;
  }

  /** Sends random events, if the client can. */
  public void send(Client client, int count) {
    for (int i = 0; i < count && client.canSend(); i++) {
      send(client, Map.of(), random.nextInt(5) == 0 ? tagOf(pick(clients)) : Emission.Tag.NONE);
    }
  }

  private static Emission.Tag tagOf(Client cause) {
    return cause.canSend() ? cause.tag() : Emission.Tag.NONE;
  }

  /** Sends one event of a random type, which takes what keys it can from an earlier one. */
  private void send(Client client, Map<String, Object> earlier, Emission.Tag tag) {
    EventSchema type = pick(client.schemas());
    Map<String, Object> fields = new LinkedHashMap<>();
    for (EventSchema.Field field : type.declaredFields()) {
      if (type.isOptional(type.indexOf(field.name())) && random.nextInt(3) == 0) {
        continue;
      }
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

  private void keepSending(SimulatedWorld world, Client client) {
    if (!stopped) {
      send(client, pace * random.nextInt(1, 4));
      client.tick();
      if (client.canSend()) {
        habits.forEach(habit -> indulge(habit, world, client));
      }
      world.schedule(random.nextLong(2 * MEAN_PAUSE_NS), () -> keepSending(world, client));
    }
  }

  private void indulge(Habit habit, SimulatedWorld world, Client client) {
    switch (habit) {
      case HAND_OFFS -> {
        if (random.nextInt(6) == 0) {
          followUp(world, client, 1 + random.nextLong(1L << random.nextInt(10, 23)));
        }
      }
      case NEAR_DEADLINES -> {
        if (random.nextInt(6) == 0) {
          long missNs = 1L << random.nextInt(10, 25);
          followUp(world, client, rules.anyDurationNs(random) + random.nextLong(-missNs, missNs));
        }
      }
      case POSTS -> {}
      case STRAY_TAGS -> {
        if (random.nextInt(30) == 0 && client.isConnected()) {
          // The operator would dismiss a gap that such a tag made in the tenant that is vouched
          // for.
          boolean mayBeAhead = inTrueTime && fate != Fate.VOUCHED;
          long aheadNs = random.nextLong(-MOST_AHEAD_NS, mayBeAhead ? MOST_AHEAD_NS : 0);
          long tagNs = client.clusterTimeNs() + aheadNs;
          send(
              client,
              Map.of(),
              new Emission.Tag(tagNs, Tags.NOBODY, null, false, Math.max(0, aheadNs)));
        }
      }
    }
  }

  /** Has a client send an event, and any client another with the same keys after a delay. */
  private void followUp(SimulatedWorld world, Client first, long delayNs) {
    send(first, Map.of(), Emission.Tag.NONE);
    Map<String, Object> earlier = history.emissions().getLast().fields();
    Emission.Tag tag = random.nextInt(3) == 0 ? first.tag() : Emission.Tag.NONE;
    Client second = pick(clients);
    world.schedule(
        delayNs,
        () -> {
          if (!stopped && second.canSend()) {
            send(second, earlier, tag);
          }
        });
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
