package io.slicewatch.feeds.otlp;

import com.sun.net.httpserver.HttpServer;
import io.slicewatch.feeds.ClusterTimes;
import io.slicewatch.feeds.Nodes;
import io.slicewatch.feeds.Relay;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Relays what OpenTelemetry's exporters post, and answers each once the cluster has accepted it.
 */
public final class OtlpReceiver {

  private static final int BACKLOG = 1024;

  private final boolean isNumbered;
  private final OpenExports open;
  private final ReceiverLog own;
  private final NumberedSenders senders;

  private OtlpReceiver(OtlpSettings settings, Nodes nodes, LongSupplier clock) {
    isNumbered = settings.isNumbered();
    open = new OpenExports(clock, System::nanoTime);
    own = new ReceiverLog(settings, new Relay(nodes.forLog(0)), clock, open);
    senders = new NumberedSenders(settings, nodes, clock, own::add, own::lose);
  }

  /**
   * Receives until another receiver of the same name has taken over.
   *
   * @param out is told once records are taken
   */
  public static void run(OtlpSettings settings, Nodes nodes, Consumer<String> out)
      throws IOException, InterruptedException {
    // Otherwise a sender that stalls keeps its share of the memory, and each answer takes 40 ms.
    System.setProperty("sun.net.httpserver.maxReqTime", "30");
    System.setProperty("sun.net.httpserver.nodelay", "true");
    HttpServer server = HttpServer.create(settings.address(), BACKLOG);
    try {
      ClusterTimes times = ClusterTimes.start(nodes, null);
      LongSupplier clock = () -> times.readings().earliestAt(System.nanoTime());
      OtlpReceiver receiver = new OtlpReceiver(settings, nodes, clock);
      server.createContext(
          "/", new ExportHandler(settings.token(), clock, receiver.open, receiver::take));
      server.setExecutor(Thread::startVirtualThread);
      for (boolean isFirst = true; receiver.own.step(); isFirst = false) {
        receiver.senders.settle(receiver.open.settledUntilNs());
        if (isFirst) {
          server.start();
          out.accept("ready: receiving OTLP on port " + server.getAddress().getPort());
        }
      }
    } finally {
      server.stop(0);
    }
  }

  private Receipt take(List<OtlpRecord> records) {
    List<OtlpRecord> unnumbered = new ArrayList<>();
    Map<String, List<OtlpRecord>> bySender = new LinkedHashMap<>();
    for (OtlpRecord record : records) {
      if (!isNumbered) {
        unnumbered.add(record);
      } else if (record.sender() == null) {
        unnumbered.add(
            record.asGap("it lacks " + ExportReader.SOURCE + " or " + ExportReader.SEQUENCE));
      } else {
        bySender.computeIfAbsent(record.sender(), _ -> new ArrayList<>()).add(record);
      }
    }
    List<CompletableFuture<Receipt>> numbered =
        bySender.entrySet().stream()
            .map(each -> senders.add(each.getKey(), each.getValue()))
            .toList();
    return numbered.stream().map(CompletableFuture::join).reduce(own.add(unnumbered), Receipt::and);
  }
}
