package io.slicewatch.cluster.map;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Tells which declared events have a past, from the names under which lanes logged events.
 *
 * <p>JSON that no file declares is logged under its spelling, or under a hash of that. So an event
 * has a past if its name, its spelling, or another event that was spelt like it was used.
 */
public final class PastTypes {
  /**
   * Stands for undeclared events whose spelling was not kept. Any of them may be declared later.
   */
  public static final String ANY = "undeclared";

  private PastTypes() {}

  /**
   * Whether every type has a past, because applications may have run before the cluster did, as
   * they have if it was restored from a backup. Nodes below level 3 do not know {@link
   * AppliedRules#EVERY_TYPE}.
   */
  public static boolean areAll(ClusterMap map) {
    Map<String, String> values = map.settings().values();
    return map.level() >= Release.THIRD_LEVEL
        && (!values.containsKey(Settings.NO_PAST) || values.containsKey(Settings.RESTORED_FROM));
  }

  /** The types that have a past for the next change of rules, given those that lanes have used. */
  public static Set<String> forChange(ClusterMap map, Set<String> used) {
    return areAll(map) ? Set.of(AppliedRules.EVERY_TYPE) : used;
  }

  /** The same, as it is stored with a change whose lanes tell of each type's first event. */
  public static Set<String> storedFor(ClusterMap map, Change change, Set<String> used) {
    if (!lastUntilFirstEvents(map, change)) {
      return forChange(map, used);
    }
    Set<String> types = new TreeSet<>(used);
    types.addAll(Set.of(AppliedRules.EVERY_TYPE, AppliedRules.OTHERS_UNUSED));
    return Collections.unmodifiableSet(types);
  }

  /** Whether the past of a change's rules lasts until the first of their events. */
  public static boolean lastUntilFirstEvents(ClusterMap map, Change change) {
    return areAll(map) && change.level() >= Release.FOURTH_LEVEL && !change.fresh();
  }

  /** Stands for a spelling that cannot be logged as it is. It must never change. */
  public static String hashed(String spelling) {
    long hash = Hashing.komihash5_0().hashBytesToLong(spelling.getBytes(UTF_8));
    return ANY + "_" + HexFormat.of().toHexDigits(hash);
  }

  /**
   * Gives the names that were used, and those of the events that they may stand for.
   *
   * @param firstUseNs when each name was first used
   * @param program its history has the spellings of the time
   * @param rules the files whose events are asked about
   */
  public static Set<String> of(Map<String, Long> firstUseNs, Program program, RuleSet rules) {
    Set<String> spellings = new HashSet<>(firstUseNs.keySet());
    for (RoutedType type : program.types()) {
      if (firstUseNs.containsKey(type.name())) {
        spellings.add(type.declaration().spelling());
      }
    }
    long unknownNs = firstUseNs.getOrDefault(ANY, Long.MAX_VALUE);
    Map<String, Long> readSinceNs = unknownNs == Long.MAX_VALUE ? Map.of() : readSinceNs(program);
    Set<String> past = new TreeSet<>(firstUseNs.keySet());
    for (EventDeclaration event : rules.declarations().values()) {
      String spelling = event.spelling();
      if (spellings.contains(spelling)
          || firstUseNs.containsKey(hashed(spelling))
          || unknownNs < readSinceNs.getOrDefault(spelling, Long.MAX_VALUE)) {
        past.add(event.name());
      }
    }
    return past;
  }

  /** By spelling, the time since which some file has had it without a break. */
  private static Map<String, Long> readSinceNs(Program program) {
    Map<String, Long> sinceNs = new HashMap<>();
    for (AppliedRules change : program.history()) {
      Set<String> spellings = new HashSet<>();
      change.rules().declarations().values().forEach(event -> spellings.add(event.spelling()));
      // Of a change that is known only by its edit, it is not known which events it left out.
      sinceNs.keySet().retainAll(change.removed() == null ? spellings : Set.of());
      spellings.forEach(spelling -> sinceNs.putIfAbsent(spelling, change.fromNs()));
    }
    return sinceNs;
  }
}
