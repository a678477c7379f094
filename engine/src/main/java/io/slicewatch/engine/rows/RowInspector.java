package io.slicewatch.engine.rows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Chore;
import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.StepState;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.memory.HashBits;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.rings.RingInstance;
import io.slicewatch.engine.rings.RingProbe;
import io.slicewatch.engine.rings.RingStore;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.RuleVersion;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows out as plain values. It changes nothing, and may be called in the middle of a step.
 */
final class RowInspector {
  /** So few rows stay in the cache. */
  private static final int CACHED_ROWS = 4096;

  private final RowEngine engine;
  private final RowStore store;
  private final Sources sources;
  private final BoundKeys peekedKeys = new BoundKeys();
  private final Row peekedRow = new Row();

  RowInspector(RowEngine engine, RowStore store) {
    this.engine = engine;
    this.store = store;
    this.sources = engine.sources();
  }

  @Nullable Instance find(int rule, Binding binding) {
    RingInstance inRings = findInRings(rule, binding);
    if (inRings != null) {
      return instance(inRings);
    }
    RuleRun run = engine.runIfStarted(rule);
    return run == null ? null : find(run, binding);
  }

  private @Nullable RingInstance findInRings(int rule, Binding binding) {
    return store.rings == null ? null : store.rings.reader().find(rule, binding);
  }

  private @Nullable Instance find(RuleRun run, Binding binding) {
    for (Table table : run.tables) {
      if (table.mask == binding.mask()) {
        int ref = findLive(table, keys(run, binding));
        return ref != RowStore.NONE ? instance(table, ref) : null;
      }
    }
    return null;
  }

  void stepState(int rule, Binding binding, StepState into) {
    into.state = StepState.ABSENT;
    RuleRun run = engine.runIfStarted(rule);
    if (run != null) {
      stepState(run, binding, into);
    }
    RingInstance inRings = into.state == StepState.ABSENT ? findInRings(rule, binding) : null;
    if (inRings != null) {
      RuleVersion version = engine.program().rule(rule);
      RingBridge.toRow(inRings, version, peekedRow);
      for (int i = 0; i < version.variables().count(); i++) {
        into.frame.setNumber(i, inRings.variables.number(i));
      }
      show(peekedRow, ErrorGrade.EXACT, into);
    }
  }

  void markRows(int rule, BitSet states, long[][] hashesByParameter, int count, boolean[] marks) {
    Arrays.fill(marks, 0, count, false);
    RuleRun run = engine.runIfStarted(rule);
    if (run != null) {
      Table table = run.tables[0];
      HashBits filter = table.index.filter();
      for (int i = 0; i < count; i++) {
        int hash = (int) Binding.combine(hashesByParameter, table.mask, i);
        // Without a filter the index is large, and its rows are cheaper to fetch together.
        marks[i] = filter == null || (filter.mayHave(hash) && table.index.mayHave(hash));
      }
    }
    probe(rule, hashesByParameter, count).ifPresent(probe -> probe.mark(states, marks));
  }

  void fetchRows(int rule, int mask, long[][] hashesByParameter, int count) {
    RuleRun run = engine.runIfStarted(rule);
    for (Table table : run == null ? new Table[0] : run.tables) {
      boolean isWorthIt = (table.mask & ~mask) == 0 && table.index.size() > CACHED_ROWS;
      for (int i = 0; isWorthIt && i < count; i++) {
        int hash = (int) Binding.combine(hashesByParameter, table.mask, i);
        store.prefetch.add(table.index, hash, Prefetch.withoutLinks(table.layout.shape));
        if ((i + 1) % Prefetch.STEPS == 0 || i + 1 == count) {
          store.prefetch.fetchLookups();
        }
      }
    }
    if (mask == engine.program().rule(rule).fullMask()) {
      probe(rule, hashesByParameter, count).ifPresent(RingProbe::fetch);
    }
  }

  private Optional<RingProbe> probe(int rule, long[][] hashesByParameter, int count) {
    RingStore rings = store.rings;
    RuleFamily family = rings == null ? null : rings.families().of(rule);
    return rings == null || family == null
        ? Optional.empty()
        : Optional.of(
            new RingProbe(rings, engine.program().rule(rule), family, hashesByParameter, count));
  }

  private static void show(Row row, int storedGrade, StepState into) {
    into.state = row.overflowed ? StepState.FROZEN : row.state;
    into.deadlineNs = row.deadlineNs;
    into.errorNs = ErrorGrade.errorNs(ChangeCause.grade(row.enteredCause));
    into.storedErrorNs = ErrorGrade.errorNs(storedGrade);
  }

