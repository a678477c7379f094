package io.slicewatch.faultcheck.load;

import static io.slicewatch.faultcheck.history.Timestamps.MILLISECOND;
import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.emitter.Delivery;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Two processes hand off keys with no tag. One emits a hold and then sends its key over a socket.
 * The other emits the capture and answers with its clock's error. So every capture truly follows
 * its hold, but often by less than the clocks can tell. To show that the rule is awake, the holder
 * also keeps one more key in each hundred to itself, and those must be violations.
 */
public final class HandOffs {
  private static final EventType HOLD = EventType.named("handoff_hold").key("hold");
  private static final EventType CAPTURE = EventType.named("handoff_capture").key("hold");
  private static final String RULES =
      """
      event handoff_hold(hold: key)
      event handoff_capture(hold: key)

      rule handed_off per hold {
        state start { on handoff_hold -> open }
        state open  { on handoff_capture -> done
                      after 10s fail "not captured" -> done }
      }
      """;
  private static final long DEADLINE_NS = 10 * SECOND;
  private static final int KEYS_PER_KEPT = 100;
  private static final String NO_MORE_KEYS = "";
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final ClusterApi api;
  private final String run = Long.toString(System.currentTimeMillis(), 36);

  public HandOffs(ClusterApi api) {
    this.api = api;
  }

  /** Captures the keys of one holder. */
  public void capture(InetSocketAddress listen) throws IOException {
    try (Emitter emitter = connect("capturer", CAPTURE);
        ServerSocket server = new ServerSocket(listen.getPort(), 1, listen.getAddress())) {
      server.setSoTimeout((int) PATIENCE.toMillis());
      try (Socket socket = server.accept()) {
        DataInputStream in = input(socket);
        DataOutputStream out = output(socket);
        for (String key = in.readUTF(); !key.equals(NO_MORE_KEYS); key = in.readUTF()) {
          emitter.event(CAPTURE).set("hold", key).emit();
          out.writeLong(emitter.stats().clockErrorNs());
          out.flush();
        }
      }
      close(emitter);
    }
  }

  /**
   * Adds the rule, hands off keys, and prints what the cluster made of them.
   *
   * @param pause how long to wait between a hold and telling of it
   * @return whether every kept key, and no other, was a violation
   */
  public boolean hold(InetSocketAddress capturer, int keys, Duration pause, PrintStream report)
      throws IOException, InterruptedException {
    applyRules();
    long firstCursor = api.insist("GET", "/v1/verdicts?from=end", "").cursor("End");
    long[] holderErrorsNs = new long[keys];
    long[] capturerErrorsNs = new long[keys];
    long[] roundTripsNs = new long[keys];
    long endNs;
    try (Emitter emitter = connect("holder", HOLD);
        Socket socket = dial(capturer)) {
      DataInputStream in = input(socket);
      DataOutputStream out = output(socket);
      for (int i = 0; i < keys; i++) {
        String key = run + "-handed-" + i;
        emitter.event(HOLD).set("hold", key).emit();
        long heldNs = System.nanoTime();
        TimeUnit.NANOSECONDS.sleep(pause.toNanos());
        out.writeUTF(key);
        out.flush();
        capturerErrorsNs[i] = in.readLong();
        roundTripsNs[i] = System.nanoTime() - heldNs;
        holderErrorsNs[i] = emitter.stats().clockErrorNs();
        if (i % KEYS_PER_KEPT == 0) {
          emitter.event(HOLD).set("hold", run + "-kept-" + i).emit();
        }
      }
      out.writeUTF(NO_MORE_KEYS);
      out.flush();
      endNs = emitter.clusterTimeNs();
      close(emitter);
    }
    awaitJudged(endNs + DEADLINE_NS + 2 * SECOND);
    report.println("hold to answer         " + spread(roundTripsNs));
    report.println("holder's clock bound   " + spread(holderErrorsNs));
    report.println("capturer's clock bound " + spread(capturerErrorsNs));
    return judge(verdictsFrom(firstCursor), keys, report);
  }

