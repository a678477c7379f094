package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeout;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The kafka command, a broker and nodes, as real processes. Each test has types of its own. */
@Timeout(240)
@SuppressWarnings("NullAway.Init")
class KafkaTest {
  private static final String RULES =
      """
      event tick(counter: key, n: int) event hold(hold: key) event capture(hold: key)
      rule counted per counter {
        var next: int = 0
        state start { on tick if n != next set next = n + 1 fail f"{n} came, not {next}"
                      on tick set next = n + 1 } }
      rule settled per hold { expect hold followed by capture within 1s }

      event open from "Open Case"(case: key from "case.id")
      event shut from "Shut Case"(case: key from "case.id", fee: int)
      rule cases per case {
        state start { on open -> opened
                      on shut fail "shut, but not open" }
        state opened { on shut -> done
                       after 1s fail "not shut" -> done } }

      event lend(book: key) event give_back(book: key)
      rule loans per book { expect lend followed by give_back within 1s }

      event order(order: key) event ship(order: key)
      rule shipped per order { expect order followed by ship within 1s }

      event sign_in(user: key) event buy(user: key)
      rule signed_in per user { expect buy only after sign_in within 1m }

      event refund from "refunds"(payment: key from "@key")
      rule refunded per payment { expect refund at most once in any 1h }
      """;
  private static final int COUNTERS = 3;

  /** A loaded machine may hold a producer up for seconds. Every verdict comes this much later. */
  private static final Duration DELAY = Duration.ofSeconds(15);

  private static final String MAX_DELAY = "--max-delay=" + DELAY.toSeconds() + "s";

  /** With a delay of 4 s, a longer one is a gap by default. A process's start is not counted. */
  private static final Duration TAKEOVER = Duration.ofSeconds(26);

  @TempDir static Path folder;
  private static Children children;
  private static RealKafka kafka;
  private static LocalCluster cluster;
  private static ClusterClient client;

  @BeforeAll
  static void start() throws Exception {
    children = new Children(folder);
    int port = LocalCluster.freePorts(4);
    kafka = new RealKafka(children, folder, port + 2);
    // A successor may take longer to start than a silent partition is usually waited for.
    List<String> founding = List.of("--source-wait=10m");
    cluster =
        new LocalCluster(
            new LocalCluster.Plan(folder.resolve("data"), 2, port, null, null, founding));
    cluster.start();
    client = new ClusterClient(cluster.endpoints(), null);
    client.applyRules(Map.of("rules", RULES), false, false);
    try (Admin admin = kafka.admin()) {
      Map<String, Integer> partitions =
          Map.of(
              "pay", COUNTERS + 1, "cases", 1, "loans", 1, "orders", 1, "visits", 1, "refunds", 1);
      List<NewTopic> topics = new ArrayList<>();
      partitions.forEach((name, count) -> topics.add(new NewTopic(name, count, (short) 1)));
      admin.createTopics(topics).all().get();
    }
  }

  @AfterAll
  static void stop() {
    children.close();
    cluster.close();
  }

  /** The last partition stays idle, and a hold's capture is in another partition than it. */
  @Test
  void everyCommittedRecordCountsOnceThroughKillsAndRebalances() throws IOException {
    // A takeover must outlast the delay and the deadline together.
    ProcessBuilder command = commandWith("pay", "tick,hold,capture", "--max-delay=4s");
    Process first = ready(command);
    AtomicBoolean enough = new AtomicBoolean();
    CompletableFuture<Integer> producing =
        CompletableFuture.supplyAsync(() -> produce(enough), Thread::startVirtualThread);
    Process second = ready(command);
    assertTimeout(
        TAKEOVER,
        () -> {
          Children.kill(first);
          children.awaitOutput(second, "ready: relaying 4 of");
        });
    second.destroy();
    second.onExit().join();
    Process third = ready(command);
    enough.set(true);
    assertTimeout(
        TAKEOVER,
        () ->
            IntStream.rangeClosed(0, COUNTERS)
                .forEach(
                    partition -> eventually(() -> stateOf("pay-" + partition), "on_time"::equals)));
    int rounds = producing.join();

    List<String> expected = new ArrayList<>();
    IntStream.range(0, rounds)
        .filter(round -> round % 10 == 0)
        .forEach(round -> expected.add("violation h" + round));
    IntStream.range(0, COUNTERS).forEach(counter -> expected.add("violation c" + counter));
    List<JsonNode> verdicts =
        eventually(() -> verdictsOf("counted", "settled"), all -> all.size() >= expected.size());
    assertThat(brief(verdicts))
        .as("%s", verdicts.stream().filter(each -> each.has("reason")).limit(12).toList())
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(verdictsOf("counted"))
        .allMatch(v -> v.path("message").asString().equals("-1 came, not " + rounds));
    Children.kill(third);
  }

