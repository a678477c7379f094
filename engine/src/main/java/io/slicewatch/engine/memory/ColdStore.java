package io.slicewatch.engine.memory;

/**
 * Where one engine keeps pages of idle rows when it is over its memory limit. It is a cache that
 * never forgets: nothing needs to survive the process, because snapshots include these pages. A
 * store that fails must throw, and the engine is then of no use.
 */
public interface ColdStore extends AutoCloseable {
  /**
   * Keeps a page, or returns false if there is no room for it. The array is reused after the call.
   */
  boolean put(int page, byte[] bytes);

  /** Fills an array, which has the length that was put, with a page. */
  void get(int page, byte[] bytes);

  void delete(int page);

  /** Forgets every page. */
  @Override
  void close();
}