  private boolean judge(List<JsonNode> verdicts, int keys, PrintStream report) {
    long wrong = count(verdicts, "-handed-", "violation");
    long suspects = count(verdicts, "-handed-", "inconclusive");
    long found = count(verdicts, "-kept-", "violation");
    int kept = Math.ceilDiv(keys, KEYS_PER_KEPT);
    report.printf("false violations       %d of %d hand-offs%n", wrong, keys);
    report.printf(
        "suspects               %d, which is %.2f%%%n", suspects, 100.0 * suspects / keys);
    report.printf("true violations        %d of %d keys never captured%n", found, kept);
    report.printf(
        "gaps                   %d%n",
        verdicts.stream().filter(verdict -> verdict.path("binding").isEmpty()).count());
    boolean passed = wrong == 0 && found == kept;
    report.println(passed ? "PASSED" : "FAILED");
    return passed;
  }

  private long count(List<JsonNode> verdicts, String keyKind, String verdictKind) {
    return verdicts.stream()
        .filter(v -> v.path("binding").path("hold").asString("").startsWith(run + keyKind))
        .filter(v -> v.path("verdict").asString().equals(verdictKind))
        .count();
  }

  private static String spread(long[] valuesNs) {
    Arrays.sort(valuesNs);
    return "median %.3f ms, p99 %.3f ms, greatest %.3f ms"
        .formatted(
            (double) valuesNs[valuesNs.length / 2] / MILLISECOND,
            (double) valuesNs[(int) (valuesNs.length * 0.99)] / MILLISECOND,
            (double) valuesNs[valuesNs.length - 1] / MILLISECOND);
  }

  private void applyRules() throws IOException, InterruptedException {
    Map<String, Object> request = Map.of("files", Map.of("handoffs.rules", RULES), "fresh", true);
    ClusterApi.Answer answer =
        api.insist("PUT", "/v1/rules", JsonMapper.shared().writeValueAsString(request));
    if (answer.status() != 200) {
      throw new IOException("the rule was refused: " + answer.body());
    }
  }

  private void awaitJudged(long timeNs) throws IOException, InterruptedException {
    long limitNs = System.nanoTime() + PATIENCE.toNanos();
    while (api.insist("GET", "/v1/status", "").judgedNs() < timeNs) {
      if (System.nanoTime() - limitNs > 0) {
        throw new IOException("the cluster did not catch up in " + PATIENCE);
      }
      Thread.sleep(500);
    }
  }

  private List<JsonNode> verdictsFrom(long firstCursor) throws InterruptedException {
    List<JsonNode> verdicts = new ArrayList<>();
    for (long cursor = firstCursor, end = Long.MAX_VALUE; cursor < end; ) {
      ClusterApi.Answer page = api.insist("GET", "/v1/verdicts?rule=handed_off&from=" + cursor, "");
      page.body().lines().map(JsonMapper.shared()::readTree).forEach(verdicts::add);
      cursor = page.cursor("Next");
      end = page.cursor("End");
    }
    return verdicts;
  }

  private Emitter connect(String role, EventType type) {
    Emitter emitter = api.emitter(role + "-" + run).declare(type).connect();
    emitter.connected().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
    return emitter;
  }

  private static void close(Emitter emitter) throws IOException {
    Delivery delivery = emitter.close(PATIENCE);
    if (delivery != Delivery.ACCEPTED) {
      throw new IOException("the events are " + delivery + ": " + emitter.stats());
    }
  }

  /** Either process may be started first. */
  private static Socket dial(InetSocketAddress address) throws IOException, InterruptedException {
    long limitNs = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        return new Socket(address.getAddress(), address.getPort());
      } catch (ConnectException notYet) {
        if (System.nanoTime() - limitNs > 0) {
          throw notYet;
        }
        Thread.sleep(200);
      }
    }
  }

  private static DataInputStream input(Socket socket) throws IOException {
    socket.setSoTimeout((int) PATIENCE.toMillis());
    return new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  private static DataOutputStream output(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    return new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }
}
