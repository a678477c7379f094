package io.slicewatch.feeds.clients;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.slicewatch.emitter.host.TimeNamespace;
import io.slicewatch.emitter.host.UntrustedFolder;
import io.slicewatch.feeds.ClusterTimes;
import io.slicewatch.feeds.Nodes;
import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.relay.RelayBatch;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The folder of an emitter that has ended, with only the files of the first format. */
@Timeout(60)
class ClientRelayTest implements Nodes {
  private static final long SECOND = 1_000_000_000;

  private final long offsetNs = System.currentTimeMillis() * 1_000_000 - System.nanoTime();
  private final List<RelayBatch> taken = new ArrayList<>();
  private NewEmitters newEmitters = new NewEmitters(Duration.ofHours(1));
  @TempDir Path folder;
  private long position = RelayBatch.NO_POSITION;
  private Predicate<RelayBatch> killsAgent = _ -> false;
  private int mostBytes = Integer.MAX_VALUE;
  private volatile boolean tellsNoTime;
  private int version = 1;
  private String moreOfHeader = "";
  private int shareBytes = 1 << 20;

  @BeforeEach
  void makeFolder() throws IOException {
    writeHeader(ClockFiles.boot());
    Files.write(folder.resolve("drops"), new byte[16]);
    Files.createFile(folder.resolve("0.log"));
    newEmitters.found(List.of(), Long.MAX_VALUE / 2);
  }

  @Test
  void theNextAgentTellsOfADropAndOfTheEndThoughNoLineIsNew() throws Exception {
    emit();
    position = Files.size(folder.resolve("0.log"));
    long droppedNs = drop();

    run();

    assertThat(taken.getLast().header().closes()).isTrue();
    assertThat(losses())
        .singleElement()
        .satisfies(loss -> {
          assertThat(loss.fromNs()).isLessThanOrEqualTo(droppedNs + offsetNs);
          assertThat(loss.untilNs())
              .as("a tag's lift")
              .isGreaterThan(droppedNs + offsetNs + SECOND);
        });
  }

  @Test
  void theNextAgentDoesNotTellOfADropAgain() throws Exception {
    drop();
    killsAgent = batch -> batch.header().closes();
    assertThatThrownBy(this::run).isInstanceOf(CancellationException.class);
    killsAgent = _ -> false;

    run();

    assertThat(losses()).hasSize(1);
  }

  @Test
  void linesThatARestoredLaneHasLostGoAgainWithTheirOwnTimes() throws Exception {
    emit();
    Thread.sleep(50);
    emit();
    killsAgent =
        _ -> {
          position = taken.size() == 1 && position > 0 ? 0 : position;
          return false;
        };

    run();

    List<Long> timesNs = timesNs().toList();
    assertThat(timesNs).hasSize(4);
    assertThat(timesNs.subList(2, 4)).isEqualTo(timesNs.subList(0, 2));
  }

  /** The line was stamped before the first agent's promise, and written after it. */
  @Test
  void theNextAgentKeepsThePromiseOfTheLast() throws Exception {
    long stampedNs = System.nanoTime() - SECOND / 2;
    killsAgent = _ -> taken.size() == 1;
    assertThatThrownBy(this::run).isInstanceOf(CancellationException.class);
    long promiseNs = taken.getFirst().header().promiseNs();
    killsAgent = _ -> false;
    emit(stampedNs, "");

    run();

    assertThat(timesNs()).singleElement().matches(timeNs -> timeNs > promiseNs);
  }

  private Stream<Long> timesNs() {
    return taken.stream().flatMap(batch -> batch.records().stream()).map(RelayBatch.Entry::timeNs);
  }

  @Test
  void aChildsMarksAreAGapOfTheirTypes() throws Exception {
    Files.createFile(folder.resolve("lost-" + System.nanoTime()));
    Files.createFile(folder.resolve("type-capture"));

    run();

    assertThat(losses()).hasSize(1);
    assertThat(taken.getFirst().header().log().types()).containsExactly("hold", "capture");
  }

  @Test
  void aChildsLossWithoutAMarkIsAGapOnce() throws Exception {
    Files.write(folder.resolve("drops"), ByteBuffer.allocate(32).putLong(16, 7).array());
    killsAgent = batch -> batch.header().closes();
    assertThatThrownBy(this::run).isInstanceOf(CancellationException.class);
    killsAgent = _ -> false;

    run();

    assertThat(losses()).hasSize(1).isEqualTo(taken.getFirst().header().losses());
  }

