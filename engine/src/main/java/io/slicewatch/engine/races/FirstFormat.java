package io.slicewatch.engine.races;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.rules.program.RuleVersion;
import java.util.List;

/** Reads what format 1 of the races kept about a binding. */
final class FirstFormat {
  private FirstFormat() {}

  /** A race whose timers could still be restarted counts as untried, which only adds doubt. */
  static RacedBinding racedBinding(byte[] bytes, RuleVersion rule) {
    ByteReader in = new ByteReader(bytes, 0, bytes.length);
    Scenario trace = scenario(in);
    Doubt doubt = null;
    if (in.readByte() != 0) {
      List<Scenario> scenarios = in.readAll(FirstFormat::scenario);
      long untriedUntilNs = in.readLong();
      long restartedByNs = in.readLong();
      doubt = new Doubt(scenarios, List.of(), Math.max(untriedUntilNs, restartedByNs));
    }
    return new RacedBinding(
        trace, doubt, in.readAll(each -> SliceEvent.read(each, rule, FirstFormat::errors)));
  }

  private static StoredErrors errors(ByteReader in) {
    return new StoredErrors(List.of(in.readCount()));
  }

  /** It had no list of refused sums. */
  static byte[] crossing(byte[] bytes) {
    ByteWriter out = new ByteWriter(bytes.length + 1);
    out.writeRaw(bytes, 0, bytes.length);
    out.writeVarint(0);
    return out.toArray();
  }

  private static Scenario scenario(ByteReader in) {
    return new Scenario(
        in.readAll(FirstFormat::instance).toArray(InstanceState[]::new),
        in.readAll(each -> new Failure(Failure.SEVERAL_STEPS, Span.read(each))));
  }

  private static InstanceState instance(ByteReader in) {
    int state = (int) in.readSigned();
    if (state < 0) {
      return state == InstanceState.ABSENT.state() ? InstanceState.ABSENT : InstanceState.FROZEN;
    }
    byte[] variables = in.readByte() == 0 ? null : in.readBytes();
    long deadlineNs = in.readLong();
    Span due = new Span(deadlineNs + in.readSigned(), deadlineNs + in.readSigned());
    Span racing = due.firstNs() == Long.MIN_VALUE ? due : new Span(deadlineNs, deadlineNs);
    return new InstanceState(state, variables, new Moment(deadlineNs, due, racing));
  }
}
