package io.slicewatch.feeds.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.slicewatch.feeds.Nodes;
import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.Assumption;
import io.slicewatch.traces.RecordDecoder;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A partition's batches, to nodes that have room for 1,000 bytes. */
@Timeout(60)
class PartitionTest implements Nodes {
  private static final long NOW_NS = 1_000_000_000_000L;
  private static final long CHANGE_MS = 1_800_000_000_000L;
  private static final Brokers.Copies ALONE = new Brokers.Copies(1, List.of(), List.of(0));

  final List<RelayBatch> taken = new CopyOnWriteArrayList<>();

  private long errorNs;
  private long suspendedNs;
  private int partitions = 1;

  /** What the brokers say of the topic. */
  private final Brokers.Policy policy = new Brokers.Policy(2);

  @Test
  void precisionIsWhatWasStatedWhateverTheTimesLookLike() throws InterruptedException {
    errorNs = 50;
    for (boolean hasWholeSeconds : new boolean[] {false, true}) {
      taken.clear();
      Partition partition =
          open(false, 0, changeReader(hasWholeSeconds, Set.of(Assumption.values())));
      for (long ms : new long[] {0, 900, 1000, 1000, 1100, 2000, 3000}) {
        relay(partition, new byte[0], change("mysql", ms));
      }

      assertThat(taken)
          .filteredOn(batch -> !batch.records().isEmpty())
          .hasSize(7)
          .extracting(batch -> batch.header().errorNs(), batch -> batch.header().errorOfSecondsNs())
          .containsOnly(hasWholeSeconds ? tuple(1_000_000_000L, 50L) : tuple(50L, null));
    }
  }

  @Test
  void aChangeThatNeedsAnAssumptionEndsTheCommandAndIsNotPassed() {
    Partition partition = open(false, 0, changeReader(true, Set.of(Assumption.NO_XA)));

    assertThatThrownBy(() -> relay(partition, new byte[0], change("mariadb", 0)))
        .isInstanceOfSatisfying(KafkaProblem.class, it -> assertThat(it.isBadSetting()).isTrue())
        .hasMessageContaining("--assume no-cascades,quick-commits.");
    assertThat(partition.fetchedUntil().offset()).isZero();
  }

  @Test
  void soDoesAChangeOfWhatMayBeAPartitionOfItsTopicsTable() throws InterruptedException {
    Partition partition = open(false, 0, changeReader(false, Set.of()));
    String ofTable = change("postgresql", 0).replace("\"ts_ms", "\"table\":\"%s\",\"ts_ms");
    relay(partition, new byte[0], ofTable.formatted("pay"));

    for (String table : List.of("pay_2027", "p2027")) {
      assertThatThrownBy(() -> relay(partition, new byte[2], ofTable.formatted(table)))
          .isInstanceOfSatisfying(KafkaProblem.class, it -> assertThat(it.isBadSetting()).isTrue())
          .hasMessageContaining("publish_via_partition_root");
    }
    assertThat(partition.fetchedUntil().offset()).isEqualTo(1);
  }

  @Test
  void aChangeWithNoKeyIsAGapIfItsRepeatMayBeInAnotherPartition() throws InterruptedException {
    for (int count = 1; count <= 2; count++) {
      partitions = count;
      Partition partition = open(false, 0, changeReader(false, Set.of()));
      relay(partition, null, change("postgresql", 1));
      relay(partition, new byte[0], change("postgresql", 2));
      relay(partition, null, change("postgresql", 3).replace("\"c\"", "\"t\""));
    }

    assertThat(taken.stream().flatMap(batch -> batch.records().stream()))
        .extracting(PartitionTest::counts)
        .containsExactly(true, true, true, false, true, false);
  }

  @Test
  void soIsARecordWithAnIdUnlessProducersChoosePartitions() throws InterruptedException {
    partitions = 2;
    for (Set<Assumption> assumed :
        List.of(Set.<Assumption>of(), Set.of(Assumption.SAME_PARTITION))) {
      TopicFormat format = new TopicFormat(List.of(), false, false, "id", 10, false);
      Partition partition = open(false, 0, reader(format, assumed));
      relay(partition, null, "{\"id\":1}");
      relay(partition, new byte[0], "{\"id\":2}");
      relay(partition, null, "{}");
    }

    assertThat(taken.stream().flatMap(batch -> batch.records().stream()))
        .extracting(PartitionTest::counts)
        .containsExactly(false, true, true, true, true, true);
  }

