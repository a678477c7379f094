package io.slicewatch.cluster.map;

import java.util.Map;
import java.util.Set;

/**
 * A change of rules or lanes. Every lane logs a marker and reports its time; the controller then
 * fixes {@code effectiveNs}; every lane reports which event types it accepted before that time; and
 * then the change is in force.
 *
 * @param number counts from 0, which is the cluster's founding
 * @param ruleFiles the text of the cluster's rules from this change on, by file name
 * @param fresh whether the operator declared that new and changed rules have no past
 * @param effectiveNs 1 ns after the greatest marker, or {@link #UNDECIDED}
 * @param typesBefore the event types that any lane accepted with an earlier time
 */
public record Change(
    int number,
    Map<String, String> ruleFiles,
    boolean fresh,
    long effectiveNs,
    Set<String> typesBefore,
    boolean inForce) {
  /** The effective time while markers are still missing. */
  public static final long UNDECIDED = Long.MAX_VALUE;

  Change withFiles(Map<String, String> files) {
    return new Change(number, files, fresh, effectiveNs, typesBefore, inForce);
  }
}
