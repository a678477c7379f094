package io.slicewatch.engine.order;

import io.slicewatch.engine.Sources;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The sources of every input, for all the inboxes of a process that read the same inputs. Each
 * event is looked up here, and one table stays in the cache where a hundred would not. Any thread
 * may use it.
 */
public final class InputSources {
  private final Sources sources;
  private final Map<Integer, SourceRefs> byInput = new ConcurrentHashMap<>();

  public InputSources(Sources sources) {
    this.sources = sources;
  }

  public Sources sources() {
    return sources;
  }

  SourceRefs of(int input) {
    return byInput.computeIfAbsent(input, _ -> new SourceRefs());
  }
}
