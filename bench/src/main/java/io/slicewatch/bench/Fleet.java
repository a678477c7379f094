package io.slicewatch.bench;

import io.slicewatch.emitter.EventType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One player's sources. A four-hundredth of them carry half of its events, and a fifth emit less
 * than one a second. Each declares only the types of its own service.
 */
final class Fleet {
  private static final double QUIET_EVENTS_PER_SECOND = 0.5;
  private static final int SOURCES_PER_SERVICE = 13;

  final Pool holding;
  final Pool settling;
  final Pool closing;

  /** Dates the events, in the untagged profile. */
  final @Nullable ProducerClock clock;

  private final List<LoadSource> all = new ArrayList<>();

  /** Starts to connect a source that emits these types. */
  interface Starter {
    LoadSource source(String name, List<EventType> types);
  }

  Fleet(Workload workload, List<Team> teams, int player, Starter starter) {
    int count = workload.sourcesOf(player);
    List<EventType> forHolding = workload.has(Profile.TIMERS) ? List.of(Team.LEASE) : List.of();
    List<EventType> forSettling =
        workload.oldShare() > 0 ? List.of(Team.REVIEW, Team.IMPORTED) : List.of();
    List<EventType> forClosing = workload.hasAudit() ? List.of(Team.AUDIT) : List.of();
    List<Role> roles =
        List.of(
            new Role(team -> List.of(team.hold()), forHolding),
            new Role(team -> List.of(team.capture(), team.release()), forSettling),
            new Role(team -> List.of(team.close(), team.reopen()), forClosing));
    double rate = workload.ratePerPlayer() / 2;
    if (count < roles.size()) {
      // Too few for a service each, so every source plays every part.
      holding = new Pool(start(count, "all", player, roles, teams, starter), teams.size(), rate);
      settling = holding;
      closing = holding;
    } else {
      int closers = Math.max(1, count / 100);
      int holders = (count - closers) / 2;
      holding =
          new Pool(
              start(holders, "auth", player, roles.subList(0, 1), teams, starter),
              teams.size(),
              rate);
      settling =
          new Pool(
              start(count - closers - holders, "pay", player, roles.subList(1, 2), teams, starter),
              teams.size(),
              rate);
      closing =
          new Pool(
              start(closers, "accounts", player, roles.subList(2, 3), teams, starter),
              teams.size(),
              0);
    }
    clock = workload.has(Profile.UNTAGGED) ? new ProducerClock(all) : null;
  }

  List<LoadSource> sources() {
    return all;
  }

  private record Role(Function<Team, List<EventType>> types, List<EventType> more) {}

  private LoadSource[] start(
      int count, String service, int player, List<Role> roles, List<Team> teams, Starter starter) {
    LoadSource[] started = new LoadSource[count];
    int classes = Math.min(count, teams.size());
    for (int i = 0; i < count; i++) {
      List<EventType> types = new ArrayList<>();
      for (Role role : roles) {
        for (int team = i % classes; team < teams.size(); team += classes) {
          types.addAll(role.types.apply(teams.get(team)));
        }
        types.addAll(role.more);
      }
      String name =
          "%s-%d-%d.host-%d"
              .formatted(service, player, i / SOURCES_PER_SERVICE, i % SOURCES_PER_SERVICE);
      started[i] = starter.source(name, types);
      all.add(started[i]);
    }
    return started;
  }

  /** The sources of one kind of service: first the busy ones, and last the quiet ones. */
  static final class Pool {
    private final LoadSource[] sources;
    private final int classes;
    private final int busy;
    private final int quiet;
    private final double quietShare;

    private Pool(LoadSource[] sources, int teams, double eventsPerSecond) {
      this.sources = sources;
      this.classes = Math.min(sources.length, teams);
      this.busy = Math.max(1, Math.round(sources.length / 400f));
      this.quiet = sources.length / 5;
      this.quietShare =
          Math.min(0.1, quiet * QUIET_EVENTS_PER_SECOND / Math.max(1, eventsPerSecond));
    }

    /** A source that declares this team's types. */
    LoadSource draw(RandomGenerator random, int team) {
      double draw = random.nextDouble();
      int ordinary = sources.length - busy - quiet;
      int index;
      if (draw < quietShare) {
        index = sources.length - 1 - random.nextInt(quiet);
      } else if (draw < 0.5 && ordinary > 0) {
        index = busy + random.nextInt(ordinary);
      } else {
        index = random.nextInt(busy);
      }
      index += team % classes - index % classes;
      return sources[index < sources.length ? index : index - classes];
    }
  }
}
