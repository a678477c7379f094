package io.slicewatch.cluster.map;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Keeps a log's copies on usable nodes: the wanted pair, its spares, and two holders for each
 * sealed segment. It is a pure function of the map, and changes nothing when applied again.
 */
public final class LogPlacement {
  private static final int SPARES = 2;

  private final Map<Integer, Member> members = new HashMap<>();
  private final boolean oneMachine;

  /** Copies go on in one zone if only that is left. On one machine of several, they wait. */
  private final boolean oneZone;

  public LogPlacement(List<Member> members) {
    members.forEach(member -> this.members.put(member.id(), member));
    oneZone =
        members.stream()
                .filter(member -> member.up() && !member.givesUpWork() && !member.zone().isEmpty())
                .map(Member::zone)
                .distinct()
                .count()
            <= 1;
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
        && members.containsKey(first)
        && members.containsKey(second)
        && (oneMachine || !sameMachine(first, second))
        && (oneZone || !sameZone(first, second));
  }

  /**
   * Replaces the nodes that are down, draining or gone, where there is a replacement.
   *
   * @param usable the members that may hold a log, also those that have only just gone down
   */
  public static LogChain tend(LogChain chain, List<Member> usable, List<Member> members) {
    return tend(chain, usable, members, Set.of(), Set.of());
  }

  /**
   * The same, with some nodes as the last resort.
   *
   * @param cramped for copying a sealed segment
   * @param occupied for becoming a spare
   */
  public static LogChain tend(
      LogChain chain,
      List<Member> usable,
      List<Member> members,
      Set<Integer> cramped,
      Set<Integer> occupied) {
    LogPlacement placement = new LogPlacement(members);
    List<Integer> ranked =
        usable.stream()
            .filter(member -> member.fitness() == Member.Fitness.FIT)
            .map(Member::id)
            .sorted(
                Comparator.<Integer, Boolean>comparing(occupied::contains)
                    .thenComparingLong(node -> rank(chain.id(), node)))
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
    // A copy that is begun too soon is simply dropped when the missing holder returns.
    List<Integer> running = usable.stream().filter(Member::up).map(Member::id).toList();
    List<Segment> segments = new ArrayList<>();
    for (Segment sealed : chain.segments().subList(0, chain.segments().size() - 1)) {
      segments.add(
          sealed.isLost()
              ? sealed
              : placement.tend(
                  sealed,
                  running,
                  Stream.concat(candidates.stream(), ranked.stream()).toList(),
                  cramped));
    }
    segments.add(chain.open());
    return chain.with(chain.trimOffset(), segments, candidates, chain.voucher());
  }

  /**
   * Whether a log has its pair, its spares and its sealed copies on sound nodes. Tending it could
   * then only exchange one spare for another, at the price of ranking every member.
   */
  public boolean isSound(LogChain chain, Set<Integer> sound, Set<Integer> occupied) {
    List<Integer> candidates = chain.candidates();
    return candidates.size() == 2 + SPARES
        && sound.containsAll(candidates)
        && isPair(candidates.subList(0, 2))
        && Collections.disjoint(occupied, candidates.subList(2, candidates.size()))
        && chain.segments().subList(0, chain.segments().size() - 1).stream()
            .allMatch(sealed ->
                sound.containsAll(sealed.holders())
                    && isPair(sealed.holders())
                    && sealed.joining().isEmpty());
  }

  private boolean isPair(List<Integer> nodes) {
    return nodes.size() == 2 && canPair(nodes.getFirst(), nodes.getLast());
  }

  private Segment tend(
      Segment sealed, List<Integer> usable, List<Integer> candidates, Set<Integer> cramped) {
    List<Integer> good = sealed.holders().stream().filter(usable::contains).toList();
    Optional<List<Integer>> enough = pairAmong(good);
    if (enough.isPresent()) {
      return sealed.heldBy(enough.get(), List.of());
    }
    List<Integer> preferred =
        Stream.of(good, sealed.joining(), candidates)
            .flatMap(List::stream)
            .filter(usable::contains)
            .sorted(Comparator.comparing(node -> !good.contains(node) && cramped.contains(node)))
            .toList();
    return pairAmong(preferred)
        .map(pair -> pair.stream().filter(node -> !good.contains(node)).toList())
        .map(joining -> sealed.heldBy(sealed.holders(), joining))
        .orElse(sealed);
  }

  /** Whether two members that take work could hold a log, without those that are named. */
  public static boolean canDoWithout(List<Member> members, List<Integer> nodes) {
    List<Integer> others =
        members.stream()
            .filter(member -> member.available() && !nodes.contains(member.id()))
            .map(Member::id)
            .toList();
    return without(members, nodes).pairAmong(others).isPresent();
  }

  /** The placement once these nodes are down, which may leave a single zone. */
  public static LogPlacement without(List<Member> members, List<Integer> nodes) {
    return new LogPlacement(
        members.stream()
            .map(each -> nodes.contains(each.id()) ? each.withState(false, each.draining()) : each)
            .toList());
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

  /**
   * Spares come from further zones and machines while there are any, and then from each of the
   * pair's.
   */
  private List<Integer> withSpares(List<Integer> pair, List<Integer> ranked) {
    List<Integer> chosen = new ArrayList<>(pair);
    for (int i = 0; i < SPARES; i++) {
      ranked.stream()
          .filter(node -> !chosen.contains(node))
          .min(
              Comparator.<Integer>comparingLong(
                      node -> chosen.stream().filter(other -> sameZone(node, other)).count())
                  .thenComparingLong(
                      node -> chosen.stream().filter(other -> sameMachine(node, other)).count()))
          .ifPresent(chosen::add);
    }
    return chosen;
  }

  private boolean sameMachine(int first, int second) {
    return both(first, second, (one, other) -> one.machine().equals(other.machine()));
  }

  private boolean sameZone(int first, int second) {
    return both(first, second, Member::sharesZoneWith);
  }

  private boolean both(int first, int second, BiPredicate<Member, Member> test) {
    Member one = members.get(first);
    Member other = members.get(second);
    return one != null && other != null && test.test(one, other);
  }

  /** Rendezvous hashing, so that a change of members moves few spares. */
  private static long rank(int log, int node) {
    long mixed = (((long) log << Integer.SIZE) + node + 1) * 0x9E3779B97F4A7C15L;
    return (mixed ^ mixed >>> 31) * 0xBF58476D1CE4E5B9L;
  }
}
