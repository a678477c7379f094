package io.slicewatch.cluster.map;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps a log's copies on usable nodes: the wanted pair, its spares, and two holders for each
 * sealed segment. It is a pure function of the map, and changes nothing when applied again.
 */
public final class LogPlacement {
  private static final int SPARES = 2;

  private final Map<Integer, String> machines = new HashMap<>();
  private final boolean oneMachine;

  public LogPlacement(List<Member> members) {
    members.forEach(member -> machines.put(member.id(), member.machine()));
    oneMachine =
        members.stream()
                .filter(member -> !member.draining())
                .map(Member::machine)
                .distinct()
                .count()
            <= 1;
  }

  /** Whether two members may hold the two copies of a segment. */
  public boolean canPair(int first, int second) {
    return first != second
        && machines.containsKey(first)
        && machines.containsKey(second)
        && (oneMachine || !sameMachine(first, second));
  }

  /**
   * Replaces the nodes that are down, draining or gone, where there is a replacement.
   *
   * @param usable the members that may be given work
   */
  public static LogChain tend(LogChain chain, List<Member> usable, List<Member> members) {
    LogPlacement placement = new LogPlacement(members);
    List<Integer> ranked =
        usable.stream()
            .map(Member::id)
            .sorted(Comparator.comparingLong(node -> rank(chain.id(), node)))
            .toList();
    List<Integer> preferred =
        Stream.concat(chain.candidates().stream().filter(ranked::contains), ranked.stream())
            .distinct()
            .toList();
    Optional<List<Integer>> pair = placement.pairAmong(preferred);
    if (pair.isEmpty()) {
      return chain;
    }
    List<Integer> candidates = placement.withSpares(pair.get(), ranked);
    List<Segment> segments = new ArrayList<>();
    for (Segment sealed : chain.segments().subList(0, chain.segments().size() - 1)) {
      segments.add(sealed.isLost() ? sealed : placement.tend(sealed, ranked, candidates));
    }
    segments.add(chain.open());
    return chain.with(chain.trimOffset(), segments, candidates, chain.voucher());
  }

  private Segment tend(Segment sealed, List<Integer> usable, List<Integer> candidates) {
    List<Integer> good = sealed.holders().stream().filter(usable::contains).toList();
    Optional<List<Integer>> enough = pairAmong(good);
    if (enough.isPresent()) {
      return sealed.heldBy(enough.get(), List.of());
    }
    List<Integer> preferred =
        Stream.of(good, sealed.joining(), candidates)
            .flatMap(List::stream)
            .filter(usable::contains)
            .toList();
    List<Integer> joining =
        pairAmong(preferred).orElseThrow().stream().filter(node -> !good.contains(node)).toList();
    return sealed.heldBy(sealed.holders(), joining);
  }

  /** The earliest two of these nodes that can pair. */
  public Optional<List<Integer>> pairAmong(List<Integer> nodes) {
    for (int first : nodes) {
      for (int second : nodes) {
        if (canPair(first, second)) {
          return Optional.of(List.of(first, second));
        }
      }
    }
    return Optional.empty();
  }

  /** Spares come from further machines while there are any, and then from each of the pair's. */
  private List<Integer> withSpares(List<Integer> pair, List<Integer> ranked) {
    List<Integer> chosen = new ArrayList<>(pair);
    for (int i = 0; i < SPARES; i++) {
      ranked.stream()
          .filter(node -> !chosen.contains(node))
          .min(
              Comparator.comparingLong(
                  node -> chosen.stream().filter(other -> sameMachine(node, other)).count()))
          .ifPresent(chosen::add);
    }
    return chosen;
  }

  private boolean sameMachine(int first, int second) {
    String machine = machines.get(first);
    return machine != null && machine.equals(machines.get(second));
  }

  /** Rendezvous hashing, so that a change of members moves few spares. */
  private static long rank(int log, int node) {
    long mixed = (((long) log << Integer.SIZE) + node + 1) * 0x9E3779B97F4A7C15L;
    return (mixed ^ mixed >>> 31) * 0xBF58476D1CE4E5B9L;
  }
}
