package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.shard.InstanceList.Entry;
import io.slicewatch.cluster.shard.InstanceList.Place;
import io.slicewatch.engine.AgeFilter;
import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.rows.AgeScan;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One copy's search for a page of an {@link InstanceList}. */
final class InstanceSearch implements AgeFilter, AutoCloseable {
  private static final int MAX_LIMIT = 1000;

  private final Engine engine;
  private final InstanceList.Query query;

  /** By the index of each of the rule's versions, its states that are asked for. */
  private final Map<Integer, BitSet> states = new HashMap<>();

  /** One more than the limit, which shows whether another page follows. */
  private final int room;

  private final TreeSet<Place> first = new TreeSet<>();
  private final AgeScan scan;

  /** From its start, since the scan may miss an instance that comes while it runs. */
  private final long asOfNs;

  private long latestNs;
  private @Nullable InstanceList result;

  InstanceSearch(Engine engine, InstanceList.Query query) {
    this.engine = engine;
    this.query = query;
    this.room = Math.clamp(query.limit(), 1, MAX_LIMIT) + 1;
    this.latestNs = query.untilNs();
    for (RuleVersion rule : engine.program().rulesNamed(query.rule())) {
      BitSet wanted = new BitSet();
      for (int state = 0; state < rule.stateCount(); state++) {
        wanted.set(state, isAskedFor(rule.stateName(state)));
      }
      states.put(rule.index(), wanted);
    }
    List<RuleVersion> versions = engine.program().rulesNamed(query.rule());
    this.asOfNs =
        versions.stream()
            .filter(rule -> rule.untilNs() == Long.MAX_VALUE || rule.equals(versions.getLast()))
            .mapToLong(rule -> engine.cutNs(rule.index()))
            .min()
            .orElseThrow();
    this.scan = engine.scanByAge(this);
  }

  private boolean isAskedFor(String state) {
    String asked = query.state();
    return asked == null || state.equals(asked);
  }

  /** Reads about so many more rows, and gives the answer once there is one. */
  @Nullable InstanceList proceed(int rows) {
    if (result == null && scan.proceed(rows)) {
      scan.close();
      result = finish();
    }
    return result;
  }

  boolean isFinished() {
    return result != null;
  }

  @Override
  public boolean wants(int rule) {
    return states.containsKey(rule);
  }

  @Override
  public long earliestNs() {
    return query.after() == null ? NONE + 1 : query.after().sinceNs();
  }

  @Override
  public long latestNs(int rule, int state) {
    BitSet wanted = states.get(rule);
    return wanted != null && wanted.get(state) ? latestNs : NONE;
  }

  @Override
  public void offer(int rule, int state, long sinceNs, Binding binding) {
    Place place = new Place(sinceNs, binding.mask(), binding.keys(), rule);
    if ((query.after() == null || place.compareTo(query.after()) > 0)
        && (first.size() < room || place.compareTo(first.last()) < 0)
        && isOwned(engine, rule, binding)) {
      first.add(place);
      if (first.size() > room) {
        first.removeLast();
      }
      latestNs = first.size() == room ? first.last().sinceNs() : latestNs;
    }
  }

  /** Several ranges may keep a partial binding's instance, and the first of them lists it. */
  private static boolean isOwned(Engine engine, int rule, Binding binding) {
    RuleVersion version = engine.program().rule(rule);
    return engine.range().contains(binding.range(engine.program(), version).first());
  }

  /** Leaves out the instances that have moved on since they were found. */
  private InstanceList finish() {
    List<Entry> entries = new ArrayList<>();
    for (Place place : first) {
      Instance now = engine.find(place.version(), place.binding());
      if (now != null && now.sinceNs() == place.sinceNs() && isAskedFor(now.stateName())) {
        entries.add(new Entry(place, Inspection.describe(now, engine)));
      }
    }
    List<RuleVersion> versions = engine.program().rulesNamed(query.rule());
    return new InstanceList(
        entries,
        first.size() == room ? first.last() : null,
        asOfNs,
        versions.stream().anyMatch(rule -> !engine.gaps().holdsNothing(rule.index())));
  }

  @Override
  public void close() {
    scan.close();
  }
}
