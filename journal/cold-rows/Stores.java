import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.SplittableRandom;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The CPU, background threads included, of sending 17M rows of 48 bytes to disk in three ways, and of
 * reading one back. java -cp ROCKSDB_JAR Stores.java pages|rows|file FOLDER
 */
public class Stores {
  static final int PAGES = 200_000;
  static final int ROWS = 85;
  static final int READS = 100_000;

  public static void main(String[] args) throws Exception {
    RocksDB.loadLibrary();
    String way = args[0];
    Path folder = Files.createDirectories(Path.of(args[1]));
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setWriteBufferSize(16 << 20)
            .setMaxWriteBufferNumber(3)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setEnableBlobFiles(way.equals("pages"))
            .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(new BloomFilter(10)));
    WriteOptions writes = new WriteOptions().setDisableWAL(true);
    RocksDB rocks = RocksDB.open(options, folder.toString());
    FileChannel file =
        FileChannel.open(
            folder.resolve("pages"),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE);
    byte[] page = new byte[4096];
    new SplittableRandom(1).nextBytes(page);
    long startNs = cpuNs();
    for (int number = 0; number < PAGES; number++) {
      switch (way) {
        case "pages" -> rocks.put(writes, pageKey(number), page);
        case "file" -> file.write(ByteBuffer.wrap(page), number * 4096L);
        default -> {
          try (WriteBatch batch = new WriteBatch()) {
            for (int row = 0; row < ROWS; row++) {
              batch.put(rowKey((long) number * ROWS + row), new byte[31]);
            }
            rocks.write(writes, batch);
          }
        }
      }
    }
    long writtenNs = cpuNs();
    SplittableRandom random = new SplittableRandom(2);
    for (int i = 0; i < READS; i++) {
      switch (way) {
        case "pages" -> rocks.get(pageKey(random.nextInt(PAGES)), page);
        case "file" -> file.read(ByteBuffer.wrap(page), random.nextInt(PAGES) * 4096L);
        default -> rocks.get(rowKey(random.nextInt(PAGES * ROWS)), page);
      }
    }
    long readNs = cpuNs();
    for (int i = 0; i < READS && way.equals("rows"); i++) {
      rocks.get(rowKey(-1 - i), page);
    }
    System.out.printf(
        "%s: %d ns to write a row, %d ns to read one, %d ns to miss%n",
        way,
        (writtenNs - startNs) / PAGES / ROWS,
        (readNs - writtenNs) / READS,
        (cpuNs() - readNs) / READS);
  }

  static byte[] pageKey(int page) {
    return ByteBuffer.allocate(8).putInt(0).putInt(page).array();
  }

  static byte[] rowKey(long row) {
    byte[] key = new byte[17];
    new SplittableRandom(row).nextBytes(key);
    return key;
  }

  static long cpuNs() {
    return ((com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }
}
