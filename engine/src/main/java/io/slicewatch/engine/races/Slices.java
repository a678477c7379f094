package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.races.KeyLinks.Use;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;

/** Reads the events of one binding out of a linked block. */
final class Slices {
  /** An event of the block, as it reaches a rule. */
  record Match(int event, Route route) {
    static final Comparator<Match> TRACE_ORDER =
        Comparator.comparingInt(Match::event)
            .thenComparingInt(match -> match.route.rule().routes().indexOf(match.route));
  }

  private record Key(int rule, Binding binding) {}

  final KeyChains chains;

  private final Program program;
  private final Sources sources;

  /** A busy parent's chain holds its children's events too, so it is searched only once. */
  private final Map<Key, List<Match>> ofParents = new HashMap<>();

  Slices(KeyChains chains, Program program, Sources sources) {
    this.chains = chains;
    this.program = program;
    this.sources = sources;
  }

  /** Returns the events that bind exactly these keys, in the trace's order. */
  List<Match> exactly(RuleVersion rule, Binding binding) {
    Predicate<Route> isExact = route -> route.mask() == binding.mask();
    return binding.mask() == rule.fullMask() || chains.last(binding.hash(program)) == KeyChains.NONE
        ? matching(rule, binding, isExact)
        : ofParents.computeIfAbsent(
            new Key(rule.index(), binding), _ -> matching(rule, binding, isExact));
  }

  /** Returns the events that have these keys among theirs, by some of a rule's routes. */
  List<Match> matching(RuleVersion rule, Binding keys, Predicate<Route> routes) {
    List<Match> matches = new ArrayList<>();
    EventBlock block = chains.block();
    int link = chains.last(keys.hash(program));
    for (; link != KeyChains.NONE; link = chains.previous(link)) {
      int event = chains.event(link);
      for (Use use : chains.keySet(link).uses) {
        Route route = use.route();
        if (route.rule().index() == rule.index()
            && use.mask() == keys.mask()
            && routes.test(route)
            && block.bearsOn(route, event)
            && Binding.of(route, block, event).contains(keys)) {
          matches.add(new Match(event, route));
        }
      }
    }
    Collections.reverse(matches);
    matches.sort(Match.TRACE_ORDER);
    return matches;
  }

  /**
   * Returns a binding's slice from after a time, in the trace's order.
   *
   * @param own what {@link #exactly} gives for it
   */
  List<Match> after(RuleRaces races, Binding binding, List<Match> own, long afterNs) {
    List<Match> matches = new ArrayList<>(own);
    for (int mask : races.masks()) {
      if ((mask & ~binding.mask()) == 0 && mask != binding.mask()) {
        matches.addAll(exactly(races.rule(), binding.project(mask)));
      }
    }
    if (matches.size() > own.size()) {
      matches.sort(Match.TRACE_ORDER);
    }
    matches.removeIf(match -> chains.block().timeNs(match.event) <= afterNs);
    return matches;
  }

  /** Visits the steps that some rules take in a stretch. */
  void forEachStep(BitSet rules, SliceReplay.Stretch stretch, ObjIntConsumer<Route> taker) {
    EventBlock block = chains.block();
    for (int event = 0; !rules.isEmpty() && event < block.size(); event++) {
      long timeNs = block.timeNs(event);
      for (Route route : program.type(block.type(event)).stepRoutes()) {
        if (stretch.holds(timeNs) && rules.get(route.rule().index()) && route.appliesAt(timeNs)) {
          taker.accept(route, event);
        }
      }
    }
  }

  List<SliceEvent> events(List<Match> matches) {
    List<SliceEvent> events = new ArrayList<>(matches.size());
    for (Match match : matches) {
      events.add(SliceEvent.of(match.route, sources, chains.block(), match.event));
    }
    return events;
  }

  Binding bindingOf(Match match) {
    return Binding.of(match.route, chains.block(), match.event);
  }
}
