package io.slicewatch.cli;

import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.Event;
import io.slicewatch.emitter.EventType;
import io.slicewatch.emitter.host.ClusterEndpoint;
import io.slicewatch.emitter.host.HostSenders;
import io.slicewatch.emitter.sender.Sender;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Three Tallyfin services that mostly behave, with a planted mistake every few seconds. */
final class DemoTraffic implements AutoCloseable {
  private static final EventType HOLD =
      EventType.named("hold").key("account").key("hold").integer("amount");
  private static final EventType CAPTURE = EventType.named("capture").key("hold").integer("amount");
  private static final EventType RELEASE = EventType.named("release").key("hold");
  private static final EventType CLOSE = EventType.named("close").key("account");
  private static final EventType REOPEN = EventType.named("reopen").key("account");

  private static final int TICK_MS = 10;
  private static final int HOLDS_PER_TICK = 10;
  private static final int ROUND_MS = 60_000;

  private record Step(long atMs, long order, Runnable action) {}

  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::atMs).thenComparingLong(Step::order));
  private final SplittableRandom random = new SplittableRandom();
  private final Consumer<String> narrator;
  private final Emitter auth;
  private final Emitter payments;
  private final Emitter accounts;
  private long nowMs;
  private long planned;
  private long holds;
  private long events;
  private long tag;

  DemoTraffic(String cluster, Path spools, Consumer<String> narrator) {
    this.narrator = narrator;
    // A builder would take another cluster's credentials from the environment.
    Sender sender = HostSenders.of(new ClusterEndpoint(ClusterOption.parse(cluster), null, spools));
    auth = Emitter.builder("auth").declare(HOLD).start(sender);
    payments = Emitter.builder("payments").declare(CAPTURE, RELEASE).start(sender);
    accounts = Emitter.builder("accounts").declare(CLOSE, REOPEN).start(sender);
    CompletableFuture.allOf(auth.connected(), payments.connected(), accounts.connected())
        .orTimeout(30, TimeUnit.SECONDS)
        .join();
  }

  void play(int seconds, Runnable killNode) {
    narrator.accept(
        "Three services now emit 2,000 events a second. Nearly all are correct, and raise nothing.");
    after(
        36_000,
        () -> {
          narrator.accept(
              "Killing one of the three nodes. No event is lost, and checking goes on.");
          killNode.run();
        });
    long startNs = System.nanoTime();
    for (nowMs = 0; nowMs < seconds * 1000L; nowMs += TICK_MS) {
      LockSupport.parkNanos(startNs + nowMs * 1_000_000 - System.nanoTime());
      if (nowMs % ROUND_MS == 0) {
        planMistakes(nowMs / ROUND_MS + 1);
      }
      for (int i = 0; i < HOLDS_PER_TICK; i++) {
        ordinaryHold();
      }
      while (!steps.isEmpty() && steps.element().atMs() <= nowMs) {
        steps.remove().action().run();
      }
    }
  }

  long events() {
    return events;
  }

  @Override
  public void close() {
    List.of(auth, payments, accounts).forEach(Emitter::close);
  }

  private void ordinaryHold() {
    int amount = random.nextInt(100, 20_000);
    String hold = hold("acct-" + random.nextInt(5000), amount);
    after(
        random.nextInt(50, 5000),
        random.nextInt(100) < 85 ? () -> capture(hold, amount) : () -> release(hold));
  }

  private void planMistakes(long round) {
    after(
        1000,
        () ->
            narrator.accept(
                "auth places "
                    + hold("alice", 4200)
                    + ", and payments loses track of it. Watch for it in 30 s."));
    after(3000, this::captureAndRelease);
    after(
        9000,
        () -> {
          String account = "bob-" + round;
          narrator.accept(
              "accounts closes "
                  + account
                  + ", but auth has a stale cache and places a hold on it.");
          emit(accounts, accounts.event(CLOSE).set("account", account));
          after(
              200,
              () -> {
                String hold = hold(account, 1999);
                after(100, () -> release(hold));
              });
        });
    after(15_000, this::captureTooMuch);
    after(
        21_000,
        () -> {
          String account = "carol-" + round;
          List<String> open = List.of(hold(account, 500), hold(account, 600), hold(account, 700));
          narrator.accept(
              "accounts closes "
                  + account
                  + " with three holds open. payments releases two, but captures "
                  + open.getLast()
                  + ".");
          after(100, () -> emit(accounts, accounts.event(CLOSE).set("account", account)));
          after(300, () -> open.subList(0, 2).forEach(this::release));
          after(400, () -> capture(open.getLast(), 700));
        });
    after(41_000, this::captureAndRelease);
    after(50_000, this::captureTooMuch);
  }

  private void captureAndRelease() {
    String hold = hold("dave", 8900);
    narrator.accept("A retry makes payments both capture and release " + hold + ".");
    after(120, () -> capture(hold, 8900));
    after(300, () -> release(hold));
  }

  private void captureTooMuch() {
    String hold = hold("erin", 1200);
    narrator.accept(
        "payments mixes up its units, and captures 120000 of the 1200 held by " + hold + ".");
    after(150, () -> capture(hold, 120_000));
  }

  private String hold(String account, int amount) {
    String hold = "hold-" + ++holds;
    emit(auth, auth.event(HOLD).set("account", account).set("hold", hold).set("amount", amount));
    return hold;
  }

  private void capture(String hold, int amount) {
    emit(payments, payments.event(CAPTURE).set("hold", hold).set("amount", amount));
  }

  private void release(String hold) {
    emit(payments, payments.event(RELEASE).set("hold", hold));
  }

  /** Passes the causal tag on, as the services' requests to each other would. */
  private void emit(Emitter service, Event event) {
    var _ = event.after(tag).emit();
    tag = service.tag();
    events++;
  }

  private void after(long delayMs, Runnable action) {
    steps.add(new Step(nowMs + delayMs, planned++, action));
  }
}
