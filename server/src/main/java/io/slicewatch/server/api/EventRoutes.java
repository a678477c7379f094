package io.slicewatch.server.api;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Arrivals;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.Route;
import io.slicewatch.server.security.Role;
import io.slicewatch.traces.Declarations;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes events as JSON. The node decodes them, and its {@link PostDesk} passes them to a lane. That
 * removes repeats, so a client may retry on any node. A post that is refused goes there too, to
 * become a gap.
 */
final class EventRoutes {
  static final int MAX_BODY_BYTES = 4 << 20;

  record Refusal(long line, String reason) {}

  /**
   * What became of a request's events.
   *
   * @param accepted all that are on two disks, with the ignored and repeated ones
   */
  record Outcome(
      @Nullable String error,
      int accepted,
      int repeated,
      int ignored,
      int lost,
      @Nullable List<Refusal> refused,
      @Nullable Long nextSequence,
      @Nullable String tag) {}

  record Known(RuleSet rules, Declarations declarations) {
    Known(RuleSet rules) {
      this(rules, new Declarations(rules));
    }
  }

  /**
   * A program's events with all their fields, and with only those that a source must send. The two
   * differ once a field that no rule reads has been added.
   */
  record Readings(Program program, Known whole, Known required, boolean differ) {}

  private static final int MAX_REFUSALS_LISTED = 100;
  private static final Duration DESK_PATIENCE = PostDesk.PATIENCE.plusSeconds(4);

  private final ClusterAccess cluster;

  private volatile @Nullable Readings readings;

  EventRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<Route> routes() {
    return List.of(new Route("POST", "/v1/events", Role.EMIT, MAX_BODY_BYTES, this::post));
  }

  private Answer post(Call call) {
    Readings rules = readings();
    PostOptions options = PostOptions.ofRefused(call);
    PostedEvents events;
    try {
      options = PostOptions.of(call);
      call.requireBody();
      events = read(call.body(), options, rules);
    } catch (HttpFailure refusal) {
      leaveGap(call, options, rules.required());
      throw refusal;
    }
    if (events.size() == 0 && options.ownTimes() == null) {
      return Answer.json(new Outcome(null, 0, 0, 0, 0, null, null, null));
    }
    Message reply = submit(call, options, events, false);
    if (reply instanceof Post.Conflict conflict) {
      return explain(conflict);
    }
    Post.Taken taken = (Post.Taken) reply;
    call.arrival().awaitBacklog();
    boolean numbered = options.incarnation() != null;
    return answer(
        events,
        taken,
        numbered || options.key() != null ? taken.repeated() : 0,
        numbered ? options.sequence() + events.size() : null);
  }

  private static PostedEvents read(byte[] body, PostOptions options, Readings rules) {
    try {
      return read(body, options, rules.whole());
    } catch (HttpFailure refusal) {
      if (!rules.differ()) {
        throw refusal;
      }
      return read(body, options, rules.required());
    }
  }

  private static PostedEvents read(byte[] body, PostOptions options, Known rules) {
    PostedEvents events =
        new PostedEvents(body, rules.declarations(), options.source(), options.ownTimes() != null);
    if (options.ownTimes() != null) {
      declareTypes(events, options.types(), rules.rules());
    }
    return events;
  }

  private void leaveGap(Call call, PostOptions options, Known rules) {
    RefusedBody body = new RefusedBody(rules.rules(), rules.declarations(), options.source());
    if (call.hasBody()) {
      body.read(call.body());
    } else {
      List<String> types = options.types();
      body.unread(
          rules.declarations().schemas().stream()
              .filter(schema -> types == null || types.contains(schema.name()))
              .toList());
    }
    if (!body.linesBySource().isEmpty()) {
      submit(call, options, body, true);
    }
  }