  private void stepState(RuleRun run, Binding binding, StepState into) {
    for (Table table : run.tables) {
      if (table.mask == binding.mask()) {
        peekedKeys.view(binding.keys(), 0, table.mask, run.program);
        int ref = findLive(table, peekedKeys);
        if (ref != RowStore.NONE) {
          read(table, ref, peekedRow, into.frame);
          show(peekedRow, table.layout.storedGrade(store.address(ref)), into);
        }
      }
    }
  }

  /** Returns the row that holds an instance, or NONE. */
  private int findLive(Table table, BoundKeys keys) {
    int ref = table.find(keys);
    return ref != RowStore.NONE && isLive(table, ref) ? ref : RowStore.NONE;
  }

  private void read(Table table, int ref, Row row, Frame frame) {
    long address = store.address(ref);
    table.read(address, row);
    table.layout.readVariables(address, frame);
  }

  Chore walkContaining(int rule, Binding binding, Consumer<Instance> visitor) {
    if (store.rings != null) {
      store.rings.reader().forEachContaining(rule, binding, each -> visitor.accept(instance(each)));
    }
    RuleRun run = engine.runIfStarted(rule);
    return run == null ? Chore.DONE : walkContaining(run, binding, visitor);
  }

  private Chore walkContaining(RuleRun run, Binding binding, Consumer<Instance> visitor) {
    List<Supplier<Chore>> lists = new ArrayList<>();
    Instance exact = find(run, binding);
    if (exact != null) {
      visitor.accept(exact);
    }
    for (Table table : run.tables) {
      if (table.mask == binding.mask() || (binding.mask() & ~table.mask) != 0) {
        continue;
      }
      PartialIndex partial = table.partial(binding.mask());
      BoundKeys keys = keys(run, binding);
      if (partial != null) {
        partial.forEachList(
            partial.find(keys),
            first ->
                lists.add(() -> partial.walkFrom(first, ref -> visitIfLive(table, ref, visitor))));
      } else {
        table.shelves.forEach(page -> scan(page, keys, binding.mask(), visitor));
      }
    }
    return Chore.inOrder(lists.iterator());
  }

  void forEachDue(
      int rule, long afterNs, long untilNs, IntPredicate states, Consumer<Instance> visitor) {
    RuleRun run = engine.runIfStarted(rule);
    if (run != null) {
      forEachDue(run, afterNs, untilNs, states, visitor);
    }
    RingStore rings = store.rings;
    if (rings != null) {
      rings
          .reader()
          .forEachDue(rule, afterNs, untilNs, states, each -> visitor.accept(instance(each)));
    }
  }

  private void forEachDue(
      RuleRun run, long afterNs, long untilNs, IntPredicate states, Consumer<Instance> visitor) {
    run.timers.forEachDue(
        untilNs,
        due -> {
          switch (due) {
            case RowPage page when page.sorted && page.lastDeadlineNs <= afterNs -> {}
            case RowPage page -> visitDue(page, afterNs, untilNs, states, visitor);
            case Group group when group.dueNs <= afterNs || !states.test(group.move.state) -> {}
            case Group group -> {
              PartialIndex partial = group.family.partial;
              partial.forEachFrom(group.head, ref -> visitor.accept(instance(partial.table, ref)));
            }
          }
        });
  }

  /** Copies a live row. */
  Instance instance(Table table, int ref) {
    Row row = new Row();
    BoundKeys keys = new BoundKeys();
    Frame frame = store.scratchFrame();
    read(table, ref, row, frame);
    table.loadKeys(store.address(ref), keys);
    return instance(table.run.rule, keys.toBinding(table.mask), row, frame, evidence(table, row));
  }

  private Instance instance(RingInstance inRings) {
    RuleVersion rule = engine.program().rule(inRings.rule);
    Row row = new Row();
    BoundKeys keys = new BoundKeys();
    RingBridge.toRow(inRings, rule, row);
    keys.view(inRings.keyBytes, inRings.keyAt, rule.fullMask(), engine.program());
    return instance(
        rule, keys.toBinding(rule.fullMask()), row, inRings.variables, evidence(rule, 0, row));
  }

  private static Instance instance(
      RuleVersion rule, Binding binding, Row row, Frame frame, List<Evidence> evidence) {
    long[] numbers = new long[rule.variables().count()];
    List<String> texts = new ArrayList<>(numbers.length);
    for (int i = 0; i < numbers.length; i++) {
      boolean isText = rule.variables().isText(i);
      numbers[i] = isText ? 0 : frame.number(i);
      int length = isText ? frame.textLength(i) : 0;
      texts.add(new String(frame.textBytes(i), 0, length, StandardCharsets.UTF_8));
    }
    return new Instance(
        rule,
        binding,
        row.state,
        numbers,
        texts,
        row.deadlineNs,
        row.overflowed,
        evidence,
        story(row));
  }

