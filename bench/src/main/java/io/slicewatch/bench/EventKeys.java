package io.slicewatch.bench;

import java.util.ArrayList;
import java.util.List;

/** The keys of an emitter's last events, to tell which slices its loss may have touched. */
final class EventKeys {
  private record Key(long event, String text) {}

  private final List<Key> keys = new ArrayList<>();

  /** Notes {@code name=value} of the event that follows so many others. */
  void add(long event, String key) {
    keys.add(new Key(event, key));
  }

  List<String> from(long event) {
    return keys.stream().filter(key -> key.event >= event).map(Key::text).toList();
  }
}