  /** Each round is a transaction, and some are aborted first. Every tenth hold is not captured. */
  private static int produce(AtomicBoolean enough) {
    try (KafkaProducer<String, String> producer =
        kafka.producer(Map.of("transactional.id", "pay", "compression.type", "zstd"))) {
      producer.initTransactions();
      int round = 0;
      for (; !enough.get(); round++) {
        if (round % 5 == 0) {
          producer.beginTransaction();
          tick(producer, round);
          send(producer, "pay", 1, "{'event':'capture','hold':'h%d'}".formatted(round));
          producer.flush();
          producer.abortTransaction();
        }
        producer.beginTransaction();
        tick(producer, round);
        Instant now = Instant.now();
        String payment = "{'event':'%s','time':'%s','hold':'h%d'}";
        send(producer, "pay", 0, payment.formatted("hold", now.minusMillis(300), round));
        if (round % 10 != 0) {
          send(producer, "pay", 1, payment.formatted("capture", now, round));
        }
        producer.commitTransaction();
        LockSupport.parkNanos(20_000_000);
      }
      producer.beginTransaction();
      tick(producer, -1);
      producer.commitTransaction();
      return round;
    }
  }

  private static void tick(KafkaProducer<String, String> producer, int n) {
    for (int counter = 0; counter < COUNTERS; counter++) {
      String tick =
          "{'event':'tick','source':'clock','counter':'c%d','n':%d}".formatted(counter, n);
      send(producer, "pay", counter, tick);
    }
  }

  @Test
  void badRecordsAreGapsAndProducersThatShareAPartitionAreOrderedByTime() throws IOException {
    Process relay = relay("cases", "open,shut");
    try (KafkaProducer<String, String> plain = kafka.producer(Map.of("compression.type", "lz4"));
        KafkaProducer<String, String> slow =
            kafka.producer(Map.of("transactional.id", "cases", "compression.type", "snappy"))) {
      slow.initTransactions();
      Instant now = Instant.now();
      Stream.of(
              shut("overtaken", now.plusMillis(300), "1"),
              open("overtaken", now),
              shut("raced", now.plusMillis(10), "1").replace("{'event'", "{'source':'b','event'"),
              open("raced", now.plusMillis(20)).replace("{'event'", "{'source':'a','event'"),
              open("bad-fee", now),
              shut("bad-fee", now.plusMillis(300), "'many'"),
              shut("never-opened", now.plusMillis(300), "1"),
              open("forgotten", now).replace(",", ",\n  "),
              "{'event':'Other','time':'soon'}",
              open("slow", now))
          .forEach(record -> send(plain, "cases", 0, record));
      send(plain, "cases", 0, null);
      plain.flush();

      // The transaction stays open for longer than the deadline and the allowed delay together.
      slow.beginTransaction();
      send(slow, "cases", 0, shut("slow", now.plusMillis(500), "1"));
      slow.flush();
      LockSupport.parkNanos(DELAY.plusMillis(1500).toNanos());
      slow.commitTransaction();
      // The last record's gap may reach back to the last promise, so that must have passed these.
      var _ =
          eventually(() -> brief(verdictsOf("cases")), all -> all.contains("violation forgotten"));
      send(plain, "cases", 0, open("unreadable", Instant.now()));
      plain.flush();
      LockSupport.parkNanos(200_000_000);
      send(plain, "cases", 0, "\u0001 not JSON");
    }

    List<String> verdicts =
        eventually(() -> brief(verdictsOf("cases")), all -> all.toString().contains("unreadable"));
    assertThat(verdicts)
        .filteredOn(verdict -> verdict.startsWith("violation"))
        .containsExactlyInAnyOrder("violation never-opened", "violation forgotten");
    assertThat(verdicts)
        .contains("inconclusive raced", "inconclusive bad-fee", "inconclusive unreadable")
        .noneMatch(verdict -> verdict.endsWith("overtaken") || verdict.endsWith("slow"));
    assertThat(children.outputOf(relay)).contains("first at offset 5: field 'fee' is \"many\"");
    Children.kill(relay);
  }