  @Test
  void neitherAPromiseNorTheEndPassesANewcomer() throws Exception {
    long scannedNs = System.nanoTime();
    newEmitters.found(List.of(), scannedNs);
    newEmitters.found(List.of(Path.of("child")), scannedNs + 1);
    emit();
    killsAgent = _ -> taken.size() == 3;

    assertThatThrownBy(this::run).isInstanceOf(CancellationException.class);

    assertThat(taken)
        .map(RelayBatch::header)
        .allMatch(header -> !header.closes() && header.promiseNs() < scannedNs + offsetNs);
  }

  @Test
  void butNewcomersFromAfterTheEndDoNotKeepItOpen() throws Exception {
    emit();
    int[] batches = {0};
    killsAgent =
        _ -> {
          // Each batch finds a newcomer that came during the one before, and the older one taken.
          newEmitters.remove(Path.of("child" + batches[0]++));
          newEmitters.found(List.of(), System.nanoTime());
          newEmitters.found(List.of(Path.of("child" + batches[0])), System.nanoTime());
          return batches[0] > 10;
        };

    run();

    assertThat(taken.getLast().header().closes()).isTrue();
  }

  /** No reading comes until the nodes have had a batch. After a stall, none is good for seconds. */
  @Test
  void aNewcomerIsAnnouncedWithoutWaitingForAGoodReading() throws Exception {
    ClusterTimes times = ClusterTimes.start(this, null);
    newEmitters = new NewEmitters();
    newEmitters.found(List.of(), Long.MAX_VALUE / 2);
    tellsNoTime = true;
    emit();
    killsAgent =
        _ -> {
          tellsNoTime = false;
          return false;
        };

    run(times);

    assertThat(taken.getFirst().records()).isEmpty();
    assertThat(taken.getFirst().header().promiseNs()).isZero();
    assertThat(timesNs()).hasSize(1);
  }

  @Test
  void aBacklogIsReadInSharesOfWholeLines() throws Exception {
    shareBytes = 10;
    for (int i = 0; i < 5; i++) {
      emit();
    }

    run();

    assertThat(taken).map(batch -> batch.records().size()).startsWith(1, 1, 1, 1, 1, 0);
  }

  @Test
  void aBatchThatIsTooLargeIsHalvedAndOnlyAnEventThatIsSoAloneIsLost() throws Exception {
    for (int i = 0; i < 40; i++) {
      emit(i == 25 ? "x".repeat(1000) : "");
    }
    mostBytes = 200;

    run();

    assertThat(taken.stream().mapToInt(batch -> batch.records().size()).sum()).isEqualTo(39);
    assertThat(losses()).hasSize(1);
    assertThat(taken.getLast().header().closes()).isTrue();
  }

  @Test
  void aLogGoesToItsHostsLane() throws Exception {
    version = 2;
    writeHeader(ClockFiles.boot());

    run();

    assertThat(taken).map(batch -> batch.header().log().home()).containsOnly(ClockFiles.boot());
  }

  @Test
  void oneThatAnEarlierAgentMayHaveBegunStaysInTheLaneOfItsName() throws Exception {
    run();

    assertThat(taken).isNotEmpty().allMatch(batch -> batch.header().log().home() == null);
  }

  @Test
  void afterARebootALogThatWasNeverHeardOfIsAGapOnlySinceItsStart() throws Exception {
    Path reading =
        Files.writeString(
            folder.resolve("reading"),
            "earlier %d %d 0".formatted(System.nanoTime() - 60 * SECOND, offsetNs));
    new ClientFolder(folder).markStartedAfter(new ClockFiles(reading, reading).lastKnownTimeNs());
    assumeFalse(new UntrustedFolder(folder).isInMemory());
    writeHeader("an earlier boot");

    run();

    assertThat(losses())
        .singleElement()
        .matches(loss -> loss.fromNs() > loss.untilNs() - 70 * SECOND);
  }

  @Test
  void andThatStartDoesNotRestOnTheWallClockOfThatBoot() throws Exception {
    assumeFalse(new UntrustedFolder(folder).isInMemory());
    long startedNs = System.nanoTime() + offsetNs - 60 * SECOND;
    writeHeader("an earlier boot");
    FileTime byFastClock = FileTime.from(startedNs + 3600 * SECOND, TimeUnit.NANOSECONDS);
    Files.setLastModifiedTime(folder.resolve("source.json"), byFastClock);

    run();

    assertThat(losses().getFirst().fromNs()).isBetween(1L, startedNs);
  }

