import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.node.NodeServices;
import io.slicewatch.cluster.node.Programs;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictMessage.Publish;
import io.slicewatch.cluster.verdicts.VerdictStore;
import io.slicewatch.simulator.world.World;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * The CPU that the verdict log's thread spends on finding repeats, with both twins publishing, on a
 * node of 1g. The log and the disk are in memory. It also runs on the classes of 0.1.0.
 *
 * <pre>java -Xmx6g -cp CLASSES_OF_THE_SIMULATOR Repeats.java in-step|lagging|instant MILLIONS</pre>
 */
public final class Repeats implements Log, Actor {
  private static final int SHARDS = 12;
  private static final int BATCH = 3000;
  private static final int BODY_BYTES = 17;
  private static final long GIVE_UP_NS = 30_000_000_000L;

  private final World world = new World(1);
  private final Context context = world.addHost(0).spawn(Address.shard(0, 1), _ -> this);
  private final List<byte[]> entries = new ArrayList<>();
  private final VerdictStore store;
  private long sent;
  private long confirmed;
  private int committed;
  private long storedBytes;

  private Repeats() {
    ClusterMap map =
        ClusterMap.empty(Settings.defaults(1)).with(LogChain.create(LogChain.VERDICTS, 0, List.of(0)));
    store = new VerdictStore(context, new NodeServices(0, () -> 1, 1, 1L << 30, new Programs()), map);
    store.lead(this);
  }

  public static void main(String[] args) {
    new Repeats().run(args[0], Integer.parseInt(args[1]) * 1_000_000 / SHARDS / BATCH);
  }

  private void run(String shape, int rounds) {
    int twinLag = shape.equals("in-step") ? 1 : rounds / 2;
    long startNs = cpuNs();
    for (int round = 0; round < rounds + twinLag && cpuNs() - startNs < GIVE_UP_NS; round++) {
      for (int shard = 0; shard < SHARDS; shard++) {
        for (int number : new int[] {round, round - twinLag}) {
          if (number >= 0 && number < rounds) {
            long aheadNs = shape.equals("lagging") ? (long) shard * rounds * BATCH * 1000 : 0;
            byte[] batch = batch(shard, number, aheadNs, shape.equals("instant") ? 0 : 1000 * SHARDS);
            store.receive(context.self(), new Publish(sent++, batch));
          }
        }
      }
      world.runUntil(() -> confirmed == sent, Duration.ofMinutes(10));
      // The simulated disk keeps every write until it is synced.
      for (String name : context.disk().list("log/-2/scratch")) {
        context.disk().open("log/-2/scratch/" + name).sync(() -> {});
      }
    }
    double seconds = (cpuNs() - startNs) / 1e9;
    long stored = storedBytes / (28 + BODY_BYTES);
    System.out.printf(
        "%s: %d stored of %d published in %.1f s, %.2fM stored a second%n",
        shape, stored, confirmed * BATCH, seconds, stored / seconds / 1e6);
  }

  /** Only the headers are real, since the log reads nothing else. */
  private static byte[] batch(int shard, int number, long aheadNs, long stepNs) {
    SplittableRandom ids = new SplittableRandom((long) shard << 32 | number);
    ByteBuffer out = ByteBuffer.allocate(1 + BATCH * (28 + BODY_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
    out.put((byte) 3);
    for (long at = (long) number * BATCH; out.hasRemaining(); at++) {
      out.putLong(ids.nextLong()).putLong(ids.nextLong()).putLong(aheadNs + at * stepNs);
      out.putInt(BODY_BYTES).position(out.position() + BODY_BYTES);
    }
    return out.array();
  }

  private static long cpuNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  public void start() {}

  public void receive(Address from, Message published) {
    confirmed++;
  }

  public long append(byte[] entry) {
    entries.add(entry);
    storedBytes += entry.length;
    context.schedule(1000, () -> store.apply(committed, entries.get(committed++)));
    return entries.size() - 1;
  }

  public void read(long offset, int maxBytes, Consumer<List<byte[]>> done) {
    int end = (int) Math.min(committed, offset + 1 + maxBytes / entries.getFirst().length);
    List<byte[]> page = entries.subList((int) offset, end).stream().map(byte[]::clone).toList();
    context.schedule(1000, () -> done.accept(page));
  }

  public long uncommittedBytes() {
    return 0;
  }

  public long freeBytes() {
    return 1L << 50;
  }

  public boolean isInTouch() {
    return true;
  }

  public long committedEnd() {
    return committed;
  }
}
