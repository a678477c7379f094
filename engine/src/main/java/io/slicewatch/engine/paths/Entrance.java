package io.slicewatch.engine.paths;

import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import java.util.ArrayList;
import java.util.List;

/** How events of one type reach one family: the routes of its members, taken together. */
public final class Entrance {
  private record Connection(int member, Route route) {}

  public final int id;
  public final RuleFamily family;
  public final int slot;

  /**
   * {@link RuleFamily#fullMask}, or for a parent's events one of {@link RuleFamily#parentMasks}.
   */
  public final int mask;

  /** From this time on no route starts or stops, and no member is replaced. It is not negative. */
  long steadyFromNs;

  // What Sums has found in the lines of the members that it has studied.
  long studiedMembers;
  long addingMembers;
  int amountField = Sums.NO_FIELD;

  private final boolean isWhole;
  private final List<Connection> connections = new ArrayList<>(1);
  private Route anyRoute;
  private RoutedType eventType;
  private boolean isWide;
  private long members;
  private long steadyMembers;
  private long steadyOpeners;

  Entrance(int id, RuleFamily family, int slot, Route route) {
    this.id = id;
    this.family = family;
    this.slot = slot;
    this.isWhole =
        route.rule().fullMask() == family.fullMask()
            ? route.mask() == family.fullMask()
            : (route.mask() >>> family.ownParameter() & 1) != 0;
    this.mask = isWhole ? family.fullMask() : route.mask();
    this.anyRoute = route;
    this.eventType = route.type();
  }

  void disconnect() {
    studiedMembers = 0;
    connections.clear();
    isWide = false;
    members = 0;
    steadyMembers = 0;
    steadyOpeners = 0;
    steadyFromNs = 0;
  }

  void connect(int member, Route route) {
    connections.add(new Connection(member, route));
    boolean hasWideKeys =
        (family.wide >>> member & 1) != 0 && route.mask() != 1 << family.ownParameter();
    anyRoute = isWide && !hasWideKeys ? anyRoute : route;
    isWide |= hasWideKeys;
    eventType = route.type();
    members |= 1L << member;
    steadyMembers |= route.appliesAt(Long.MAX_VALUE - 1) ? 1L << member : 0;
    boolean opens = isWhole && route.rule().drainFromNs() == Long.MAX_VALUE;
    steadyOpeners |= opens ? steadyMembers & 1L << member : 0;
    for (long changeNs : new long[] {route.fromNs(), route.untilNs(), route.rule().drainFromNs()}) {
      steadyFromNs = changeNs == Long.MAX_VALUE ? steadyFromNs : Math.max(steadyFromNs, changeNs);
    }
  }

  /** Whether its events bind the family's keys. Any other is a parent's event. */
  public boolean isWhole() {
    return isWhole;
  }

  /**
   * Whether it reaches a {@linkplain RuleFamily#wide wide} member with other keys than the
   * family's.
   */
  public boolean isWide() {
    return isWide;
  }

  /** Whether its events change no instance of any member, and so are spread over positions. */
  public boolean isReader() {
    return anyRoute.isReader();
  }

  /** The members that it reaches at any time. A late event may be news for one that has stopped. */
  public long members() {
    return members;
  }

  /** The members to which an accepted event at a time applies. */
  public long membersAt(long timeNs) {
    return timeNs >= steadyFromNs ? steadyMembers : membersEarlier(timeNs);
  }

  private long membersEarlier(long timeNs) {
    long applying = 0;
    for (Connection each : connections) {
      applying |= each.route.appliesAt(timeNs) ? 1L << each.member : 0;
    }
    return applying;
  }

  /** Those of them that make fresh instances then. */
  long openersAt(long timeNs) {
    return timeNs >= steadyFromNs ? steadyOpeners : openersEarlier(timeNs);
  }

  private long openersEarlier(long timeNs) {
    long openers = 0;
    for (Connection each : connections) {
      openers |= timeNs < each.route.rule().drainFromNs() ? 1L << each.member : 0;
    }
    return isWhole ? openers & membersAt(timeNs) : 0;
  }

  /** Returns the newest route of one of {@link #members()}. */
  public Route route(int member) {
    for (int i = connections.size() - 1; ; i--) {
      if (connections.get(i).member == member) {
        return connections.get(i).route;
      }
    }
  }

  /** Returns some member's route: a wide one's, if it can. All give the same positions. */
  public Route anyRoute() {
    return anyRoute;
  }

  public RoutedType eventType() {
    return eventType;
  }

  @Override
  public String toString() {
    return eventType.name() + " -> " + family;
  }
}
