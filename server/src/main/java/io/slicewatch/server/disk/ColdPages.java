package io.slicewatch.server.disk;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.memory.ColdStore;
import io.slicewatch.server.process.Machine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cold stores of a node's engines, in one RocksDB that is opened when the first is needed.
 *
 * <p>A key is a store's number and a page's. Pages go to blob files, so compactions move only keys.
 * Checkpoints hold every row, so there is no write-ahead log, and the folder is emptied at each
 * start. RocksDB checks a page's checksum when it is read, and a failure stops the node.
 */
final class ColdPages implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ColdPages.class);
  private static final long WRITE_BUFFER_BYTES = 16 << 20;
  private static final long CACHE_BYTES = 8 << 20;

  /** The files that RocksDB keeps open are at most this part of the process's limit. */
  private static final int OPEN_FILE_PARTS = 16;

  private static final int MOST_OPEN_FILES = 500;
  private static final int PUTS_BETWEEN_CHECKS = 16_384;
  private static final double COLLECTED_SHARE = 0.1;

  /** With less free than this the store takes no more, leaving the rest to logs and checkpoints. */
  private static final long RESERVED_DISK_BYTES = 1L << 30;

  private record Database(RocksDB rocks, WriteOptions writes) {}

  private final Path folder;
  private final LongSupplier freeBytes;
  private final List<Path> libraryPlaces;
  private boolean hasTriedToOpen;
  private @Nullable Database database;
  private final AtomicInteger puts = new AtomicInteger();
  private int stores;

  ColdPages(Path folder, LongSupplier freeBytes) throws IOException {
    this(folder, freeBytes, List.of(folder, Path.of(System.getProperty("java.io.tmpdir"))));
  }

  /** The library is unpacked in the first of some places that is not mounted {@code noexec}. */
  ColdPages(Path folder, LongSupplier freeBytes, List<Path> libraryPlaces) throws IOException {
    this.folder = folder;
    this.freeBytes = freeBytes;
    this.libraryPlaces = libraryPlaces;
    deleteAll(folder);
  }

  private static void deleteAll(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> stale = Files.walk(folder)) {
        for (Path path : stale.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  /** Leaves no file behind, so that copies do not pile up when nodes are killed. */
  private void loadLibrary() throws IOException {
    IOException failure =
        new IOException(
            "no library can be loaded from "
                + libraryPlaces
                + ". Name a folder that is not mounted noexec with"
                + " SLICEWATCH_JAVA_OPTS=-Djava.io.tmpdir=DIR");
    for (Path place : libraryPlaces) {
      try {
        Path unpacked = Files.createTempDirectory(place, "library");
        try {
          NativeLibraryLoader.getInstance().loadLibrary(unpacked.toString());
          RocksDB.loadLibrary();
          return;
        } finally {
          deleteAll(unpacked);
        }
      } catch (IOException | UnsatisfiedLinkError e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }

  synchronized ColdStore newStore() {
    return new Store(stores++);
  }

  /** Null if the database cannot be opened. Stores then take no page, as on a full disk. */
  private synchronized @Nullable Database opened() {
    if (!hasTriedToOpen) {
      hasTriedToOpen = true;
      database = open();
    }
    return database;
  }

  /** No store may be used after this. */
  @Override
  public synchronized void close() {
    if (database != null) {
      database.rocks().close();
    }
  }

  private @Nullable Database open() {
    try {
      Files.createDirectories(folder);
      loadLibrary();
      Options options =
          new Options()
              .setCreateIfMissing(true)
              .setWriteBufferSize(WRITE_BUFFER_BYTES)
              .setMaxWriteBufferNumber(3)
              .setMaxOpenFiles(
                  (int) Math.min(Machine.openFileLimit() / OPEN_FILE_PARTS, MOST_OPEN_FILES))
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
      LOG.error("Cannot open the store of idle rows in {}, so they stay in memory", folder, e);
      return null;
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
    private final int number;
    private @Nullable Database database;

    Store(int number) {
      this.number = number;
    }

    @Override
    public boolean put(int page, byte[] bytes) {
      if (freeBytes.getAsLong() < RESERVED_DISK_BYTES) {
        return false;
      }
      database = database == null ? opened() : database;
      if (database == null) {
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
        if (requireNonNull(database).rocks().get(key(page), bytes) != bytes.length) {
          throw new RocksDBException("page " + page + " is missing or has the wrong size");
        }
      } catch (RocksDBException e) {
        throw failure("read", e);
      }
    }

    @Override
    public void delete(int page) {
      try {
        requireNonNull(database).rocks().delete(database.writes(), key(page));
      } catch (RocksDBException e) {
        throw failure("write", e);
      }
    }

    @Override
    public void close() {
      try {
        if (database != null) {
          database.rocks().deleteRange(database.writes(), key(0), key(Integer.MAX_VALUE));
        }
      } catch (RocksDBException e) {
        throw failure("write", e);
      }
    }

    private byte[] key(int page) {
      return ByteBuffer.allocate(2 * Integer.BYTES).putInt(number).putInt(page).array();
    }
  }
}
