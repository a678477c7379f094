package io.slicewatch.engine.lookups;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.SpillingMap;
import io.slicewatch.engine.windows.OpenEntries;
import io.slicewatch.rules.InheritedLookups;
import io.slicewatch.rules.ast.Lookup;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One look-up of one rule. It joins a block at a time: it first takes all the block's origins,
 * since one that is later in the trace may truly have come first, and then answers each event that
 * asks.
 */
final class LookupTable {
  /** An event with more possible lists of cells than this keeps only what they have in common. */
  private static final int MOST_POSSIBLE = 8;

  final Lookup lookup;

  /** The cells of the event that asks: its keys, and those that it gets. */
  final int[] askedKeys;

  final int[] given;

  /** The cells of an origin: its keys, and those that it gives. */
  final int[] originKeys;

  final int[] taken;

  private final int index;
  private final SpillingMap map;
  private final byte[][] missing;
  private final byte[][] unknown;

  /** If an origin's keys are looked up themselves, how far back that can reach. Otherwise 0. */
  private final long keysReachNs;

  /** Holds the origins whose keys are unknown. */
  private final Binding anyKey;

  private final OpenEntries<KeyOrigins> open;
  private final List<byte[][]> matches = new ArrayList<>();
  private final ByteWriter scratch = new ByteWriter(128);
  private long mostEarlyNs;

  /** Keeps its origins in a map, under bindings whose mask is the look-up's index. */
  LookupTable(Rule rule, int index, SpillingMap map) {
    this.lookup = rule.lookups().get(index);
    this.index = index;
    this.map = map;
    List<String> ofEvent = JoinLayout.cellNames(rule, lookup.event());
    List<String> ofOrigin = JoinLayout.cellNames(rule, lookup.origin());
    this.askedKeys = lookup.by().stream().mapToInt(ofEvent::indexOf).toArray();
    this.originKeys = lookup.by().stream().mapToInt(ofOrigin::indexOf).toArray();
    this.given =
        lookup.taken().stream().mapToInt(each -> ofEvent.indexOf(each.as().name())).toArray();
    this.taken = lookup.taken().stream().mapToInt(each -> ofOrigin.indexOf(each.from())).toArray();
    this.missing = Cells.allOf(Cells.MISSING, given.length);
    this.unknown = Cells.allOf(Cells.UNKNOWN, given.length);
    this.open =
        new OpenEntries<>(map, key -> new KeyOrigins(key, lookup.durationNs(), taken.length));
    this.anyKey = new Binding(index, new byte[0]);
    List<Lookup> earlier = rule.lookups().subList(0, index);
    boolean looksUpKeys =
        earlier.stream()
            .anyMatch(other ->
                other.event().equals(lookup.origin())
                    && !other.takingOnly(lookup.by()).taken().isEmpty());
    this.keysReachNs =
        looksUpKeys
            ? earlier.stream()
                .mapToLong(other -> Times.plus(other.durationNs(), 2L * Protocol.MAX_ERROR_NS))
                .reduce(0, Times::plus)
            : 0;
  }

  boolean isAskedBy(JoinedEvent event) {
    return (event.layout.asks >>> index & 1) != 0;
  }

  boolean isAnsweredBy(JoinLayout event) {
    return (event.answers >>> index & 1) != 0;
  }

  /** Whether an origin's keys are looked up themselves. */
  boolean hasLookedUpKeys() {
    return keysReachNs > 0;
  }

  /**
   * Gives a block's events their cells. Nothing is stored before {@link #save}.
   *
   * @param horizonNs every origin that is not among the events, or that lacks its own cells,
   *     happened after this time
   * @return the same for the events that got cells here
   */
  long join(List<JoinedEvent> events, long horizonNs) {
    mostEarlyNs = 0;
    @Nullable KeyOrigins[] asked = new KeyOrigins[events.size()];
    for (int i = 0; i < asked.length; i++) {
      JoinedEvent event = events.get(i);
      if (isAnsweredBy(event.layout) && !event.isLate) {
        expect(event);
      }
      asked[i] = isAskedBy(event) ? originsAskedBy(event.cells) : null;
      if ((asked.length - 1 - i) % OpenEntries.BATCH_EVENTS == 0) {
        open.readAdded();
      }
    }
    long knownNs = horizonNs;
    for (int i = 0; i < asked.length; i++) {
      JoinedEvent event = events.get(i);
      if (isAskedBy(event)) {
        answer(event, asked[i]);
        long movedNs = event.placeNs - event.time.stampNs();
        if (event.time.latestNs() + movedNs > horizonNs) {
          knownNs = Math.min(knownNs, event.time.earliestNs() + movedNs - 1);
        }
      }
    }
    return knownNs;
  }

  /** Returns null unless all the keys among some cells have values. */
  private @Nullable KeyOrigins originsAskedBy(byte[][] cells) {
    Binding key = Cells.keys(index, cells, askedKeys);
    return key == null ? null : open.add(key);
  }

