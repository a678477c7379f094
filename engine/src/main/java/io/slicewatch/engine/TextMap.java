package io.slicewatch.engine;

import java.util.AbstractMap;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * A verdict's keys or fields, in order. A storm makes millions, so it is two arrays and no table.
 */
public final class TextMap extends AbstractMap<String, String> {
  private static final TextMap EMPTY = new TextMap(new String[0], new String[0]);

  final String[] names;
  final String[] texts;

  /** Takes over the arrays. No name may repeat. */
  public TextMap(String[] names, String[] texts) {
    this.names = names;
    this.texts = texts;
  }

  static TextMap of(Map<String, String> map) {
    if (map instanceof TextMap already) {
      return already;
    }
    return map.isEmpty()
        ? EMPTY
        : new TextMap(map.keySet().toArray(String[]::new), map.values().toArray(String[]::new));
  }

  @Override
  public int size() {
    return names.length;
  }

  @Override
  public void forEach(BiConsumer<? super String, ? super String> action) {
    for (int i = 0; i < names.length; i++) {
      action.accept(names[i], texts[i]);
    }
  }

  /** Returns a copy, which is slow. */
  @Override
  public Set<Entry<String, String>> entrySet() {
    Set<Entry<String, String>> entries = new LinkedHashSet<>();
    forEach((name, text) -> entries.add(Map.entry(name, text)));
    return Collections.unmodifiableSet(entries);
  }
}
