package io.slicewatch.server.delivery;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.teams.Quota;
import io.slicewatch.cluster.teams.TeamSettings;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.server.api.ClusterAccess;
import io.slicewatch.server.api.DeliveryProgress;
import io.slicewatch.server.api.RulesInForce;
import io.slicewatch.server.api.TeamScope;
import io.slicewatch.server.api.VerdictLog;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import io.slicewatch.server.security.AccessToken;
import io.slicewatch.server.security.Role;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Adds, lists, tests and removes the places that notifications go to. No answer holds a secret. */
public final class DestinationRoutes {
  record Add(
      @Nullable String name,
      Destination.@Nullable Kind kind,
      Destination.@Nullable Topic topic,
      @Nullable List<String> urls,
      @Nullable List<String> owners,
      @Nullable List<String> severities,
      @Nullable String secret,
      @Nullable String authorization,
      boolean violationsOnly,
      @Nullable Boolean endings) {}

  record Named(@Nullable String name) {}

  record Row(
      String name,
      Destination.Kind kind,
      Destination.Topic topic,
      List<String> hosts,
      List<String> owners,
      List<String> severities,
      boolean violationsOnly,
      @Nullable Boolean endings,
      long cursor,
      @Nullable String problem,
      @Nullable String undelivered) {}

  private static final int MAX_DESTINATIONS = 200;
  private static final int MAX_URLS = 8;
  private static final int MAX_CHARS_FOR_A_TEAM = 8000;
  private static final int MIN_SECRET_LENGTH = 16;

  private final ClusterAccess cluster;
  private final VerdictLog log;

