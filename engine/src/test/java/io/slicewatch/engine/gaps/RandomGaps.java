package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Input;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.gaps.GapNotice.Ended;
import io.slicewatch.engine.gaps.GapNotice.Opened;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Takes events out of a trace in the ways that a cluster loses them, and imagines them back. */
final class RandomGaps {
  /** How a gap comes and goes. */
  enum Fate {
    /** Events are dropped here and there, and their keys are known. */
    KNOWN_DROPS,
    /** Events come here and there after their time has been judged. */
    LATE_EVENTS,
    OVERFLOW,
    /** News of a stretch comes after it has been judged. */
    LATE_NEWS,
    SILENT_FOR_EVER,
    RETIRED,
    /** A silent source returns, and all that it had is late. */
    RETURNS,
    /** It returns, and cannot account for the second half of its silence. */
    RETURNS_OVERFLOWED
  }

  private record Unknown(List<String> types, long fromNs, long untilNs) {}

  private final RandomCase given;
  private final SplittableRandom random;
  private final List<Input.Event> events;
  private final List<Input> notices = new ArrayList<>();
  private final List<Unknown> unknowns = new ArrayList<>();
  private final List<Unknown> untold = new ArrayList<>();

  RandomGaps(RandomCase given) {
    this.given = given;
    this.random = given.random;
    this.events = Input.accepted(given.trace);
  }

  List<Input> inputs() {
    List<Input> inputs = new ArrayList<>(events);
    inputs.addAll(notices);
    return inputs;
  }

  List<TraceEvent> accepted() {
    return events.stream().filter(event -> event.flags() == 0).map(Input.Event::event).toList();
  }

  List<TraceEvent> dropped() {
    return events.stream().filter(event -> event.flags() != 0).map(Input.Event::event).toList();
  }

  void add(Fate fate) {
    long fromNs = given.someTimeNs();
    long untilNs = fromNs + given.tickNs * random.nextInt(12) + random.nextInt(2);
    long newsNs = untilNs + given.tickNs * random.nextInt(6) + 1;
    Gap gap = gap(fromNs);
    switch (fate) {
      case KNOWN_DROPS -> events.replaceAll(event -> isUnlucky(event) ? event.lost() : event);
      case LATE_EVENTS ->
          events.replaceAll(
              e -> isUnlucky(e) ? e.lateUntil(untold(e.placeNs(), newsNs - fromNs)) : e);
      case OVERFLOW -> {
        Gap.Reason reason = gap.id() > 0 ? Gap.Reason.OVERFLOW : Gap.Reason.DIED;
        Gap lost = new Gap(gap.id(), gap.source(), gap.types(), fromNs, reason);
        hide(lost, untilNs, new Stretch(fromNs, lost, untilNs));
      }
      case LATE_NEWS ->
          hide(
              gap,
              untilNs,
              new Stretch(untold(fromNs, random.nextLong(newsNs - fromNs) + 1), gap, untilNs));
      case SILENT_FOR_EVER -> hide(gap, given.endNs, new Opened(fromNs, gap));
      case RETIRED ->
          hide(gap, untilNs, new Opened(fromNs, gap), new Ended(newsNs, gap.id(), untilNs, false));
      case RETURNS -> comeBack(gap, untilNs, untilNs + 1);
      case RETURNS_OVERFLOWED -> {
        long halfNs = fromNs + (untilNs - fromNs) / 2;
        Gap rest =
            new Gap(random.nextLong() | 1, gap.source(), gap.types(), halfNs, Gap.Reason.OVERFLOW);
        hide(rest, untilNs, new Stretch(untilNs + 1, rest, untilNs));
        comeBack(gap, untilNs, untilNs + 1);
      }
    }
  }

  /** Adds a short gap that stays open for long. */
  void addDeathThatIsToldLate() {
    Gap gap = gap(given.someTimeNs());
    long untilNs = gap.fromNs() + given.tickNs * random.nextInt(3);
    long newsNs = untilNs + given.tickNs * random.nextInt(1, 30);
    hide(gap, untilNs, new Opened(gap.fromNs(), gap), new Ended(newsNs, gap.id(), untilNs, false));
  }

  /** Adds an overflow that may be long. One that is dismissed at some later time held nothing. */
  void addOverflow(boolean isDismissed) {
    Gap shape = gap(given.someTimeNs());
    Gap gap = new Gap(shape.id(), "busy", shape.types(), shape.fromNs(), Gap.Reason.OVERFLOW);
    long untilNs = gap.fromNs() + given.tickNs * random.nextInt(1 << random.nextInt(1, 6));
    Stretch news = new Stretch(gap.fromNs(), gap, untilNs);
    if (isDismissed) {
      tell(news, new GapNotice.Dismissed(untilNs + given.tickNs * random.nextInt(16), gap.id()));
    } else {
      hide(gap, untilNs, news);
    }
  }

  /** Adds a piece of a loss that is large enough for marks to be shared. */
  void addLossOfMillions() {
    List<String> types = new ArrayList<>(given.rules.events().keySet());
    types.removeIf(_ -> random.nextInt(5) == 0);
    Gap gap =
        new Gap(random.nextLong() | 1, "busy", types, given.someTimeNs(), Gap.Reason.OVERFLOW);
    long untilNs = gap.fromNs() + given.tickNs * random.nextInt(4);
    if (!types.isEmpty()) {
      hide(gap, untilNs, new Stretch(gap.fromNs(), gap, untilNs, 1_000_000).adding(1_000_000));
    }
  }

