package io.slicewatch.engine.paths;

import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a program's rules into {@linkplain RuleFamily families}, for one engine and one thread.
 *
 * <p>A rule joins the first family that it fits and that one of its opening events also opens, so
 * that such an event writes one row. Rules never change family. Nothing here compiles a line: that
 * waits for the first {@linkplain Moves move}.
 */
public final class Families {
  private static final Entrance[] NO_ENTRANCES = {};

  private final List<RuleFamily> families = new ArrayList<>();
  private final Map<FamilyEvent, List<RuleFamily>> familiesByOpening = new HashMap<>();
  private final List<RowShape> shapes = new ArrayList<>();
  private final List<Entrance> entrances = new ArrayList<>();
  private @Nullable RuleFamily[] familyByRule = {};
  private int[] memberByRule = {};
  private Entrance[][] entrancesByType = {};
  private Program program;

  public Families(Program program) {
    this.program = program;
    setProgram(program);
  }

  /**
   * Moves to the program for a longer history. Families, members, slots, entrances and shapes stay
   * what they are, and compiled moves are forgotten.
   */
  public void setProgram(Program next) {
    program = next;
    int known = familyByRule.length;
    familyByRule = Arrays.copyOf(familyByRule, next.rules().size());
    memberByRule = Arrays.copyOf(memberByRule, next.rules().size());
    next.rules().subList(known, next.rules().size()).stream()
        .filter(rule ->
            rule.untilNs() == Long.MAX_VALUE && SieveObstacles.ofRule(rule.written()) == null)
        .sorted(Comparator.comparing(rule -> rule.layout().ownParameter() >= 0))
        .forEach(this::admit);
    int knownTypes = entrancesByType.length;
    entrancesByType = Arrays.copyOf(entrancesByType, next.types().size());
    Arrays.fill(entrancesByType, knownTypes, entrancesByType.length, NO_ENTRANCES);
    entrances.forEach(Entrance::disconnect);
    for (RuleFamily family : families) {
      family.follow(next);
      for (int member = 0; member < family.size(); member++) {
        for (Route route : family.rule(member).routes()) {
          entranceOf(family, member, route).connect(member, route);
        }
      }
    }
  }

  private void admit(RuleVersion rule) {
    List<FamilyEvent> openings = FamilyEvent.openings(rule);
    int own = rule.layout().ownParameter();
    Stream<FamilyEvent> narrowed =
        own < 0 ? Stream.empty() : openings.stream().map(opening -> opening.narrowedTo(own));
    RuleFamily family =
        Stream.concat(narrowed, openings.stream())
            .flatMap(opening -> familiesByOpening.getOrDefault(opening, List.of()).stream())
            .filter(candidate -> candidate.fits(rule))
            .findFirst()
            .orElseGet(() -> found(rule));
    familyByRule[rule.index()] = family;
    memberByRule[rule.index()] = family.join(rule);
    for (FamilyEvent opening : openings) {
      List<RuleFamily> opened = familiesByOpening.computeIfAbsent(opening, _ -> new ArrayList<>());
      if (!opened.contains(family)) {
        opened.add(family);
      }
    }
  }

  private RuleFamily found(RuleVersion rule) {
    families.add(new RuleFamily(families.size(), rule, shapes));
    return families.getLast();
  }

  private Entrance entranceOf(RuleFamily family, int member, Route route) {
    int type = route.type().index();
    Entrance[] ofType = entrancesByType[type];
    for (Entrance entrance : ofType) {
      if (entrance.family.id == family.id) {
        return entrance;
      }
    }
    Entrance added =
        new Entrance(entrances.size(), family, family.slot(member, route.trigger()), route);
    entrances.add(added);
    entrancesByType[type] = Arrays.copyOf(ofType, ofType.length + 1);
    entrancesByType[type][ofType.length] = added;
    return added;
  }

  public Program program() {
    return program;
  }

  /** Returns a rule's family, or null if the engine takes all of its steps. */
  public @Nullable RuleFamily of(int rule) {
    return familyByRule[rule];
  }

  /** Returns a rule's bit in its family's masks. */
  public int member(int rule) {
    return memberByRule[rule];
  }

  /** Returns why a rule has no family, or null if it has one. */
  public @Nullable String whyNot(int rule) {
    if (familyByRule[rule] != null) {
      return null;
    }
    String obstacle = SieveObstacles.ofRule(program.rule(rule).written());
    return obstacle == null ? "it has stopped" : obstacle;
  }

  public int familyCount() {
    return families.size();
  }

  public RuleFamily family(int id) {
    return families.get(id);
  }

  /** Returns a type's entrances, at most one for each family. The caller must not change them. */
  public Entrance[] entrances(int type) {
    return entrancesByType[type];
  }

  public int entranceCount() {
    return entrances.size();
  }

  public Entrance entrance(int id) {
    return entrances.get(id);
  }

  public int shapeCount() {
    return shapes.size();
  }

  /**
   * Returns a family's shape with some parts, which are in the order of their members. It is null
   * if that is one shape too many, or if the parts leave the last stamp or number unused.
   */
  public @Nullable RowShape shape(RuleFamily family, int stamps, int numbers, ShapePart[] parts) {
    RowShape shape = family.shapeOf(List.of(parts), true);
    return shape != null && shape.stamps == stamps && shape.numbers == numbers ? shape : null;
  }

  public RowShape shape(int id) {
    return shapes.get(id);
  }
}