  private static String open(String id, Instant time) {
    return "{'event':'Open Case','time':'%s','case':{'id':'%s'}}".formatted(time, id);
  }

  private static String shut(String id, Instant time, String fee) {
    return "{'event':'Shut Case','time':'%s','case':{'id':'%s'},'fee':%s}".formatted(time, id, fee);
  }

  @Test
  void recordsFromBeforeTheFirstStartOrDeletedUnreadAreGaps() throws Exception {
    try (KafkaProducer<String, String> producer = kafka.producer(Map.of());
        Admin admin = kafka.admin()) {
      send(producer, "loans", 0, "{'event':'lend','book':'old'}");
      producer.flush();
      Process first = relay("loans", "lend,give_back");
      assertThat(brief(eventually(() -> verdictsOf("loans"), all -> !all.isEmpty())))
          .containsExactly("inconclusive ");
      eventually(() -> stateOf("loans-0"), "on_time"::equals);
      first.destroy();
      first.onExit().join();

      send(producer, "loans", 0, "{'event':'give_back','book':'b'}");
      send(producer, "loans", 0, "{'event':'lend','book':'b'}");
      producer.flush();
      admin
          .deleteRecords(Map.of(new TopicPartition("loans", 0), RecordsToDelete.beforeOffset(2)))
          .all()
          .get();
    }
    Process second = relay("loans", "lend,give_back");
    assertThat(brief(eventually(() -> verdictsOf("loans"), all -> all.size() >= 3)))
        .containsExactlyInAnyOrder("inconclusive ", "inconclusive ", "inconclusive b");
    assertThat(children.outputOf(second)).contains("offsets 1 to 1 of loans-0 were deleted unread");
    Children.kill(second);
  }

  /** Its connector is down for longer than the deadline, and the command restarts meanwhile. */
  @Test
  void aWriterThatStopsIsWaitedForIfItsRecordsAreFollowed() throws IOException {
    ProcessBuilder command = commandWith("orders", "order,ship", "--progress=records");
    Process relay = ready(command);
    try (KafkaProducer<String, String> producer = kafka.producer(Map.of())) {
      String record = "{'event':'%s','time':'%s','order':'%s'}";
      Instant start = Instant.now();
      send(producer, "orders", 0, record.formatted("order", start, "in-time"));
      send(producer, "orders", 0, record.formatted("order", start, "forgotten"));
      producer.flush();
      relay.destroy();
      relay.onExit().join();
      relay = ready(command);
      LockSupport.parkNanos(3_000_000_000L);
      send(producer, "orders", 0, record.formatted("ship", start.plusMillis(500), "in-time"));

      List<JsonNode> verdicts =
          eventually(
              () -> {
                send(producer, "orders", 0, record.formatted("heartbeat", Instant.now(), ""));
                return verdictsOf("shipped");
              },
              all -> !all.isEmpty());
      assertThat(brief(verdicts)).containsExactly("violation forgotten");
    }
    Children.kill(relay);
  }

  @Test
  void aSourceThatMayBeDataStopsTheCommandAndLosesNothing() throws IOException {
    ProcessBuilder command = commandWith("visits", "sign_in,buy", MAX_DELAY, "--event-column=type");
    Process first = ready(command);
    try (KafkaProducer<String, String> producer = kafka.producer(Map.of())) {
      String record = "{'type':'%s','source':'web','time':'%s','user':'%s'}";
      Instant now = Instant.now();
      send(producer, "visits", 0, record.formatted("buy", now.plusMillis(500), "overtaken"));
      send(producer, "visits", 0, record.formatted("sign_in", now, "overtaken"));
      send(producer, "visits", 0, record.formatted("buy", now.plusMillis(900), "stranger"));
    }
    assertThat(first.onExit().join().exitValue()).isEqualTo(2);
    assertThat(children.outputOf(first))
        .contains("visits-0: field 'source'", "--source-column none");

    command.command().add("--source-column=none");
    Process second = ready(command);
    assertThat(brief(eventually(() -> verdictsOf("signed_in"), all -> !all.isEmpty())))
        .containsExactly("violation stranger");
    Children.kill(second);
  }

