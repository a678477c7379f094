package io.slicewatch.engine.rings;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.paths.Families;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.rules.program.RuleVersion;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gives an engine rows that were saved. A row goes to its rings where it can, and otherwise its
 * instances become rows of the engine.
 */
final class RowInstaller {
  private final EngineCore engine;
  private final EngineRows engineRows;
  private final RingInstance instance = new RingInstance();

  RowInstaller(EngineCore engine, EngineRows engineRows) {
    this.engine = engine;
    this.engineRows = engineRows;
  }

  /**
   * Puts a whole row in the rings, unless they have one for its keys: another family of the engine
   * that saved it may have had a row with these keys too.
   *
   * @param row has the saved slots. It is changed only if this returns true
   * @param hash that of the row's own keys, with no salt
   */
  boolean putIfNew(
      RingStore rings,
      SavedShape saved,
      SavedShape.InRings own,
      RowImage row,
      long hash,
      byte[] keys,
      int at,
      RowRing.Inflow inflow) {
    RuleFamily family = own.shape().family;
    int ownAt = RowKey.start(keys, at, saved.ownMask());
    int ownLength = RowKey.length(keys, ownAt, saved.ownMask());
    if (rings.find(hash ^ family.salt, family, keys, ownAt, ownLength) != RingStore.NONE) {
      return false;
    }
    row.shape = own.shape();
    for (int word = 1; word < 2 * saved.stamps(); word += 2) {
      int origin = (int) row.words[word];
      row.words[word] =
          RowImage.origin(
              RowImage.source(origin), RowImage.grade(origin), own.slots()[RowImage.slot(origin)]);
    }
    int mask = saved.keyMask();
    int wideHash =
        saved.ownMask() == mask ? 0 : (int) RowKey.hash(engine.program(), keys, at, mask, mask);
    rings.addRow(
        hash ^ family.salt,
        RowSums.hashes(hash, wideHash),
        keys,
        at,
        RowKey.length(keys, at, mask),
        row,
        inflow);
    return true;
  }

  /**
   * Adds a row's live instances one by one.
   *
   * @param rings with none, they all go to the engine
   * @param mayRepeat whether the engine may have some of them from another snapshot. That one's
   *     races or gaps may keep something about such a binding, so it is given no rings
   */
  void addInstances(
      @Nullable RingStore rings,
      SavedShape saved,
      RowImage row,
      byte[] keys,
      int at,
      boolean mayRepeat) {
    for (SavedShape.Part each : saved.parts()) {
      RuleVersion rule = engine.program().rule(each.rule());
      int mask = rule.fullMask();
      int start = mask == saved.keyMask() ? at : RowKey.start(keys, at, saved.ownMask());
      int length = RowKey.length(keys, start, mask);
      if (row.deadlineNs(each.part()) <= RingCuts.of(engine, each.rule())
          || (mayRepeat && isKnown(rule, Arrays.copyOfRange(keys, start, start + length)))) {
        continue;
      }
      instance.read(rule, each.part(), row.words, saved.stamps(), each.triggerBySlot());
      instance.setKey(keys, start);
      boolean isInRings =
          rings != null
              && !mayRepeat
              && mayHaveRing(rings.families(), saved, each.rule())
              && rings.joiner.add(
                  instance, rings.rowHash(each.rule(), keys, start), keys, start, length);
      if (!isInRings) {
        engineRows.add(instance);
      }
    }
  }

  private boolean isKnown(RuleVersion rule, byte[] keys) {
    return engine.find(rule.index(), new Binding(rule.fullMask(), keys)) != null;
  }

  /**
   * A row that was found by all its keys may have {@linkplain RuleFamily#steppedByOwnKey siblings}.
   */
  private static boolean mayHaveRing(Families families, SavedShape saved, int rule) {
    RuleFamily family = families.of(rule);
    return family != null
        && (saved.ownMask() != saved.keyMask()
            || (family.steppedByOwnKey >>> families.member(rule) & 1) == 0);
  }
}