  @Test
  void aLogThatWasSeenAliveIsOfThisBootWhateverItsBootId() throws Exception {
    writeHeader("a container's");
    emit();
    try (var alive = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      alive.bind(UnixDomainSocketAddress.of(folder.resolve("alive")));
      killsAgent = _ -> true;
      assertThatThrownBy(this::run).isInstanceOf(CancellationException.class);
    }
    killsAgent = _ -> false;

    run();

    assertThat(timesNs()).hasSize(1);
    assertThat(losses()).isEmpty();
  }

  @Test
  void momentsOfAnotherTimeNamespaceAreCorrected() throws Exception {
    moreOfHeader = ", \"shiftNs\": " + (TimeNamespace.SHIFT_NS + 3600 * SECOND);
    writeHeader(ClockFiles.boot());
    long momentNs = System.nanoTime() - 20 * SECOND;
    emit(momentNs + 3600 * SECOND, "");

    run();

    assertThat(timesNs().findFirst().orElseThrow())
        .isBetween(momentNs + offsetNs - SECOND, momentNs + offsetNs + SECOND);
  }

  @Test
  void aMomentThatHasNotComeYetIsNotBelieved() throws Exception {
    emit(System.nanoTime() + 3600 * SECOND, "");

    run();

    assertThat(taken.getFirst().header().errorNs()).isGreaterThan(SECOND);
  }

  @Test
  void anEmitterIsToldWhileItsBatchesAreNotTaken() {
    StallMarks stalls = new StallMarks();
    stalls.mark(Set.of(folder), 0);
    stalls.mark(Set.of(folder), SECOND);
    assertThat(folder.resolve("stalled")).doesNotExist();

    stalls.mark(Set.of(folder), 5 * SECOND);
    StallMarks ofNextAgent = new StallMarks();
    ofNextAgent.mark(Set.of(folder), 6 * SECOND);
    assertThat(folder.resolve("stalled")).exists();

    ofNextAgent.taken(folder);
    ofNextAgent.mark(Set.of(folder), 7 * SECOND);
    assertThat(folder.resolve("stalled")).doesNotExist();
  }

  @Override
  public Nodes forLog(int nodesOn) {
    return this;
  }

  @Override
  public RelayBatch.Receipt relay(RelayBatch batch) {
    long from = batch.header().from();
    if (killsAgent.test(batch)) {
      throw new CancellationException();
    } else if (batch.records().stream().mapToInt(each -> each.value().length).sum() > mostBytes) {
      throw new TooLarge("too large");
    } else if (from >= 0 && (position < 0 || position == from)) {
      taken.add(batch);
      position = batch.header().next();
    }
    Long bookmark = taken.isEmpty() ? null : taken.getLast().header().bookmark();
    return new RelayBatch.Receipt(position, 0, 0, 0, 0, null, bookmark);
  }

  @Override
  public RelayBatch.Time time() throws IOException {
    if (tellsNoTime) {
      throw new IOException("no answer");
    }
    return new RelayBatch.Time(System.nanoTime() + offsetNs, 0);
  }

  private void run() throws IOException, InterruptedException {
    run(ClusterTimes.start(this, null));
  }

  private void run(ClusterTimes times) throws IOException, InterruptedException {
    new ClientRelay(
            new ClientFolder(folder),
            new Relay(this),
            times,
            newEmitters,
            new StallMarks(),
            () -> shareBytes)
        .run();
  }

  private List<RelayBatch.Loss> losses() {
    return taken.stream().flatMap(batch -> batch.header().losses().stream()).toList();
  }

  private void writeHeader(String boot) throws IOException {
    Files.writeString(
        folder.resolve("source.json"),
        """
        {"version": %d, "source": "app", "incarnation": "00000000000000a1", "events": ["hold"],
         "boot": "%s"%s}
        """
            .formatted(version, boot, moreOfHeader));
  }

  private void emit() throws IOException {
    emit("");
  }

  private void emit(String note) throws IOException {
    emit(System.nanoTime(), note);
  }

  private void emit(long momentNs, String note) throws IOException {
    String line =
        momentNs + " " + (momentNs + offsetNs) + " {\"@event\":\"hold\",\"n\":\"" + note + "\"}\n";
    Files.writeString(folder.resolve("0.log"), line, APPEND);
  }

  private long drop() throws IOException {
    long momentNs = System.nanoTime();
    Files.write(
        folder.resolve("drops"),
        ByteBuffer.allocate(16).putLong(momentNs).putLong(momentNs).array());
    return momentNs;
  }
}