  private static Instance.Story story(Row row) {
    boolean byTimer = ChangeCause.source(row.enteredCause) == ChangeCause.TIMER;
    return new Instance.Story(
        row.openedNs,
        ChangeCause.trigger(row.openedCause),
        ChangeCause.state(row.openedCause),
        row.enteredNs,
        byTimer ? Instance.Story.TIMER : ChangeCause.trigger(row.enteredCause),
        ChangeCause.state(row.enteredCause),
        row.changedNs,
        ChangeCause.trigger(row.changedCause),
        errorNs(row.enteredNs, row.enteredCause),
        worstErrorNs(row));
  }

  /** How far the time of any step that a row remembers may be off. */
  static int worstErrorNs(Row row) {
    return Math.max(
        errorNs(row.enteredNs, row.enteredCause),
        Math.max(errorNs(row.openedNs, row.openedCause), errorNs(row.changedNs, row.changedCause)));
  }

  private static int errorNs(long timeNs, long cause) {
    return timeNs == Row.NO_TIME ? 0 : ErrorGrade.errorNs(ChangeCause.grade(cause));
  }

  /** Returns the steps that a row remembers, oldest first, in a list that the caller may add to. */
  List<Evidence> evidence(Table table, Row row) {
    return evidence(table.run.rule, table.level, row);
  }

  private List<Evidence> evidence(RuleVersion rule, int level, Row row) {
    List<Evidence> evidence = new ArrayList<>(4);
    boolean openedIsListed =
        isOpening(row, row.enteredNs, row.enteredCause)
            || isOpening(row, row.changedNs, row.changedCause);
    if (row.openedNs != Row.NO_TIME && !openedIsListed) {
      // Only an instance of the first level is sure to have started fresh.
      String from = level == 0 ? rule.stateName(0) : "";
      evidence.add(
          event(rule, row.openedNs, row.openedCause, from, ChangeCause.state(row.openedCause)));
    }
    if (row.enteredNs != Row.NO_TIME) {
      int from = ChangeCause.state(row.enteredCause);
      evidence.add(
          ChangeCause.source(row.enteredCause) == ChangeCause.TIMER
              ? Verdicts.evidence(rule, row.enteredNs, from, row.state)
              : event(rule, row.enteredNs, row.enteredCause, rule.stateName(from), row.state));
    }
    if (row.changedNs != Row.NO_TIME) {
      String state = rule.stateName(row.state);
      evidence.add(event(rule, row.changedNs, row.changedCause, state, row.state));
    }
    evidence.sort(Comparator.comparingLong(Evidence::timeNs));
    return evidence;
  }

  private static boolean isOpening(Row row, long timeNs, long cause) {
    return timeNs == row.openedNs
        && ChangeCause.source(cause) == ChangeCause.source(row.openedCause)
        && ChangeCause.trigger(cause) == ChangeCause.trigger(row.openedCause);
  }

  private Evidence event(RuleVersion rule, long timeNs, long cause, String from, int to) {
    return new Evidence.Event(
        rule.rule().triggers().get(ChangeCause.trigger(cause)).event(),
        sources.name(ChangeCause.source(cause)),
        timeNs,
        from,
        rule.stateName(to),
        Map.of(),
        "");
  }

  private void scan(RowPage page, BoundKeys keys, int mask, Consumer<Instance> visitor) {
    Table table = page.table;
    table.forEachRow(
        page,
        ref -> {
          if (keys.matches(mask, store.address(ref) + table.layout.keysOffset, table.mask)) {
            visitIfLive(table, ref, visitor);
          }
        });
  }

  private void visitDue(
      RowPage page, long afterNs, long untilNs, IntPredicate states, Consumer<Instance> visitor) {
    Table table = page.table;
    table.forEachRow(
        page,
        ref -> {
          long address = store.address(ref);
          long deadlineNs = table.layout.deadlineNs(address);
          if (afterNs < deadlineNs
              && deadlineNs <= untilNs
              && table.movedGroup(address) == null
              && states.test(table.state(address))) {
            visitor.accept(instance(table, ref));
          }
        });
  }

  private void visitIfLive(Table table, int ref, Consumer<Instance> visitor) {
    if (isLive(table, ref)) {
      visitor.accept(instance(table, ref));
    }
  }

  private boolean isLive(Table table, int ref) {
    return table.state(store.address(ref)) != Line.DONE;
  }

  private static BoundKeys keys(RuleRun run, Binding binding) {
    BoundKeys keys = new BoundKeys();
    keys.view(binding.keys(), 0, binding.mask(), run.program);
    return keys;
  }
}
