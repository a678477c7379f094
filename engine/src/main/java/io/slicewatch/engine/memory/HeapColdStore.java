package io.slicewatch.engine.memory;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;

/** A cold store that saves no memory, for tests and simulations. */
public final class HeapColdStore implements ColdStore {
  private final Map<Integer, byte[]> pages = new HashMap<>();

  @Override
  public boolean put(int page, byte[] bytes) {
    pages.put(page, bytes.clone());
    return true;
  }

  @Override
  public void get(int page, byte[] bytes) {
    System.arraycopy(requireNonNull(pages.get(page)), 0, bytes, 0, bytes.length);
  }

  @Override
  public void delete(int page) {
    requireNonNull(pages.remove(page));
  }

  @Override
  public void close() {
    pages.clear();
  }
}
