package io.slicewatch.server.disk;

import io.slicewatch.engine.ColdStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * The cold stores of a node's engines, in one RocksDB that is opened when the first is needed.
 *
 * <p>A key is a store's number and a page's. Pages go to blob files, so compactions move only keys.
 * Checkpoints hold every row, so there is no write-ahead log, and the folder is emptied at each
 * start. RocksDB checks a page's checksum when it is read, and a failure stops the node.
 */
final class ColdPages implements AutoCloseable {
  private static final long WRITE_BUFFER_BYTES = 16 << 20;
  private static final long CACHE_BYTES = 8 << 20;
  private static final int OPEN_FILES = 500;
  private static final int PUTS_BETWEEN_CHECKS = 16_384;
  private static final double COLLECTED_SHARE = 0.1;

  /** With less free than this the store takes no more, leaving the rest to logs and checkpoints. */
  private static final long RESERVED_DISK_BYTES = 1L << 30;

  private record Database(RocksDB rocks, WriteOptions writes) {}

  private final Path folder;
  private final LongSupplier freeBytes;
  private @Nullable Database database;
  private final AtomicInteger puts = new AtomicInteger();
  private int stores;

  ColdPages(Path folder, LongSupplier freeBytes) throws IOException {
    this.folder = folder;
    this.freeBytes = freeBytes;
    if (Files.exists(folder)) {
      try (Stream<Path> stale = Files.walk(folder)) {
        for (Path path : stale.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  synchronized ColdStore newStore() {
    if (database == null) {
      database = open();
    }
    return new Store(database, stores++);
  }

  /** No store may be used after this. */
  @Override
  public synchronized void close() {
    if (database != null) {
      database.rocks().close();
    }
  }

  private Database open() {
    try {
      Files.createDirectories(folder);
      // Unpacked here, the library does not pile up in the temporary folder when nodes are killed.
      NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
      RocksDB.loadLibrary();
      Options options =
          new Options()
              .setCreateIfMissing(true)
              .setWriteBufferSize(WRITE_BUFFER_BYTES)
              .setMaxWriteBufferNumber(3)
              .setMaxOpenFiles(OPEN_FILES)
              .setCompressionType(CompressionType.NO_COMPRESSION)
              .setEnableBlobFiles(true)
              .setBlobGarbageCollectionAgeCutoff(COLLECTED_SHARE)
              .setAvoidFlushDuringShutdown(true)
              .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
              .setTableFormatConfig(
                  new BlockBasedTableConfig().setBlockCache(new LRUCache(CACHE_BYTES)));
      RocksDB rocks = RocksDB.open(options, folder.toString());
      return new Database(rocks, new WriteOptions().setDisableWAL(true));
    } catch (IOException | RocksDBException e) {
      throw failure("open", e);
    }
  }

  /**
   * Collecting copies the oldest blob files at every compaction, even if nothing in them is
   * garbage. So it is on only while a third of the space is.
   */
  private static void collectIfWasteful(RocksDB rocks) throws RocksDBException {
    long garbageBytes = rocks.getLongProperty("rocksdb.live-blob-file-garbage-size");
    boolean wasteful = 3 * garbageBytes > rocks.getLongProperty("rocksdb.live-blob-file-size");
    rocks.setOptions(
        MutableColumnFamilyOptions.builder().setEnableBlobGarbageCollection(wasteful).build());
  }

  private UncheckedIOException failure(String action, Exception cause) {
    return new UncheckedIOException(
        new IOException("cannot " + action + " the store of idle rows in " + folder, cause));
  }

  private final class Store implements ColdStore {
    private final Database database;
    private final int number;

    Store(Database database, int number) {
      this.database = database;
      this.number = number;
    }

    @Override
    public boolean put(int page, byte[] bytes) {
      if (freeBytes.getAsLong() < RESERVED_DISK_BYTES) {
        return false;
      }
      try {
        database.rocks().put(database.writes(), key(page), bytes);
        if (puts.incrementAndGet() % PUTS_BETWEEN_CHECKS == 0) {
          collectIfWasteful(database.rocks());
        }
        return true;
      } catch (RocksDBException e) {
        throw failure("write", e);
      }
    }

    @Override
    public void get(int page, byte[] bytes) {
      try {
        if (database.rocks().get(key(page), bytes) != bytes.length) {
          throw new RocksDBException("page " + page + " is missing or has the wrong size");
        }
      } catch (RocksDBException e) {
        throw failure("read", e);
      }
    }

    @Override
    public void delete(int page) {
      try {
        database.rocks().delete(database.writes(), key(page));
      } catch (RocksDBException e) {
        throw failure("write", e);
      }
    }

    @Override
    public void close() {
      try {
        database.rocks().deleteRange(database.writes(), key(0), key(Integer.MAX_VALUE));
      } catch (RocksDBException e) {
        throw failure("write", e);
      }
    }

    private byte[] key(int page) {
      return ByteBuffer.allocate(2 * Integer.BYTES).putInt(number).putInt(page).array();
    }
  }
}