  /** Gives the lane's answer, unless the client must try again. */
  private Message submit(Call call, PostOptions options, PostLines events, boolean refused) {
    Arrivals.Arrival arrival = call.arrival();
    PostDesk.Submit submit =
        new PostDesk.Submit(
            options.toPost(events, call.body()),
            refused,
            options.onArrival(),
            arrival.earliestNs(),
            arrival.readNs());
    CompletableFuture<Message> reply = submit(submit);
    arrival.passedOn();
    return answerOf(reply);
  }

  CompletableFuture<Message> submit(PostDesk.Submit submit) {
    return cluster.ask(PostDesk.address(cluster.node()), submit, DESK_PATIENCE);
  }

  /** Waits for the desk's reply, and refuses the call if the client must try again. */
  static Message answerOf(CompletableFuture<Message> reply) {
    return switch (ClusterAccess.await(reply)) {
      case null -> throw HttpFailure.unavailable("this node is too busy to answer");
      case Post.Busy busy -> throw new HttpFailure(429, busy.reason());
      case PostDesk.Unanswered silent ->
          throw HttpFailure.unavailable(
              "lane " + silent.lane() + " is not answering; see 'slicewatch status'");
      case Message answer -> answer;
    };
  }

  private static Answer explain(Post.Conflict conflict) {
    return switch (conflict.cause()) {
      case OUT_OF_SEQUENCE ->
          throw new HttpFailure(
              409,
              "the events from sequence " + conflict.expected() + " on must come first",
              Map.of("next_sequence", conflict.expected()));
      case FORGOTTEN ->
          throw new HttpFailure(
              410,
              "the cluster cannot tell whether it has had these events, so they are now a gap."
                  + " Go on with a new incarnation, or a new Idempotency-Key");
      case KEY_REUSED -> {
        String error = "this Idempotency-Key was used for another body, so nothing was taken";
        yield Answer.json(422, new Outcome(error, 0, 0, 0, 0, null, null, null));
      }
    };
  }

  private static Answer answer(
      PostedEvents events, Post.Taken taken, int repeated, @Nullable Long nextSequence) {
    List<Refusal> refused =
        new TreeMap<>(taken.refused())
            .entrySet().stream()
                .limit(MAX_REFUSALS_LISTED)
                .map(refusal ->
                    new Refusal(events.lineOf(refusal.getKey()), Words.of(refusal.getValue())))
                .toList();
    String error = null;
    if (!refused.isEmpty()) {
      error =
          taken.refused().size()
              + " of the events were refused, and are now a gap. Do not send them again";
    } else if (taken.repeatsMayBeRefused()) {
      error = "these events had arrived before, and some of this source's events were refused";
    }
    int accepted = Math.max(0, events.size() - events.lost() - taken.refused().size());
    return Answer.json(
        error == null ? 200 : 422,
        new Outcome(
            error,
            accepted,
            repeated,
            events.ignored(),
            events.lost(),
            error == null ? null : refused,
            nextSequence,
            Words.time(taken.tagNs())));
  }

  private static void declareTypes(
      PostedEvents events, @Nullable List<String> types, RuleSet rules) {
    if (types == null && rules.events().size() > Protocol.MAX_EVENT_TYPES / 2) {
      throw HttpFailure.badRequest(
          "the rules declare many event types, so name this source's with the parameter types");
    }
    for (String type : types != null ? types : rules.events().keySet()) {
      EventSchema schema = rules.events().get(type);
      if (schema == null) {
        throw HttpFailure.badRequest("types names '" + type + "', which no rule file declares");
      }
      events.declare(schema);
    }
  }

  Readings readings() {
    Program program = RulesInForce.programOf(cluster.readyView());
    Readings last = readings;
    if (last == null || !last.program().equals(program)) {
      Known whole = new Known(program.latest());
      RuleSet required = program.latestWithoutOptionalFields();
      boolean differ = !required.events().equals(whole.rules().events());
      last = new Readings(program, whole, differ ? new Known(required) : whole, differ);
      readings = last;
    }
    return last;
  }
}
