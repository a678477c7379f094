package io.slicewatch.engine.gaps;

import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.List;

/**
 * A stretch in which a source may have emitted events of which nothing but the types is known.
 *
 * @param id names the gap in later notices, in verdicts and to operators; never {@link #ALL}
 * @param types the names of the event types that the gap may hold
 * @param fromNs the earliest effective time that it may hold, inclusive
 */
public record Gap(long id, String source, List<String> types, long fromNs, Reason reason) {
  /** Stands for every gap so far in a dismissal. */
  public static final long ALL = 0;

  /** Stands for the source of the past, and of a gap that several sources share. */
  public static final String SEVERAL_SOURCES = "*";

  /** Stands for the source of a {@link Reason#CLOCK} gap in which every time was guessed. */
  public static final String CLUSTER_TIME = "cluster time";

  public Gap {
    types = List.copyOf(types);
  }

  /** Why events may be missing. The order is part of the stored format. */
  public enum Reason {
    SILENT("has been silent for longer than the cluster waits"),
    OVERFLOW("overflowed its buffer"),
    MALFORMED("sent an event that was refused as malformed"),
    FUTURE("sent an event that was refused for being ahead of the cluster's clock"),
    DIED("died with events unsent"),
    LATE("sent an event that was refused as late, or accepted when its time was partly judged"),
    PAST("emitted events before this version of the rule took effect"),
    DROPPED("dropped an event, or had it refused"),

    /**
     * Accepted events in the gap may have happened at any earlier moment of it, or be repeats. So
     * no order is certain, even where the types only read.
     */
    DELAYED("posted events without promises while the cluster could not take them promptly"),
    CLOCK("stamped events with a clock that was wrong, or uncertain by over a second"),
    VANISHED("had events acknowledged that its lane no longer has"),

    /** One engine's own: it applied accepted events without working out their races. */
    CROWDED("sent more events in one moment than a node had the memory to check for races"),

    /** One engine's own: it has given up a rule. */
    ABANDONED("sent events that a shard no longer checks against this rule"),
    /** No rule sees this one: see {@link Skews}. */
    SKEW("was far from the nodes' wall clocks"),
    /** Of one range, which started again with no state. It lasts from the beginning of time. */
    FORGOTTEN("sent events that a shard has forgotten"),
    SAMPLED("relays events that may be sampled or dropped without notice");

    private final String phrase;

    Reason(String phrase) {
      this.phrase = phrase;
    }

    boolean isKnownLoss() {
      return this == PAST || this == FORGOTTEN || this == OVERFLOW || this == SAMPLED;
    }

    /** Completes a sentence whose subject is the source. */
    public String phrase() {
      return phrase;
    }
  }

  /** Whether an engine made this gap itself, so that other engines may not have it. */
  public boolean isLocal() {
    return reason == Reason.CROWDED || reason == Reason.ABANDONED;
  }

  /** Stands in {@link #types} for the events that only one declaration of their name has missed. */
  public static String ofDeclaration(RoutedType type) {
    return type.name() + "@" + type.index();
  }

  /** Returns the gap with only plain names, less other declarations' than a rule has at a time. */
  public Gap seenBy(RuleVersion rule, long timeNs) {
    List<Route> routes = rule.isAtSecondLevel(timeNs) ? rule.arrivals() : rule.routes();
    List<String> seen = new ArrayList<>();
    for (String type : types) {
      if (!type.contains("@")) {
        seen.add(type);
      } else if (routes.stream()
          .anyMatch(route -> route.appliesAt(timeNs) && ofDeclaration(route.type()).equals(type))) {
        seen.add(type.substring(0, type.indexOf('@')));
      }
    }
    return seen.equals(types) ? this : new Gap(id, source, seen, fromNs, reason);
  }

  /** An ID as operators see and type it: 16 hex digits. */
  public static String formatId(long id) {
    return "%016x".formatted(id);
  }

  /** The inverse of {@link #formatId}. Throws {@link NumberFormatException} for other text. */
  public static long parseId(String text) {
    return Long.parseUnsignedLong(text, 16);
  }
}