  private static boolean counts(RelayBatch.Entry entry) {
    String json = new String(entry.value(), UTF_8);
    return !json.isEmpty() && !json.contains(RecordDecoder.DOUBTED);
  }

  private static String change(String database, long ms) {
    return "{\"op\":\"c\",\"source\":{\"connector\":\"%s\",\"ts_ms\":%d}}"
        .formatted(database, CHANGE_MS + ms);
  }

  private static RecordReader changeReader(boolean hasWholeSeconds, Set<Assumption> assumed) {
    return reader(new TopicFormat(List.of(), true, false, null, 10, hasWholeSeconds), assumed);
  }

  private static RecordReader reader(TopicFormat format, Set<Assumption> assumed) {
    return new RecordReader(
        format,
        new TraceOptions(
            "event", "time", null, null, null, null, null, false, null, null, null, assumed),
        null);
  }

  private void relay(Partition partition, byte @Nullable [] key, String json)
      throws InterruptedException {
    long offset = partition.position();
    partition.add(
        List.of(new ConsumerRecord<>("pay", 0, offset, key, json.getBytes(UTF_8))),
        new OffsetAndMetadata(offset + 1),
        NOW_NS);
    look(partition);
    advanceUntil(partition, () -> partition.position() > offset);
  }

  @Test
  void aGapEndsByTheClustersClockAlsoJustAfterASuspension() throws InterruptedException {
    suspendedNs = 12_000_000_000L;

    Partition partition = open(false);
    fetch(partition, 5, 10);
    partition.lose();
    look(partition);
    advanceUntil(partition, () -> partition.position() == 5);

    assertThat(taken.stream().flatMap(batch -> batch.header().losses().stream()))
        .containsExactly(new RelayBatch.Loss(RelayBatch.Cause.LATE, 0, NOW_NS + suspendedNs));
  }

  @Test
  void aBatchThatIsTooLargeIsHalvedAndALoneRecordBecomesABadOne() throws InterruptedException {
    Partition partition = open(false);
    fetch(partition, 4, 600, 600, 2000, 600);
    look(partition);
    advanceUntil(partition, () -> partition.position() == 4);

    assertThat(taken.stream().flatMap(batch -> batch.records().stream()))
        .extracting(record -> record.value().length)
        .containsExactly(600, 600, 0, 600);
    assertThat(taken)
        .filteredOn(batch -> batch.header().next() < 4)
        .allMatch(batch -> batch.header().promiseNs() == 0);
  }

  @Test
  void recordsWaitUntilALookHasFoundTheirTopicUnchanged() throws InterruptedException {
    Partition partition = open(false);
    fetch(partition, 1, 10);
    advanceUntil(partition, partition::isWatched);
    assertThat(partition.position()).isZero();

    look(partition);
    advanceUntil(partition, () -> partition.position() == 1);
    assertThat(Bookmark.unpack(taken.getLast().header().bookmark()))
        .isEqualTo(new Bookmark(7, 7, false));
  }

  @Test
  void holesInABacklogAreAskedAboutUntilALookHasCoveredThem() {
    Partition partition = open(false);
    fetch(partition, 5, 10);
    assertThat(partition.uncheckedHoles()).isEqualTo(new Partition.Holes(1, 5));

    Partition.Place asked = partition.fetchedUntil();
    fetch(partition, 7);
    assertThat(partition.uncheckedHoles()).isEqualTo(new Partition.Holes(1, 7));
    partition.looked(new Brokers.End(9, true, 7), ALONE, asked, NOW_NS, NOW_NS);
    assertThat(partition.uncheckedHoles()).isEqualTo(new Partition.Holes(5, 7));

    look(partition);
    assertThat(partition.uncheckedHoles()).isNull();
  }

