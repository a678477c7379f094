package io.slicewatch.engine.rings;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.ShapePart;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.Keys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One instance on its way between a ring's row and the engine. It is filled again for each. */
public final class RingInstance {
  /** The source of a step that a timer took. */
  public static final int TIMER = Sources.MAX_SOURCES;

  /** One of the steps that an instance remembers. */
  public static final class Stamp {
    /** It is {@link Instance.Story#NO_TIME} if there was no such step. */
    public long timeNs;

    public int source;
    public int grade;
    public int trigger;

    private void read(long[] words, int stamp, int[] triggerBySlot) {
      if (stamp < 0) {
        timeNs = Instance.Story.NO_TIME;
        return;
      }
      int origin = (int) words[2 * stamp + 1];
      timeNs = words[2 * stamp];
      source = RowImage.source(origin);
      grade = RowImage.grade(origin);
      trigger = triggerBySlot[RowImage.slot(origin)];
    }
  }

  public final Stamp opened = new Stamp();
  public final Stamp entered = new Stamp();
  public final Stamp changed = new Stamp();
  public final Frame variables = new Frame();

  public int rule;
  public int state;

  /** The state after the opening step, and that before the last step with an arrow. */
  public int openedState;

  public int enteredFrom;

  /** The packed keys of its whole binding are in this array. */
  public byte[] keyBytes = {};

  public int keyAt;

  /** Takes one part of a row that has so many stamps. */
  void read(RuleVersion version, ShapePart part, long[] words, int stamps, int[] triggerBySlot) {
    rule = version.index();
    state = part.state();
    openedState = part.openedState();
    enteredFrom = part.enteredFrom();
    opened.read(words, part.opened(), triggerBySlot);
    entered.read(words, part.entered(), triggerBySlot);
    changed.read(words, part.changed(), triggerBySlot);
    int[] numbers = part.numberByVariable();
    for (int i = 0; i < numbers.length; i++) {
      variables.setNumber(
          i,
          numbers[i] < 0 ? version.variables().initialNumber(i) : words[2 * stamps + numbers[i]]);
    }
  }

  /** Its whole binding, which has the parameters of a mask. */
  public Binding binding(int mask) {
    int end = keyAt;
    for (int left = Integer.bitCount(mask); left > 0; left--) {
      end += Keys.length(keyBytes, end);
    }
    return new Binding(mask, Arrays.copyOfRange(keyBytes, keyAt, end));
  }

  /** Returns its story if that is only the event that opened it. */
  public Instance.@Nullable Story storyIfOnlyOpened() {
    int errorNs = ErrorGrade.errorNs(Math.max(opened.grade, entered.grade));
    return entered.timeNs != opened.timeNs
            || entered.source == TIMER
            || changed.timeNs != Instance.Story.NO_TIME
        ? null
        : new Instance.Story(
            opened.timeNs,
            opened.trigger,
            openedState,
            entered.timeNs,
            entered.trigger,
            enteredFrom,
            changed.timeNs,
            0,
            errorNs,
            errorNs);
  }

  void setKey(byte[] bytes, int at) {
    keyBytes = bytes;
    keyAt = at;
  }
}