  public DestinationRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
    this.log = VerdictLog.of(cluster);
  }

  public List<HttpRoute> routes() {
    return List.of(
        HttpRoute.read(
            "/v1/destinations", cluster.whenCurrent(call -> list(TeamScope.toRead(call)))),
        HttpRoute.team(
            "/v1/destinations/add",
            call -> add(call.json(Add.class), TeamScope.toChange(call, cluster), call.token())),
        HttpRoute.team(
            "/v1/destinations/remove",
            call -> remove(call.json(Named.class), TeamScope.toChange(call, cluster))),
        HttpRoute.team(
            "/v1/destinations/test",
            cluster.whenCurrent(call ->
                test(
                    call.json(Named.class),
                    TeamScope.toChange(call, cluster),
                    call.token() != null))));
  }

  private Answer list(TeamScope scope) {
    List<Row> rows = new ArrayList<>();
    for (Destination to : all().stream().filter(one -> scope.includes(one.name())).toList()) {
      DeliveryProgress progress = to.progress(log);
      List<String> hosts = to.urls().stream().map(Destination::shown).toList();
      rows.add(
          new Row(
              to.name(),
              to.kind(),
              to.topic(),
              hosts,
              to.owners(),
              to.severities(),
              to.violationsOnly(),
              to.endings(),
              progress.cursor(),
              progress.problem(),
              progress.undelivered()));
    }
    return Answer.json(Map.of("destinations", rows));
  }

  /** A destination that is replaced keeps its cursor, so mending a wrong URL loses nothing. */
  private Answer add(Add add, TeamScope scope, @Nullable AccessToken token) {
    String name = scope.own(Call.required(add.name(), "name"));
    Destination.Kind kind = Call.required(add.kind(), "kind");
    List<URI> urls =
        Call.required(add.urls(), "urls").stream().map(DestinationRoutes::parse).toList();
    boolean webhook = kind == Destination.Kind.WEBHOOK;
    Optional<Destination> old = find(name);
    require(
        (scope.team().isEmpty() ? name : TeamNames.shortName(name))
            .matches("[A-Za-z0-9][A-Za-z0-9_-]{0,63}"),
        "a name is up to 64 ASCII letters, digits, - and _");
    require(
        !urls.isEmpty() && urls.size() <= (kind == Destination.Kind.ALERTMANAGER ? MAX_URLS : 1),
        "a destination has one URL, and an Alertmanager up to " + MAX_URLS);
    boolean isPager = kind == Destination.Kind.PAGERDUTY;
    kind.requireLevel(cluster.map().level());
    require(
        !isPager || (add.secret() != null && add.secret().matches("[A-Za-z0-9]{32}")),
        "PagerDuty needs the integration key of an Events API v2 integration, which has 32 letters and digits");
    require(
        !webhook || (add.secret() != null && add.secret().length() >= MIN_SECRET_LENGTH),
        "a webhook needs a secret of at least " + MIN_SECRET_LENGTH + " characters");
    require(
        add.authorization() == null || add.authorization().matches("[ -~]+"),
        "the authorization must be one line of ASCII");
    // A team may mend the rest of a destination whose URLs an operator has chosen.
    boolean isConfined =
        token != null
            && token.role() == Role.TEAM
            && old.filter(one -> !one.isConfined() && one.urls().equals(urls)).isEmpty();
    for (URI url : urls) {
      require(
          !isConfined || !LocalAddresses.isKnownAs(url),
          Destination.shown(url) + " " + LocalAddresses.REFUSAL);
    }
    long from = old.map(Destination::from).orElseGet(log::end);
    Destination.Topic topic = Objects.requireNonNullElse(add.topic(), Destination.Topic.VIOLATIONS);
    require(
        !add.violationsOnly() || topic == Destination.Topic.VIOLATIONS,
        "only a destination for violations can opt out of suspects and mass loss");
    boolean wantsEndings =
        Objects.requireNonNullElse(add.endings(), isPager && topic == Destination.Topic.VIOLATIONS);
    require(
        !wantsEndings || topic == Destination.Topic.VIOLATIONS,
        "only a destination for violations can hear of their endings");
    require(
        !wantsEndings || cluster.map().level() >= Release.THIRD_LEVEL,
        "a destination for endings " + Release.NEEDS_THIRD_LEVEL);
    Destination destination =
        new Destination(
            name,
            kind,
            topic,
            urls,
            orNone(add.owners()),
            orNone(add.severities()),
            add.secret(),
            add.authorization(),
            from,
            add.violationsOnly(),
            old.map(replaced -> replaced.revision() + 1).orElse(0),
            isConfined ? Boolean.TRUE : null,
            wantsEndings ? Boolean.TRUE : null);
    String stored = Answer.JSON.writeValueAsString(destination);
    cluster.changeValue(map -> {
      checkRoom(map.settings(), scope, name, stored);
      return OperatorRequest.SetValue.of(Destination.key(name), stored);
    });
    return Answer.json(
        Map.of(
            "message",
            (old.isPresent() ? "Replaced" : "Added")
                + " the destination "
                + name
                + "."
                + warning(destination)));
  }

  /** A misspelt owner or severity would otherwise show only as a page that never came. */
  private String warning(Destination destination) {
    boolean hearsOfNone =
        destination.topic() != Destination.Topic.TROUBLES
            && !(destination.owners().isEmpty() && destination.severities().isEmpty())
            && RulesInForce.ruleSetOf(cluster.view()).rules().stream()
                .noneMatch(rule ->
                    destination.takes(rule.name(), rule.info().owner(), rule.info().severity()));
    return hearsOfNone
        ? " No rule in force states such an owner and severity, so it will hear of nothing until one does."
        : "";
  }

  private static void checkRoom(Settings settings, TeamScope scope, String name, String stored) {
    List<Destination> all = Destination.allIn(settings);
    boolean exists = settings.values().containsKey(Destination.key(name));
    require(
        exists || all.size() < MAX_DESTINATIONS,
        "a cluster has at most " + MAX_DESTINATIONS + " destinations");
    if (scope.team().isEmpty()) {
      return;
    }
    TeamSettings team = TeamSettings.find(settings, scope.team());
    if (team == null) {
      throw HttpFailure.badRequest("the cluster has no team " + scope.team());
    }
    long own = all.stream().filter(one -> scope.includes(one.name())).count();
    require(
        exists || team.allows(Quota.DESTINATIONS, own + 1),
        "one more would be over " + team.describe(Quota.DESTINATIONS));
    require(
        stored.length() <= MAX_CHARS_FOR_A_TEAM,
        "a team's destination may have " + MAX_CHARS_FOR_A_TEAM + " characters of settings");
  }

  private Answer remove(Named remove, TeamScope scope) {
    String name = scope.own(Call.required(remove.name(), "name"));
    require(find(name).isPresent(), "there is no destination named " + name);
    cluster.control(
        OperatorRequest.SetValue.of(Destination.key(name), null), OperatorReply.Done.class);
    log.put(Destination.key(name), null);
    log.put(StoredAlerts.key(name), null);
    log.put(RefusedVerdicts.key(name), null);
    log.put(PagedViolations.key(name), null);
    log.put(HeardRules.key(name), null);
    log.put(StoredTroubles.key(name), null);
    return Answer.json(Map.of("message", "Removed the destination " + name + "."));
  }

  /** A receiver's refusal is no failure of the request, which clients would then repeat. */
  private Answer test(Named named, TeamScope scope, boolean isSecured) {
    String name = scope.own(Call.required(named.name(), "name"));
    Destination destination =
        find(name)
            .orElseThrow(() -> HttpFailure.badRequest("there is no destination named " + name));
    ClusterMap map = cluster.map();
    String console =
        (isSecured ? "https://" : "http://")
            + Objects.requireNonNull(map.member(cluster.node())).endpoint();
    String clusterId = HexFormat.of().toHexDigits(map.settings().clusterId());
    String message = "%s has accepted a test from node %d.".formatted(name, cluster.node());
    boolean isAccepted = false;
    try {
      Receiver.of(destination, log, clusterId, console, _ -> false, () -> cluster.map().level())
          .test();
      isAccepted = true;
    } catch (PostFailure failure) {
      message =
          "%s did not accept a test from node %d: %s"
              .formatted(name, cluster.node(), failure.getMessage());
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      throw HttpFailure.unavailable("this node is stopping");
    }
    return Answer.json(Map.of("accepted", isAccepted, "message", message));
  }

  private List<Destination> all() {
    return Destination.allIn(cluster.map().settings());
  }

  private Optional<Destination> find(String name) {
    return all().stream().filter(destination -> destination.name().equals(name)).findFirst();
  }

  private static List<String> orNone(@Nullable List<String> names) {
    return Objects.requireNonNullElse(names, List.of());
  }

  static URI parse(String text) {
    try {
      URI given = new URI(String.valueOf(text));
      URI url = UnderscoredHosts.withHyphens(given);
      require(
          url.equals(given) || !"https".equals(url.getScheme()),
          "TLS does not allow an underscore in a host's name. Use another of its names");
      require(
          url.getHost() != null
              && url.getPort() <= 65_535
              && String.valueOf(url.getScheme()).matches("https?"),
          "a URL must start with http:// or https:// and a host");
      require(url.getUserInfo() == null, "give a password as the authorization, not in the URL");
      return given;
    } catch (URISyntaxException e) {
      throw HttpFailure.badRequest(
          "a URL is malformed: %s. It must be like https://host/path".formatted(e.getReason()));
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw HttpFailure.badRequest(otherwise);
    }
  }
}