  @Test
  void whileTheBrokerDoesNotSayWhatTheyWereNothingPassesThem() throws Exception {
    Partition partition = open(false);
    fetch(partition, 5, 10);
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        OffsetAudit audit =
            new OffsetAudit(
                new Consumers(Map.of("bootstrap.servers", "127.0.0.1:" + silent.getLocalPort()))
                    ::config)) {
      Node leader = new Node(0, silent.getInetAddress().getHostAddress(), silent.getLocalPort());

      // A look that fails is not given to the partition.
      assertThatThrownBy(
              () -> audit.hasAll(leader, Uuid.ONE_UUID, new TopicPartition("pay", 0), 1, 5))
          .isInstanceOf(RetriableException.class);
    }
    advanceUntil(partition, () -> taken.size() > 1);

    assertThat(taken)
        .allMatch(batch -> batch.header().next() == 0 && batch.header().promiseNs() == 0);
    assertThat(partition.uncheckedHoles()).isNotNull();
  }

  @Test
  void reachingTheEndPromisesNothingIfTheRecordsAreFollowed() throws InterruptedException {
    for (boolean followsRecords : new boolean[] {false, true}) {
      Partition partition = open(followsRecords);
      look(partition);
      advanceUntil(partition, partition::isWatched);

      assertThat(taken.getLast().header().promiseNs()).isEqualTo(followsRecords ? 0 : NOW_NS);
    }
  }

  @Test
  void withHeartbeatsItPromisesOnlyAsFarAsTheyHadGot() throws InterruptedException {
    for (long writtenUntilNs : new long[] {0, NOW_NS / 2, 2 * NOW_NS}) {
      Partition partition = open(true, 1);
      partition.producersReached(writtenUntilNs, 0);
      look(partition);
      advanceUntil(partition, partition::isWatched);

      assertThat(taken.getLast().header().promiseNs()).isEqualTo(Math.min(writtenUntilNs, NOW_NS));
      assertThat(taken.getLast().header().mostImpliedNs()).isZero();
    }
  }

  @Test
  void aBacklogIsCatchingUpOnlyWhileItMoves() throws InterruptedException {
    Partition partition = open(false);
    fetch(partition, 1, 10);
    partition.looked(
        new Brokers.End(1000, true, 7), ALONE, partition.fetchedUntil(), NOW_NS, NOW_NS);
    advanceUntil(partition, () -> taken.size() >= 2);

    assertThat(taken)
        .extracting(batch -> batch.header().backlogNs() != null)
        .startsWith(true, false);
  }

  @Test
  void aReplicaThatFallsOutOfSyncHasTheSettingsReadAgain() throws InterruptedException {
    Partition partition = open(false);
    Brokers.Copies twoOfThree = new Brokers.Copies(3, List.of(1), List.of(0, 1));
    Runnable look =
        () ->
            partition.looked(
                new Brokers.End(0, true, 7), twoOfThree, partition.fetchedUntil(), NOW_NS, NOW_NS);
    look.run();
    assertThat(partition.needsPolicy()).isTrue();
    partition.follow(new Brokers.Policy(3));
    look.run();
    advanceUntil(partition, partition::isWatched);

    assertThat(taken.getLast().header().promiseNs()).isZero();
  }

  @Test
  void aRowOfASnapshotPromisesNothing() throws InterruptedException {
    assertThat(batchOf("r").mostImpliedNs()).isZero();
    assertThat(batchOf("c").mostImpliedNs()).isEqualTo(CHANGE_MS * 1_000_000);
  }

  @Test
  void whatAConnectorHasMissedIsOneGapUnlessAPredecessorToldOfIt() throws InterruptedException {
    Partition partition = open(true, 1);
    partition.tellOfMissesAfter(100);
    for (long missedNs : new long[] {99, 200, 200}) {
      partition.producersMissed(missedNs);
      int sent = taken.size();
      advanceUntil(partition, () -> taken.size() > sent);
    }
    assertThat(taken).extracting(batch -> batch.header().losses().size()).containsExactly(0, 1, 0);
    assertThat(partition.noteForSuccessor()).isEqualTo("100");

    partition.producersReached(300, 0);
    look(partition);
    advanceUntil(partition, () -> partition.noteForSuccessor().equals("300"));
  }

  private RelayBatch.Header batchOf(String op) throws InterruptedException {
    Partition partition = open(true, 0, reader(true));
    String json =
        "{'op':'%s','source':{'connector':'postgresql','table':'pay','ts_ms':%d,'snapshot':'incremental'}}"
            .formatted(op, CHANGE_MS)
            .replace('\'', '"');
    long nowNs = (CHANGE_MS + 5000) * 1_000_000;
    partition.add(
        List.of(new ConsumerRecord<>("pay", 0, 0, new byte[0], json.getBytes(UTF_8))),
        new OffsetAndMetadata(1),
        nowNs);
    partition.looked(new Brokers.End(1, true, 7), ALONE, partition.fetchedUntil(), nowNs, nowNs);
    advanceUntil(partition, () -> partition.position() == 1);
    return taken.stream().filter(batch -> !batch.records().isEmpty()).toList().getLast().header();
  }

  @Test
  void anOpenTransactionIsWaitedForWhileItGrows() throws InterruptedException {
    Partition partition = open(false);
    partition.setAtStableEnd(true);
    for (int look = 0; look < 8; look++) {
      long nowNs = NOW_NS + look * 900_000_000L;
      partition.looked(
          new Brokers.End(Math.min(look, 3) + 1, true, 7),
          ALONE,
          partition.fetchedUntil(),
          nowNs,
          nowNs);
      int sent = taken.size();
      advanceUntil(partition, () -> taken.size() > sent);
    }

    assertThat(taken)
        .extracting(batch -> batch.header().backlogNs() != null)
        .containsExactly(false, false, false, true, true, true, false, false);
  }

  private Partition open(boolean followsRecords) {
    return open(followsRecords, 0);
  }

  private Partition open(boolean followsRecords, int producers) {
    return open(followsRecords, producers, reader(false));
  }

  private static RecordReader reader(boolean isDebezium) {
    return new RecordReader(
        new TopicFormat(List.of(), isDebezium, false, null, 0, false), TraceOptions.DEFAULT, null);
  }

  Partition open(boolean followsRecords, int producers, RecordReader reader) {
    Brokers.Topic topic =
        new Brokers.Topic("pay", Uuid.ONE_UUID, Collections.nCopies(partitions, ALONE), Map.of());
    RelayedLog log =
        new RelayedLog(
            "pay-0", 1, null, TraceOptions.DEFAULT, 0, null, null, null, followsRecords, null);

    Partition.Reading reading =
        new Partition.Reading(
            reader, reader.newIds(0, () -> NOW_NS), producers, new Standstill(0, false, _ -> 0));
    return new Partition(topic, policy, log, errorNs, new Relay(this), 0, Bookmark.NONE, reading);
  }

  private static void fetch(Partition partition, long next, int... sizes) {
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    for (int size : sizes) {
      records.add(
          new ConsumerRecord<>(
              "pay", 0, records.size(), new byte[0], " ".repeat(size).getBytes(UTF_8)));
    }
    partition.add(records, new OffsetAndMetadata(next, Optional.of(7), ""), NOW_NS);
  }

  private void look(Partition partition) {
    if (partition.needsPolicy()) {
      partition.follow(policy);
    }
    Partition.Place fetched = partition.fetchedUntil();
    partition.looked(new Brokers.End(fetched.offset(), true, 7), ALONE, fetched, NOW_NS, NOW_NS);
  }

  static void advanceUntil(Partition partition, BooleanSupplier done) throws InterruptedException {
    while (!done.getAsBoolean()) {
      assertThat(partition.advance()).isTrue();
      Thread.sleep(5);
    }
  }

  @Override
  public Nodes forLog(int nodesOn) {
    return this;
  }

  @Override
  public RelayBatch.Receipt relay(RelayBatch batch) {
    if (batch.records().stream().mapToInt(RelayBatch::sizeOf).sum() > 1000) {
      throw new TooLarge("send it in parts");
    }
    taken.add(batch);
    return new RelayBatch.Receipt(batch.header().next(), 0, 0, 0, 0, null);
  }

  @Override
  public RelayBatch.Time time() {
    return new RelayBatch.Time(NOW_NS + suspendedNs, 0);
  }
}
