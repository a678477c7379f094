package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * From a row to a verdict in a topic, through real Postgres, Debezium, Kafka and nodes. The
 * connector has the manual's settings, and the table is partitioned and has a padded key.
 */
@Timeout(400)
@SuppressWarnings("NullAway.Init")
class DebeziumTest {
  private static final String RULES =
      """
      event hold from "holds"(hold: key from "row.id", op: text, amount: decimal from "row.amount") if op == "c"
      event capture from "holds"(hold: key from "row.id", op: text) if op == "u"
      event release from "holds"(hold: key from "row.id", op: text) if op == "d"
      rule settled per hold { expect hold followed by capture or release within 10s }
      rule captured_once per hold { expect capture at most once in any 1h }
      rule exact per hold { state start { on hold if amount != 12.5 fail "another amount" } }
      """;
  private static final String HEARTBEATS = "shop.public.heartbeat";
  private static final String HOLDS = "shop.public.holds";

  @TempDir Path folder;
  @AutoClose Children children;
  @AutoClose RealPostgres postgres;
  @AutoClose LocalCluster cluster;
  private RealKafka kafka;
  private final List<String> expected = new ArrayList<>();
  private final Map<String, JsonNode> verdictsByKey = new HashMap<>();

  @Test
  void eachChangeCountsOnceWhileEveryPartIsKilled() throws Exception {
    assumeTrue(RealPostgres.programs().isPresent(), "PostgreSQL is not installed");
    startServers();
    Process connector = startConnector();
    Process relay = startRelay();
    Process writer = startWriter();
    children.awaitOutput(relay, "ready");
    try (KafkaConsumer<String, String> heartbeats = kafka.reader(HEARTBEATS);
        KafkaConsumer<String, String> verdicts = kafka.reader("verdicts")) {
      eventually(() -> heartbeats.poll(Duration.ofMillis(100)).count(), count -> count > 0);
      settleHolds("calm", "");
      postgres.crashAndRestart();
      settleHolds("postgres", "");
      awaitExpected(verdicts);

      // The captures are in time, but reach Kafka after their deadlines and the allowed delay,
      // behind repeats.
      String node = Files.readString(folder.resolve("data/node-0/pid")).strip();
      settleHolds("connector", "\\! kill -9 " + connector.pid() + " " + node);
      Thread.sleep(Duration.ofSeconds(10 + 10));
      Children.kill(relay);
      Children.kill(writer);
      relay = startRelay();
      writer = startWriter();
      var _ = startConnector();
      awaitExpected(verdicts);
      assertThat(children.outputOf(relay)).contains("repeats an earlier one");
      assertThat(children.outputOf(writer)).containsPattern("from cursor [1-9]");

      settleHolds("broker", "\\! kill -9 " + kafka.first().pid());
      Thread.sleep(Duration.ofSeconds(10 + 10));
      kafka.restartFirst();
      awaitExpected(verdicts);
    }
    verdictsByKey.forEach(
        (key, verdict) -> assertThat(verdict.path("id").asString()).isEqualTo(key));
  }

  /** Of 20 holds, one is left open, one is deleted, and the rest are captured after the fault. */
  private void settleHolds(String round, String fault) {
    postgres.run(
        """
        insert into holds select '%1$s' || n, 12.50, 'open' from generate_series(1, 20) n;
        select pg_sleep(0.7);
        %2$s
        begin;
        delete from holds where id = '%1$s2';
        update holds set status = 'captured' where id like '%1$s%%' and id <> '%1$s1';
        commit;
        """
            .formatted(round, fault));
    expected.add("violation " + round + "1");
  }

  private void awaitExpected(KafkaConsumer<String, String> verdicts) {
    List<String> found =
        eventually(
            () -> {
              verdicts
                  .poll(Duration.ofMillis(100))
                  .forEach(record ->
                      verdictsByKey.put(
                          record.key(), JsonMapper.shared().readTree(record.value())));
              return verdictsByKey.values().stream().map(Processes::kindAndKey).toList();
            },
            all -> all.size() >= expected.size());
    assertThat(found).as("%s", verdictsByKey).containsExactlyInAnyOrderElementsOf(expected);
  }

  private void startServers() throws Exception {
    children = new Children(folder);
    int port = LocalCluster.freePorts(7);
    kafka = new RealKafka(children, folder, port + 3);
    postgres = new RealPostgres(folder, port + 5);
    postgres.run(
        """
        create table holds (id char(16) primary key, amount numeric(12, 2), status text)
          partition by hash (id);
        create table holds_0 partition of holds for values with (modulus 2, remainder 0);
        create table holds_1 partition of holds for values with (modulus 2, remainder 1);
        create table heartbeat (id int primary key, at timestamptz);
        insert into heartbeat values (1, now());
        """);
    // On a busy machine, a restart can outlast the usual wait.
    List<String> founding = List.of("--source-wait=5m");
    cluster =
        new LocalCluster(
            new LocalCluster.Plan(folder.resolve("data"), 3, port, null, null, founding));
    cluster.start();
    new ClusterClient(cluster.endpoints(), null).applyRules(Map.of("rules", RULES), false, false);
    try (Admin admin = kafka.admin()) {
      admin
          .createTopics(
              Stream.of(HOLDS, HEARTBEATS, "shop.transaction", "verdicts")
                  .map(name -> new NewTopic(name, 2, (short) 1))
                  .toList())
          .all()
          .get();
    }
    writeConnectorSettings(port + 5, port + 6);
  }

  private void writeConnectorSettings(int databasePort, int ownPort) throws IOException {
    Files.writeString(
        folder.resolve("worker.properties"),
        """
        bootstrap.servers=%s
        listeners=http://127.0.0.1:%d
        offset.storage.file.filename=%s
        offset.flush.interval.ms=600000
        key.converter=org.apache.kafka.connect.json.JsonConverter
        value.converter=org.apache.kafka.connect.json.JsonConverter
        plugin.discovery=service_load
        """
            .formatted(kafka.address(), ownPort, folder.resolve("offsets")));
    Files.writeString(
        folder.resolve("connector.properties"),
        """
        name=shop
        connector.class=io.debezium.connector.postgresql.PostgresConnector
        plugin.name=pgoutput
        database.hostname=127.0.0.1
        database.port=%d
        database.user=postgres
        database.dbname=postgres
        %s
        snapshot.mode=no_data
        retriable.restart.connector.wait.ms=500
        """
            .formatted(databasePort, manualsSettings()));
  }

  private static String manualsSettings() throws IOException {
    String manual = Files.readString(Path.of("../docs/debezium.md"));
    int start = manual.indexOf("topic.prefix=");
    return manual.substring(start, manual.indexOf("```", start));
  }

  private Process startConnector() throws IOException {
    return children.start(
        RealKafka.java(
            "org.apache.kafka.connect.cli.ConnectStandalone",
            folder.resolve("worker.properties").toString(),
            folder.resolve("connector.properties").toString()));
  }

  private Process startRelay() throws IOException {
    return start("kafka", HOLDS, "--debezium", "--heartbeats=" + HEARTBEATS, "--max-delay=10s");
  }

  private Process startWriter() throws IOException {
    return start("kafka-alerts", "verdicts");
  }

  private Process start(String... words) throws IOException {
    ProcessBuilder command = Processes.command(words);
    command.command().add("--bootstrap-server=" + kafka.address());
    command.command().add("--cluster=" + String.join(",", cluster.endpoints()));
    return children.start(command);
  }
}
