package io.slicewatch.bench;

import io.slicewatch.emitter.EventType;
import io.slicewatch.emitter.host.ClusterEndpoint;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** The cluster under test, as any client sees it. */
public interface Target {
  /**
   * Some verdicts, as lines of JSON.
   *
   * @param next the cursor after them
   */
  record Page(byte[] lines, long next) {}

  /** Starts to connect a source that emits these types. */
  LoadSource source(String name, List<EventType> types);

  /** Where real emitters send, for a profile that starts processes. */
  default ClusterEndpoint destination() {
    throw new UnsupportedOperationException("this target takes no Slicewatch emitters");
  }

  /** Declares the silent sources of these names dead, and returns the names that had one. */
  default List<String> retire(Set<String> names) {
    throw new UnsupportedOperationException("this target takes no Slicewatch emitters");
  }

  /** Adds this file to the cluster's rules, with no past. */
  void applyRules(String text);

  JsonNode status();

  /** Whether {@link #status} says how far each rule has been judged. */
  default boolean tellsProgress() {
    return true;
  }

  /** The cursor after the newest stored verdict. */
  long verdictsEnd();

  /** The verdicts from a cursor on, after a short wait if there are none yet. */
  Page verdicts(long from);
}
