package io.slicewatch.server.api;

import io.slicewatch.cluster.map.PastTypes;
import java.util.HashSet;
import java.util.Set;

/** The names under which one request's undeclared events are logged. See {@link PastTypes}. */
final class UndeclaredTypes {
  private static final int MAX_NAMES = 64;

  private final Set<String> names = new HashSet<>();

  /**
   * Notes a spelling, and gives the name that stands for it.
   *
   * @param isFree whether it may be logged as it is, if it is a name
   */
  String nameFor(String spelling, boolean isFree) {
    boolean isName = isFree && PostedEvents.NAME.matcher(spelling).matches();
    String name = isName ? spelling : PastTypes.hashed(spelling);
    if (names.size() >= MAX_NAMES && !names.contains(name)) {
      name = PastTypes.ANY;
    }
    names.add(name);
    return name;
  }

  /** Notes events that may have had any spelling. */
  void addUnknown() {
    names.add(PastTypes.ANY);
  }

  Set<String> names() {
    return names;
  }
}