  @Test
  void itDoesNotStartUnlessItIsToldHowLateRecordsMayBe() {
    Processes.Ended ended = Processes.run(commandWith("absent", "lend"), "");
    assertThat(ended.status()).isEqualTo(2);
    assertThat(ended.err()).contains("--max-delay", "--progress records");
  }

  @Test
  void avroWaitsForItsRegistryAndItsRepeatsAreDropped() throws IOException {
    String schema = "{'type':'record','name':'Refund','fields':[{'name':'id','type':'string'}]}";
    AtomicBoolean isUp = new AtomicBoolean();
    HttpServer registry =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/schemas/ids/1",
            exchange -> {
              exchange.sendResponseHeaders(isUp.get() ? 200 : 503, 0);
              JsonMapper.shared()
                  .writeValue(
                      exchange.getResponseBody(), Map.of("schema", schema.replace('\'', '"')));
              exchange.close();
            });
    registry.start();
    try (KafkaProducer<String, String> producer = kafka.producer(Map.of())) {
      String url = "--schema-registry=http://127.0.0.1:" + registry.getAddress().getPort();
      Process relay =
          ready(
              commandWith(
                  "refunds", "refund", MAX_DELAY, url, "--event-column=@topic", "--id-column=id"));
      for (String keyAndId : List.of("repeated:a", "repeated:a", "twice:b", "twice:c")) {
        String[] parts = keyAndId.split(":", 2);
        // A zero, the schema's ID, and a string of one byte.
        var _ = producer.send(new ProducerRecord<>("refunds", parts[0], "\0\0\0\0\1\2" + parts[1]));
      }
      children.awaitOutput(relay, "waiting for the schema registry");
      isUp.set(true);

      assertThat(eventually(() -> brief(verdictsOf("refunded")), all -> !all.isEmpty()))
          .containsExactly("violation twice");
      Children.kill(relay);
    } finally {
      registry.stop(0);
    }
  }

  @Test
  void aMissingTopicIsBadInput() {
    Processes.Ended ended = Processes.run(command("absent", "lend"), "");
    assertThat(ended.status()).isEqualTo(2);
    assertThat(ended.err()).contains("Kafka has no topic 'absent'");
  }

  private static String stateOf(String source) {
    return client
        .call("GET", "/v1/sources", null)
        .path("sources")
        .valueStream()
        .filter(row -> row.path("name").asString().equals(source))
        .findFirst()
        .orElseThrow()
        .path("state")
        .asString();
  }

  private static Process relay(String topic, String types) throws IOException {
    return ready(command(topic, types));
  }

  private static Process ready(ProcessBuilder command) throws IOException {
    Process relay = children.start(command);
    children.awaitOutput(relay, "ready");
    return relay;
  }

  private static ProcessBuilder command(String topic, String types) {
    return commandWith(topic, types, MAX_DELAY);
  }

  private static ProcessBuilder commandWith(String topic, String types, String... options) {
    ProcessBuilder command =
        Processes.command(
            "kafka",
            topic,
            "--bootstrap-server=" + kafka.address(),
            "--cluster=" + cluster.endpoints().getFirst(),
            "--group=" + topic,
            "--types=" + types);
    command.command().addAll(List.of(options));
    return command;
  }

  private static void send(
      KafkaProducer<String, String> producer, String topic, int partition, @Nullable String json) {
    String value = json == null ? null : json.replace('\'', '"');
    var _ = producer.send(new ProducerRecord<>(topic, partition, "key", value));
  }

  private static List<JsonNode> verdictsOf(String... rules) {
    return Processes.verdicts(client, "").stream()
        .filter(verdict -> List.of(rules).contains(verdict.path("rule").asString()))
        .toList();
  }

  private static List<String> brief(List<JsonNode> verdicts) {
    return verdicts.stream().map(Processes::kindAndKey).toList();
  }
}
