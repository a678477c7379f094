package com.example.shop;

import io.opentelemetry.context.Context;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import io.slicewatch.opentelemetry.Causality;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/** Packs and sends orders, one at a time. It has a race, on purpose. */
public final class Warehouse {
  private static final EventType SENT = EventType.named("sent").key("order");
  private static final EventType QUEUED = EventType.named("queued").key("order");
  private static final long PACKING_NS = 2_000_000_000L;

  private final Emitter emitter = Emitter.builder("warehouse").declare(QUEUED, SENT).connect();
  private final Causality causality = new Causality(emitter);
  private final Set<String> unsent = ConcurrentHashMap.newKeySet();
  private final ExecutorService packer = Context.taskWrapping(Executors.newSingleThreadExecutor());

  private Warehouse() {}

  /** Takes its port. */
  public static void main(String[] args) throws IOException {
    Warehouse warehouse = new Warehouse();
    Service service = new Service(warehouse.causality, Integer.parseInt(args[0]));
    service.on("/pack/", warehouse::accept);
    service.on("/stop/", warehouse.unsent::remove);
    service.start();
  }

  private boolean accept(String order) {
    causality.event(QUEUED).set("order", order).emit();
    unsent.add(order);
    packer.execute(() -> packAndSend(order));
    return true;
  }

  private void packAndSend(String order) {
    // The race: an order that is stopped after this check is reported as stopped, and still sent.
    if (unsent.contains(order)) {
      LockSupport.parkNanos(PACKING_NS);
      unsent.remove(order);
      causality.event(SENT).set("order", order).emit();
    }
  }
}
