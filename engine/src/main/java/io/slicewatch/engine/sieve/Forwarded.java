package io.slicewatch.engine.sieve;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Lists, for each rule, the keys and parents' events of one pass that go on to the engine. */
final class Forwarded {
  private final Map<Integer, IntList> headsByRule = new HashMap<>();
  private final Map<Integer, Long> membersByHead = new HashMap<>();

  /** The heads of the keys, which leaves out parents' events. */
  final Map<FamilyTerms, IntList> keysByFamily = new LinkedHashMap<>();

  void addKey(int head, FamilyTerms terms, long members) {
    keysByFamily.computeIfAbsent(terms, _ -> new IntList()).add(head);
    add(head, terms, members);
  }

  void add(int head, FamilyTerms terms, long members) {
    membersByHead.put(head, members);
    for (long rest = members; rest != 0; rest &= rest - 1) {
      int rule = terms.rule(Long.numberOfTrailingZeros(rest));
      headsByRule.computeIfAbsent(rule, _ -> new IntList()).add(head);
    }
  }

  long members(int head) {
    return membersByHead.getOrDefault(head, 0L);
  }

  /** Parts some rules into those that get the same events. */
  Map<IntList, BitSet> groups(BitSet rules) {
    Map<IntList, BitSet> groups = new LinkedHashMap<>();
    BitSet rest = (BitSet) rules.clone();
    headsByRule.forEach((rule, heads) -> {
      if (rules.get(rule)) {
        groups.computeIfAbsent(heads, _ -> new BitSet()).set(rule);
        rest.clear(rule);
      }
    });
    if (!rest.isEmpty()) {
      groups.put(new IntList(), rest);
    }
    return groups;
  }
}