  /** Adds a gap of the first event type, which ends just before the first event. */
  void addBeforeTheTrace() {
    long untilNs = RandomCase.START_NS - 1;
    List<String> types = List.copyOf(given.rules.events().keySet());
    Gap gap = new Gap(1, "gone", types.subList(0, 1), untilNs - given.tickNs, Gap.Reason.DIED);
    hide(gap, untilNs, new Stretch(gap.fromNs(), gap, untilNs));
  }

  /** Returns a silent source's gap, of some of the types. */
  Gap gap(long fromNs) {
    List<String> types = new ArrayList<>(given.rules.events().keySet());
    String certain = types.get(random.nextInt(types.size()));
    types.removeIf(type -> !type.equals(certain) && random.nextInt(4) > 0);
    return new Gap(random.nextLong() | 1, "gone", types, fromNs, Gap.Reason.SILENT);
  }

  void tell(GapNotice... news) {
    List.of(news).forEach(notice -> notices.add(new Input.Notice(notice)));
  }

  /** Notes a loss that goes unannounced for a while, and returns when the news comes. */
  private long untold(long lossNs, long delayNs) {
    untold.add(new Unknown(List.of(), lossNs, lossNs + delayNs));
    return lossNs + delayNs;
  }

  /** Whether every loss up to a time has been announced before it. */
  boolean isAllToldAt(long timeNs) {
    return untold.stream().noneMatch(wait -> wait.fromNs <= timeNs && timeNs <= wait.untilNs);
  }

  private boolean isUnlucky(Input.Event event) {
    return event.flags() == 0 && random.nextInt(events.size()) < 5;
  }

  private boolean isTaken(Input.Event event, Gap gap, long untilNs) {
    return event.flags() == 0
        && gap.types().contains(event.event().type())
        && gap.fromNs() <= event.placeNs()
        && event.placeNs() <= untilNs
        && random.nextBoolean();
  }

  private void hide(Gap gap, long untilNs, GapNotice... news) {
    events.removeIf(event -> isTaken(event, gap, untilNs));
    unknowns.add(new Unknown(gap.types(), gap.fromNs(), untilNs));
    tell(news);
  }

  private void comeBack(Gap gap, long untilNs, long returnNs) {
    events.replaceAll(event -> isTaken(event, gap, untilNs) ? event.lateUntil(returnNs) : event);
    tell(new Opened(gap.fromNs(), gap), new Ended(returnNs, gap.id(), untilNs, true));
  }

  /** Returns a trace, in order, that agrees with all that the engine has been told. */
  List<TraceEvent> imagine() {
    List<TraceEvent> trace = known();
    for (Unknown unknown : unknowns) {
      for (TraceEvent event : given.traces.generate(given.rules, 0, 1 << random.nextInt(7))) {
        if (unknown.types.contains(event.type())) {
          insert(event.type(), event.fields(), unknown, trace);
        }
      }
    }
    trace.sort(Comparator.comparingLong(TraceEvent::timeNs));
    return trace;
  }

  /** Does the same with a few hidden events, all of one binding, and no event of any other. */
  List<TraceEvent> imagineFor(Map<String, String> binding) {
    List<TraceEvent> trace = known();
    for (int i = unknowns.isEmpty() ? 0 : random.nextInt(1, 5); i > 0; i--) {
      Unknown unknown = unknowns.get(random.nextInt(unknowns.size()));
      String type = unknown.types.get(random.nextInt(unknown.types.size()));
      Map<String, Object> fields = new HashMap<>();
      for (EventSchema.Field field : given.rules.event(type).fields()) {
        String key = binding.get(field.name());
        fields.put(field.name(), key != null ? key : given.traces.value(field.type()));
      }
      insert(type, fields, unknown, trace);
    }
    trace.removeIf(event ->
        binding.entrySet().stream()
            .anyMatch(key ->
                !event.fields().getOrDefault(key.getKey(), key.getValue()).equals(key.getValue())));
    trace.sort(Comparator.comparingLong(TraceEvent::timeNs));
    return trace;
  }

  private List<TraceEvent> known() {
    List<TraceEvent> trace = new ArrayList<>();
    events.forEach(e -> trace.add(e.flags() == 0 ? e.event() : withOtherValues(e.event())));
    return trace;
  }

  private void insert(
      String type, Map<String, Object> fields, Unknown unknown, List<TraceEvent> trace) {
    long ticks = random.nextLong((unknown.untilNs - unknown.fromNs) / given.tickNs + 1);
    long timeNs = random.nextInt(8) == 0 ? unknown.untilNs : unknown.fromNs + ticks * given.tickNs;
    trace.add(random.nextInt(trace.size() + 1), TraceEvent.of(type, "gone", timeNs, fields));
  }

  private TraceEvent withOtherValues(TraceEvent event) {
    Map<String, Object> fields = new HashMap<>(event.fields());
    given.rules.event(event.type()).fields().stream()
        .filter(field -> field.type() != FieldType.KEY)
        .filter(field -> !field.isPresence() || fields.containsKey(field.declaredName()))
        .forEach(field -> fields.put(field.name(), given.traces.value(field.type())));
    return TraceEvent.of(event.type(), event.source(), event.timeNs(), fields);
  }
}
