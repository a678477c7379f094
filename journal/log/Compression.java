import io.slicewatch.cluster.verdicts.BatchBuilder;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.TextMap;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.VerdictJson;
import io.slicewatch.engine.Verdicts;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.jpountz.lz4.LZ4Factory;

/**
 * Compares models and blanks with LZ4 over whole verdicts, in bytes and in time, for one verdict.
 *
 * <pre>java -cp SLICEWATCH_JARS:lz4-java.jar Compression.java</pre>
 */
public final class Compression {
  private static final SplittableRandom RANDOM = new SplittableRandom(1);
  private static final Verdict.Rule RULE =
      new Verdict.Rule("hold_settled_once", 77, "payments", "page", "", false);
  private static final String[] FIELDS = {"account", "hold", "amount"};
  private static final String[] KEYS = {"hold"};
  private static long timeNs = 1_800_000_000_000_000_000L;

  public static void main(String[] args) {
    measure("deadlines", 3000, Compression::deadline);
    measure("deadlines", 3, Compression::deadline);
    measure("suspects of races", 3000, Compression::suspect);
  }

  private static Verdict deadline() {
    timeNs += RANDOM.nextInt(100_000);
    String hold = "h" + RANDOM.nextInt(100_000_000);
    String account = "a" + RANDOM.nextInt(1_000_000);
    Map<String, String> fields =
        new TextMap(FIELDS, new String[] {account, hold, "" + RANDOM.nextInt(100_000)});
    List<Evidence> story =
        List.of(
            new Evidence.Event(
                "hold", "auth-" + RANDOM.nextInt(1000), timeNs - 30_000_000_000L, "start", "open", fields, ""),
            new Evidence.Deadline(timeNs, "open", "done", List.of("capture", "release")));
    return new Verdict(
        new VerdictId(RANDOM.nextLong(), RANDOM.nextLong()), Verdict.Kind.VIOLATION, RULE,
        new TextMap(KEYS, new String[] {hold}), timeNs, timeNs, "neither captured nor released", story, "", List.of());
  }

  private static Verdict suspect() {
    String reason =
        "race: capture at %s and a deadline are closer than their clocks can order, and another"
            + " order may not break the rule. A causal tag proves which of two events came first.";
    return Verdicts.suspect(deadline(), reason.formatted(VerdictJson.time(timeNs)), List.of());
  }

  private static void measure(String name, int count, Supplier<Verdict> source) {
    List<Verdict> verdicts = Stream.generate(source).limit(count).toList();
    Supplier<byte[]> models =
        () -> {
          BatchBuilder batch = new BatchBuilder();
          verdicts.forEach(batch::add);
          return batch.take();
        };
    Supplier<byte[]> lz4 =
        () -> {
          ByteWriter whole = new ByteWriter(512 * count);
          verdicts.forEach(verdict -> whole.writeBytes(verdict.toBytes()));
          return LZ4Factory.fastestJavaInstance().fastCompressor().compress(whole.toArray());
        };
    byte[] batch = models.get();
    List<byte[]> wholes = verdicts.stream().map(Verdict::toBytes).toList();
    System.out.printf(
        "%s, %d a batch: whole %d B; models %d B, %d ns, JSON %d ns; LZ4 %d B, %d ns, JSON %d ns%n",
        name, count, wholes.getFirst().length, batch.length / count, time(count, models::get),
        time(count, () -> VerdictBatch.writeJson(batch, new ByteWriter(700 * count))),
        lz4.get().length / count, time(count, lz4::get),
        time(count, () -> wholes.forEach(whole -> Verdict.fromBytes(whole).toJson())));
  }

  /** The best of ten, in nanoseconds a verdict. */
  private static long time(int count, Runnable task) {
    long bestNs = Long.MAX_VALUE;
    for (int round = 0; round < 10; round++) {
      long startNs = System.nanoTime();
      for (int done = 0; done < 60_000; done += count) {
        task.run();
      }
      bestNs = Math.min(bestNs, (System.nanoTime() - startNs) / 60_000);
    }
    return bestNs;
  }
}
