package io.slicewatch.emitter;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.emitter.host.ClusterEndpoint;
import io.slicewatch.emitter.host.HostSenders;
import io.slicewatch.emitter.sender.Sender;
import io.slicewatch.testing.KnownBug;
import io.slicewatch.wire.Request.Ending;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledForJreRange;
import org.junit.jupiter.api.condition.JRE;
import org.junit.jupiter.api.io.TempDir;

/** Real processes, sockets and spool files. */
@Timeout(120)
class ProcessTest {
  @TempDir Path spools;
  private final FakeNode node = new FakeNode();
  private final List<Process> processes = new ArrayList<>();
  private final BlockingQueue<String> adopted = new LinkedBlockingQueue<>();

  private String cluster = node.address();

  ProcessTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    processes.forEach(Process::destroyForcibly);
    node.close();
  }

  @Test
  void aNormalExitSendsTheLastEventAndLeavesOnlyTheTime() throws Exception {
    assertThat(start("exit").waitFor()).isZero();
    assertThat(node.lane.only().texts()).containsExactly("last 1");
    assertThat(node.lane.only().ending).isEqualTo(Ending.CLEAN);
    assertThat(spools)
        .isDirectoryNotContaining(each -> !each.getFileName().toString().startsWith("time-"));
  }

  @Test
  void aBridgePausesAtExitUnlessItWasClosed() throws Exception {
    assertThat(start("bridge").waitFor()).isZero();
    assertThat(start("closed bridge").waitFor()).isZero();
    assertThat(node.lane.sources())
        .extracting(source -> source.ending)
        .containsExactly(Ending.PAUSED, Ending.CLEAN);
  }

  @Test
  void anEventFromTheApplicationsOwnShutdownHookIsNotLost() throws Exception {
    assertThat(start("hook").waitFor()).isZero();
    assertThat(node.lane.only().texts()).containsExactly("from-hook 1");
    assertThat(node.lane.only().ending).isEqualTo(Ending.CLEAN);
  }

  @Test
  void theSourceStaysOpenUntilEveryHookHasEnded() throws Exception {
    assertThat(start("many hooks").waitFor()).isZero();
    assertThat(node.lane.only().texts()).hasSize(Application.HOOKS).containsOnly("from-hook 1");
    assertThat(node.lane.only().ending).isEqualTo(Ending.CLEAN);
  }

  @Test
  @EnabledForJreRange(min = JRE.JAVA_21)
  void theSourceStaysOpenForHooksOnVirtualThreads() throws Exception {
    assertThat(start("virtual hooks").waitFor()).isZero();
    assertThat(node.lane.only().texts()).hasSize(Application.HOOKS).containsOnly("from-hook 1");
    assertThat(node.lane.only().ending).isEqualTo(Ending.CLEAN);
  }

  @Test
  void theJvmHasNoChanceToHaltWhileNobodyNeedsATurn() throws Exception {
    assertThat(start("no turn").waitFor()).isZero();
    assertThat(node.lane.only().texts()).containsExactly("held 1");
  }

  @Test
  @EnabledForJreRange(min = JRE.JAVA_21)
  void aHookOnAVirtualThreadMayCallDeleteOnExit() throws Exception {
    assertThat(start("virtual adder").waitFor()).isZero();
    assertThat(node.lane.only().texts()).containsExactly("from-hook 1");
  }

  @Test
  @KnownBug(value = "N3901", always = false)
  void theJvmDoesNotHaltInAnotherThreadsTurn() throws Exception {
    assertThat(start("end in a turn").waitFor()).isZero();
    assertThat(node.lane.only().ending).isEqualTo(Ending.CLEAN);
  }

  @Test
  void anExitWithBusyThreadsLosesNoEventAndLeavesNoSourceOpen() throws Exception {
    Process process = start("busy");
    List<String> emitted = process.inputReader().lines().toList();
    assertThat(process.waitFor()).isZero();
    assertThat(node.lane.sources()).allMatch(source -> source.ending == Ending.CLEAN);
    assertThat(node.lane.sources())
        .flatMap(FakeLane.Source::texts)
        .containsExactlyInAnyOrderElementsOf(emitted);
  }

  @Test
  void twoCopiesOfTheLibraryBothCloseAtExit() throws Exception {
    assertThat(start("copies").waitFor()).isZero();
    assertThat(node.lane.sources()).hasSize(2).allMatch(source -> source.ending == Ending.CLEAN);
  }

  @Test
  void anAdopterClosesTheSourceOfAHookThatHaltedWithNoGap() throws Exception {
    assertThat(start("halt").waitFor()).isZero();
    adoptOne();
    assertThat(node.lane.only().ending).isEqualTo(Ending.ADOPTED);
  }

  @Test
  void aStrayEventOfAnInterruptedThreadIsAGap() throws Exception {
    assertThat(start("interrupted").waitFor()).isZero();
    assertThat(node.lane.sources())
        .allMatch(source -> source.ending == Ending.CLEAN)
        .flatMap(FakeLane.Source::texts)
        .containsExactly("MALFORMED stray");
  }

  @Test
  void aStackThatOverflowsInsideEmitHoldsUpNoLaterEvent() throws Exception {
    // With all but the copying compiled, that is the deepest call, and it comes after the claim.
    String exclude = "-XX:CompileCommand=exclude,io.slicewatch.emitter.spool.AtomicWords::copy";
    assertThat(start("overflow", "-Xbatch", "-XX:TieredStopAtLevel=1", exclude).waitFor()).isZero();
    assertThat(node.lane.only().texts()).startsWith("before 1").endsWith("deep 1", "after 1");
  }

  @Test
  void theSenderOutlivesAFullHeap() throws Exception {
    assertThat(start("memory", "-Xmx16m", "-XX:+UseSerialGC").waitFor()).isZero();
    assertThat(node.lane.only().texts()).containsExactly("before 1", "after 1");
  }

  @Test
  void aSpoolThatKnowsItsClusterByAnotherAddressIsAdopted() throws Exception {
    cluster = node.address().replace("127.0.0.1", "[::ffff:127.0.0.1]");
    synchronized (node.lane) {
      // The node answers nobody meanwhile, so the source picks no lane.
      assertThat(start("die").waitFor()).isOne();
    }
    adoptOne();
    assertThat(node.lane.only().texts()).containsExactly("last 1");
  }

  @Test
  void connectOutwaitsASlowStartOfItsOwnProcess() {
    Sender sender = HostSenders.of(ClusterEndpoint.of(cluster, null, spools));
    sender
        .platform()
        .execute(() -> Emitter.await(new CompletableFuture<>(), Duration.ofSeconds(3)));

    try (Emitter emitter = Holds.source().cluster(cluster).spoolDirectory(spools).connect()) {
      assertThat(emitter.isWatched()).isTrue();
    }
  }

  @Test
  void aKillInTheMiddleOfEmitsLosesNoneThatReturned() throws Exception {
    Process process = start("threads");
    BufferedReader progress = process.inputReader();
    long[] emitted;
    do {
      String line = progress.readLine().replaceAll("[\\[\\] ]", "");
      emitted = Arrays.stream(line.split(",", -1)).mapToLong(Long::parseLong).toArray();
    } while (Arrays.stream(emitted).sum() < 50_000);
    process.destroyForcibly().waitFor();
    adoptOne();

    long[] taken = new long[Application.THREADS];
    for (String text : node.lane.only().texts()) {
      int thread = Integer.parseInt(text.substring(0, 1));
      assertThat(text).isEqualTo(thread + " " + taken[thread]++);
    }
    for (int thread = 0; thread < taken.length; thread++) {
      assertThat(taken[thread]).isGreaterThanOrEqualTo(emitted[thread]);
    }
    assertThat(node.lane.only().ending).isEqualTo(Ending.ADOPTED);
  }

  @Test
  void aLiveProcessThatLostItsLockIsLeftAloneAndItsFilesArePrivate() throws Exception {
    Process alive = startAndAwait();
    try (Stream<Path> files = Files.walk(spools)) {
      for (Path file : files.filter(f -> f.toString().endsWith(".spool")).toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .isEqualTo("rw-------");
      }
    }
    Process dead = startAndAwait();
    dead.destroyForcibly().waitFor();
    try (SpoolAgent agent = agent()) {
      awaitEndOf(1);
    }
    alive.getOutputStream().close();
    alive.waitFor();
    assertThat(node.lane.sources().get(0).texts()).containsExactly("alive 1");
    assertThat(node.lane.sources().get(0).ending).isEqualTo(Ending.CLEAN);
  }

  @Test
  void aMissingLockDoesNotShowThatAProcessInAnotherNamespaceIsDead() throws Exception {
    startAndAwait().destroyForcibly().waitFor();
    Path folder = inAnotherNamespace(folderWithASpool());
    Files.delete(folder.resolve("lock"));

    // An agent that has adopted a later process has looked here too.
    startAndAwait().destroyForcibly().waitFor();
    adoptOne();
    assertThat(folder.resolve("lock")).doesNotExist();
    assertThat(node.lane.sources().get(0).ending).isNull();

    Files.createFile(folder.resolve("lock"));
    adoptOne();
    assertThat(node.lane.sources().get(0).ending).isEqualTo(Ending.ADOPTED);
  }

  /** It has read its own lock, as a backup tool in it would, and so has lost that. */
  @Test
  void norDoesAFreeOne() throws Exception {
    Process alive = startAndAwait();
    assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + alive.pid()).start().waitFor())
        .isZero();
    inAnotherNamespace(folderWithASpool());

    try (SpoolAgent agent = agent()) {
      // By the time that later processes have been adopted, it has been looked at again and again.
      for (int later = 1; later <= 3; later++) {
        startAndAwait().destroyForcibly().waitFor();
        awaitEndOf(later);
      }
      assertThat(node.lane.sources().get(0).ending).isNull();

      alive.destroyForcibly().waitFor();
      awaitEndOf(0);
    }
  }

  @Test
  void aLiveProcessLocksAnewAndOneThatIsSeenToBeDeadNeedsNoLock() throws Exception {
    Process process = startAndAwait();
    Path lock = folderWithASpool().resolve("lock");
    Files.delete(lock);
    while (!Files.exists(lock)) {
      Thread.sleep(10);
    }
    try (FileChannel channel = FileChannel.open(lock, StandardOpenOption.WRITE)) {
      assertThat(channel.tryLock()).isNull();
    }

    process.destroyForcibly().waitFor();
    Files.delete(lock);
    adoptOne();
    assertThat(node.lane.only().ending).isEqualTo(Ending.ADOPTED);
  }

  @Test
  void aSpoolFromAnotherBootClosesWithAGap() throws Exception {
    Assumptions.assumeFalse(Files.getFileStore(spools).type().equals("tmpfs"));
    startAndAwait().destroyForcibly().waitFor();
    Files.move(folderWithASpool(), spools.resolve("1-1-1-abc-0"));
    adoptOne();
    assertThat(node.lane.only().ending).isEqualTo(Ending.UNKNOWN_TAIL);
  }

  @Test
  void anotherClustersSpoolIsLeftForItHoweverOld() throws Exception {
    startAndAwait().destroyForcibly().waitFor();
    String owner = node.lane.clusterId;
    node.lane.clusterId = "another";
    Path folder = folderWithASpool();
    // Released adopters leave this mark. The wall clock has stepped a year ahead since.
    Files.writeString(folder.resolve("found-dead"), "");
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.toList()) {
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(Duration.ofDays(365))));
      }
    }

    // An agent that has adopted a later process has looked here too.
    startAndAwait().destroyForcibly().waitFor();
    adoptOne();
    assertThat(folder.resolve("0.spool")).exists();
    assertThat(node.lane.sources().get(0).ending).isNull();

    node.lane.clusterId = owner;
    adoptOne();
    assertThat(node.lane.sources().get(0).ending).isNotNull();
  }

  @Test
  void anAdopterThatIsTurnedAwayLetsGoAtOnce() throws Exception {
    startAndAwait().destroyForcibly().waitFor();
    CountDownLatch asked = new CountDownLatch(1);
    synchronized (node.lane) {
      SpoolAgent limited = agent();
      node.lane.turningAway =
          () -> {
            limited.close();
            asked.countDown();
          };
    }
    asked.await();

    adoptOne();

    assertThat(node.lane.hasTurnedOneAwayTwice).isFalse();
  }

  private void awaitEndOf(int source) throws InterruptedException {
    while (node.lane.sources().size() <= source || node.lane.sources().get(source).ending == null) {
      Thread.sleep(10);
    }
  }

  private Path inAnotherNamespace(Path folder) throws IOException {
    String unseen = folder.getFileName().toString().replaceFirst("^(\\d+-\\d+)-\\d+", "$1-1");
    return Files.move(folder, spools.resolve(unseen));
  }

  /** A process that has lived for long enough has also left a folder with the cluster's time. */
  private Path folderWithASpool() throws IOException {
    try (Stream<Path> folders = Files.list(spools)) {
      return folders.filter(each -> Files.exists(each.resolve("0.spool"))).findAny().orElseThrow();
    }
  }

  private SpoolAgent agent() {
    return SpoolAgent.start(node.address(), null, spools, adopted::add);
  }

  private void adoptOne() throws InterruptedException {
    try (SpoolAgent agent = agent()) {
      assertThat(adopted.take()).startsWith("closed \"app\"");
    }
  }

  private Process startAndAwait() throws IOException {
    Process process = start("wait");
    assertThat(process.inputReader().readLine()).isEqualTo("ready");
    return process;
  }

  private Process start(String behavior, String... options) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    ProcessBuilder builder =
        new ProcessBuilder(java, "-cp", classPath, Application.class.getName(), behavior);
    builder.command().addAll(1, List.of(options));
    builder.environment().put("SLICEWATCH_CLUSTER", cluster);
    builder.environment().put("SLICEWATCH_SPOOL_DIR", spools.toString());
    Process process = builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
    processes.add(process);
    return process;
  }
}