  private void expect(JoinedEvent event) {
    mostEarlyNs = Math.max(mostEarlyNs, event.placeNs - event.time.earliestNs());
    Binding stampedKey = Cells.keys(index, event.cells, originKeys);
    byte[][] stamped = Cells.pick(event.cells, taken);
    boolean hasNoDrop =
        !event.isDropped
            && (event.others.isEmpty() || !event.mayRestOnDrop)
            && event.input.rule().isAtSecondLevel(event.placeNs);
    if (event.others.isEmpty() && !event.isDropped) {
      if (stampedKey != null) {
        open.add(stampedKey)
            .expect(
                event.index,
                new Origin(
                    event.time, true, stamped, event.placeNs, List.of(), event.sinceNs, hasNoDrop));
      }
      return;
    }
    Map<Binding, List<byte[][]>> byKey = new LinkedHashMap<>();
    boolean mayBeNone = event.isDropped;
    for (int i = -1; i < event.others.size(); i++) {
      byte[][] cells = i < 0 ? event.cells : event.others.get(i);
      if (Cells.anyIs(Cells.MISSING, cells, originKeys)) {
        mayBeNone = true;
      } else {
        Binding key = Objects.requireNonNullElse(Cells.keys(index, cells, originKeys), anyKey);
        byKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(Cells.pick(cells, taken));
      }
    }
    boolean isSure = !mayBeNone && byKey.size() == 1;
    byKey.forEach((key, possible) -> {
      byte[][] own = Objects.equals(key, stampedKey) && !event.isDropped ? stamped : null;
      open.add(key)
          .expect(
              event.index,
              new Origin(
                  event.time, isSure, own, event.placeNs, possible, event.sinceNs, hasNoDrop));
    });
  }

  private void answer(JoinedEvent event, @Nullable KeyOrigins origins) {
    Origin match = findMatches(event, event.cells, origins);
    byte[][] stamped = match == null ? missing : Objects.requireNonNull(match.stamped());
    Cells.put(stamped, event.cells, given);
    if (event.others.isEmpty()
        && matches.size() == 1
        && Cells.areEqual(matches.getFirst(), stamped)) {
      return;
    }
    List<byte[][]> others = new ArrayList<>();
    addOthers(event, event.cells, others);
    for (byte[][] cells : event.others) {
      KeyOrigins ofOther = originsAskedBy(cells);
      open.readAdded();
      findMatches(event, cells, ofOther);
      addOthers(event, cells, others);
    }
    event.others = others.size() > MOST_POSSIBLE ? List.<byte[][]>of(Cells.common(others)) : others;
  }

  /** Adds what each of the {@link #matches} makes of some cells, if that is new. */
  private void addOthers(JoinedEvent event, byte[][] cells, List<byte[][]> others) {
    for (byte[][] match : matches) {
      byte[][] other = cells.clone();
      Cells.put(match, other, given);
      if (!Cells.areEqual(other, event.cells)
          && (others.size() > MOST_POSSIBLE
              || others.stream().noneMatch(known -> Cells.areEqual(known, other)))) {
        others.add(other);
      }
    }
  }

  /** Fills {@link #matches} for an event if it has some cells, and returns the stamped one. */
  private @Nullable Origin findMatches(
      JoinedEvent event, byte[][] cells, @Nullable KeyOrigins origins) {
    matches.clear();
    if (origins == null) {
      matches.add(Cells.anyIs(Cells.MISSING, cells, askedKeys) ? missing : unknown);
      return null;
    }

    origins.passTo(event);
    long sinceNs = origins.addPossibleMatches(event, missing, mostEarlyNs, matches);
    if (keysReachNs > 0) {
      open.get(anyKey).passTo(event);
      open.get(anyKey).addThoseSince(origins.earliestMatchNs(event.time), event, matches);
    }
    if (event.isLate && (keysReachNs > 0 || !origins.stillHasMatchOf(event.time))) {
      matches.add(unknown);
    }
    event.sinceNs = Math.min(event.sinceNs, Times.plus(sinceNs, -keysReachNs));
    return origins.stampedMatch(event.time);
  }

  /**
   * Lists what this look-up may have given, under some of a late event's keys, at that event's own
   * time. Call it between {@link #join} and {@link #save}. See {@link KeyOrigins#matchesAt}.
   */
  List<byte[][]> matchesAt(JoinedEvent late, int[] keyCells, long graceSinceNs) {
    Binding key = Cells.keys(index, late.cells, keyCells);
    List<byte[][]> known =
        key == null || hasLookedUpKeys() ? null : open.peek(key).matchesAt(late, graceSinceNs);
    return known == null ? List.<byte[][]>of(unknown) : known;
  }

  /** Stores the origins of the last block up to a time, and forgets the rest of it. */
  void save(long untilNs) {
    open.close(origins -> origins.save(map, untilNs, scratch));
  }

  /**
   * Takes the origins that an older text's table had at an edit. Call it before that one's {@link
   * #save}.
   */
  void inherit(LookupTable old, long editNs, Runnable relief) {
    int[] cells =
        lookup.taken().stream()
            .mapToInt(field -> InheritedLookups.indexInOld(old.lookup, field))
            .toArray();
    Consumer<KeyOrigins> taker =
        kept -> {
          List<Origin> origins =
              kept.matchableFrom(editNs).stream().map(origin -> origin.picking(cells)).toList();
          new KeyOrigins(new Binding(index, kept.key.keys()), lookup.durationNs(), taken.length)
              .replace(origins, map, scratch);
          relief.run();
        };
    old.map
        .walkChosen((key, _) -> key.mask() == old.index, key -> taker.accept(old.open.peek(key)))
        .finish();
    old.open.forEach(taker);
  }

  /** Looks at a key that has come due by the rule's cut. */
  void review(Binding key, long cutNs) {
    KeyOrigins origins = new KeyOrigins(key, lookup.durationNs(), taken.length);
    origins.read(Objects.requireNonNull(map.get(key)));
    origins.review(map, cutNs, scratch);
  }
}
