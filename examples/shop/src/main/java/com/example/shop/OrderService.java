package com.example.shop;

import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import io.slicewatch.opentelemetry.Causality;
import java.io.IOException;

/** Takes customers' orders, and lets them withdraw one for as long as the warehouse allows. */
public final class OrderService {
  private static final EventType ORDERED = EventType.named("ordered").key("order");
  private static final EventType WITHDRAWN = EventType.named("withdrawn").key("order");

  private OrderService() {}

  /** Takes its own port, the warehouse's, and that of payments unless orders are to skip it. */
  public static void main(String[] args) throws IOException {
    Emitter emitter = Emitter.builder("orders").declare(ORDERED, WITHDRAWN).connect();
    Causality causality = new Causality(emitter);
    Service service = new Service(causality, Integer.parseInt(args[0]));
    String warehouse = "http://127.0.0.1:" + args[1];
    String nextStep = args.length > 2 ? "http://127.0.0.1:" + args[2] + "/pay/" : warehouse + "/pack/";

    service.on(
        "/order/",
        order -> {
          causality.event(ORDERED).set("order", order).emit();
          return service.call(nextStep + order);
        });
    service.on(
        "/withdraw/",
        order -> {
          boolean stopped = service.call(warehouse + "/stop/" + order);
          if (stopped) {
            causality.event(WITHDRAWN).set("order", order).emit();
          }
          return stopped;
        });
    service.start();
  }
}
