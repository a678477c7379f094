package io.slicewatch.server.api;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.lane.KeptOutSource;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.lane.Poster;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.rules.program.Program;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import io.slicewatch.server.security.Role;
import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.TraceException;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.TypeReading;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Tags;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes events as JSON. The node decodes them, and its {@link PostDesk} passes them to a lane. That
 * removes repeats, so a client may retry on any node. A post that is refused goes there too, to
 * become a gap.
 *
 * <p>Many senders read only the status, and retry after any error. So a post with no key or numbers
 * gets an error only if none of its events was taken, nor ever will be.
 */
final class EventRoutes {
  record Refusal(long line, String reason, @Nullable String field, @Nullable String problem) {
    static Refusal of(TraceException wrong) {
      String field = wrong.field().isEmpty() ? null : wrong.field();
      return new Refusal(
          wrong.line(), AnswerText.of(DropReason.MALFORMED), field, wrong.getMessage());
    }
  }

  /**
   * What became of a request's events.
   *
   * @param accepted all that are on two disks, with the ignored and repeated ones. It is null if
   *     that is not known
   */
  record Outcome(
      @Nullable String error,
      @Nullable Integer accepted,
      int repeated,
      int ignored,
      int lost,
      @Nullable List<Refusal> refused,
      @Nullable Long nextSequence,
      @Nullable String time,
      @Nullable String tag) {}

  /** One try at a request, by the declarations that the node has. */
  @FunctionalInterface
  interface Attempt {
    Answer run(Readings rules, PostDesk.@Nullable Reread again) throws Outdated;
  }

  /** The lane has logged a change of rules that the node did not know when it read a request. */
  static final class Outdated extends Exception {
    private static final long serialVersionUID = 1;

    private final transient PostDesk.Reread answer;

    Outdated(PostDesk.Reread answer) {
      super(null, null, false, false);
      this.answer = answer;
    }
  }

  private static final Duration CHANGE_PATIENCE = Duration.ofSeconds(5);
  private static final long CHANGE_CHECK_NS = 5_000_000;
  private static final Duration DESK_PATIENCE = PostDesk.PATIENCE.plusSeconds(4);

  private final ClusterAccess cluster;

  private volatile @Nullable Readings readings;

  EventRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<HttpRoute> routes() {
    return List.of(
        new HttpRoute("POST", "/v1/events", Role.EMIT, BodyLimit.MOST_BYTES, this::post));
  }

  private Answer post(Call call) {
    return byNewestRules((rules, again) -> post(call, rules, again));
  }

  /** Runs an attempt, and again by the newer rules whenever its lane knows some. */
  Answer byNewestRules(Attempt attempt) {
    PostDesk.Reread again = null;
    while (true) {
      try {
        return attempt.run(readings(again == null ? 0 : again.change()), again);
      } catch (Outdated outdated) {
        again = outdated.answer;
      }
    }
  }

  private Answer post(Call call, Readings rules, PostDesk.@Nullable Reread again) throws Outdated {
    PostOptions options = PostOptions.ofRefused(call);
    PostedEvents events;
    try {
      options = PostOptions.of(call);
      call.requireWhole();
      BodyLimit.POST.check(call.body(), cluster.map());
      events = read(call, options, rules);
    } catch (HttpFailure refusal) {
      RefusedBody body = refusedBody(call, options, rules);
      // A numbered client's other events may be queued behind it.
      boolean holdsOthers =
          options.incarnation() != null && options.waitedNs() >= Protocol.MAX_ERROR_NS;
      if (body.linesBySource().isEmpty() && !holdsOthers) {
        confirm(rules, again);
      } else {
        passOn(call, options, rules, body, again);
      }
      throw refusal;
    }
    if (events.size() == 0 && options.ownTimes() == null && options.types() == null) {
      if (events.ignored() > 0) {
        confirm(rules, again);
      }
      return Answer.json(
          new Outcome(null, events.ignored(), 0, events.ignored(), 0, null, null, null, null));
    }
    ClusterClock clock = clock();
    Message reply = passOn(call, options, rules, events, again);
    if (reply instanceof Post.Conflict conflict) {
      return explain(conflict);
    }
    Post.Taken taken = (Post.Taken) reply;
    long sinceDueNs = clock.nowNs() - Math.max(taken.answerAtNs(), taken.tag().timeNs());
    call.arrival().couldBeAnsweredAt(System.nanoTime() - sinceDueNs);
    call.arrival().awaitBacklog();
    // A record that is several events is listed if any of them is refused.
    boolean isAllRefused = !taken.refused().isEmpty() && taken.refused().size() == events.wanted();
    boolean hasRefusals = !taken.refused().isEmpty() || taken.repeatsMayBeRefused();
    call.setMayHaveHadEffect(false);
    return Answer.json(
        (options.isSafeToRetry() ? hasRefusals : isAllRefused) ? 422 : 200,
        outcome(events, taken, options));
  }

  /** The time by which a post's lines are read if they have none. */
  private long untimedNs(Call call, PostOptions options, Readings rules) {
    long waitedNs = options.onArrival() ? 0 : System.nanoTime() - call.arrival().readNs();
    return rules.untimedNs(clock().nowNs() - waitedNs);
  }

  private ClusterClock clock() {
    return requireNonNull(cluster.recentReadyView().services()).clock();
  }

  private PostedEvents read(Call call, PostOptions options, Readings rules) {
    Declarations declared = rules.posted.untimedAt(untimedNs(call, options, rules));
    PostedEvents events =
        new PostedEvents(
            call.body(),
            declared,
            options,
            BodyLimit.POST.bytesIn(cluster.map()),
            () -> newGap(call, options, rules, declared));
    if (options.ownTimes() != null || options.types() != null) {
      if (options.ownTimes() != null) {
        String name = requireNonNull(options.source());
        LimitedTokens.awaitIfKeptOut(
            cluster,
            call.token(),
            options.types(),
            rules.renames(),
            name,
            allowed -> KeptOutSource.ofPostingBridge(name, allowed));
      }
      call.requireMayEmit(options.types(), rules.renames());
      declareTypes(events, options.types(), rules);
    }
    call.requireMayEmit(rules.knownAmong(events.schemas()), rules.renames());
    call.requireMayEmit(events.typesLeftOut(), rules.renames());
    return events;
  }

  private RefusedBody refusedBody(Call call, PostOptions options, Readings rules) {
    Declarations declared = rules.posted.untimedAt(untimedNs(call, options, rules));
    RefusedBody body = newGap(call, options, rules, declared);
    List<String> types = options.types();
    String encoding = call.headers().get("Content-Encoding", "identity");
    return call.hasBody()
            && BodyLimit.POST.allows(call.body(), cluster.map())
            && encoding.equalsIgnoreCase("identity")
        ? body.read(call.body())
        : body.unread(
            rules.present.values().stream()
                .filter(schema -> types == null || rules.renames().covers(types, schema.name()))
                .toList());
  }

  private static RefusedBody newGap(
      Call call, PostOptions options, Readings rules, Declarations declared) {
    return new RefusedBody(declared, options.source(), type -> call.mayEmit(type, rules.renames()));
  }

  /**
   * Puts on record what a post is a gap for: the records that were left out of it, and those that
   * an old version needs under another name.
   */
  private void leaveGaps(Call call, PostOptions options, Readings rules, PostLines lines)
      throws Outdated {
    List<CompletableFuture<Message>> gaps = new ArrayList<>();
    BiConsumer<PostOptions, @Nullable RefusedBody> leave =
        (sender, body) -> {
          if (body != null && !body.linesBySource().isEmpty()) {
            gaps.add(submit(submission(call, sender, body, Integer.MAX_VALUE, null)));
          }
        };
    if (lines instanceof PostedEvents events) {
      leave.accept(options.withoutKey(), events.gap());
    }
    for (List<TypeReading> others : rules.outspelt) {
      Declarations declared =
          Declarations.of(others, TraceOptions.DEFAULT).untimedAt(untimedNs(call, options, rules));
      leave.accept(options, newGap(call, options, rules, declared).read(call.body()));
    }
    for (CompletableFuture<Message> gap : gaps) {
      answerOf(gap);
    }
  }

  /** Passes a post on, and gives its answer. Its gaps go first, so that no error can follow it. */
  private Message passOn(
      Call call,
      PostOptions options,
      Readings rules,
      PostLines lines,
      PostDesk.@Nullable Reread again)
      throws Outdated {
    try {
      leaveGaps(call, options, rules, lines);
    } catch (HttpFailure refusal) {
      // A 429 would say that nothing was taken, which an earlier reading may have been.
      throw again == null ? refusal : HttpFailure.unavailable(String.valueOf(refusal.getMessage()));
    }
    if (lines instanceof PostedEvents events && events.wanted() > 0 && !options.isSafeToRetry()) {
      call.setMayHaveHadEffect(true);
    }
    CompletableFuture<Message> reply =
        submit(submission(call, options, lines, rules.change(), again));
    if (saysNothingWasTaken(ClusterAccess.await(reply))) {
      call.setMayHaveHadEffect(false);
    }
    return answerOf(reply);
  }

  private static boolean saysNothingWasTaken(@Nullable Message answer) {
    return switch (answer) {
      case Post.Busy _, Post.Conflict _, Post.Noted _, PostDesk.CutOff _ -> true;
      case PostDesk.Unanswered silent -> !silent.mayBeTaken();
      case null, default -> false;
    };
  }

  private static PostDesk.Submit submission(
      Call call,
      PostOptions options,
      PostLines events,
      int change,
      PostDesk.@Nullable Reread again) {
    return new PostDesk.Submit(
            options.toPost(events, call.body()),
            events instanceof RefusedBody,
            options.onArrival(),
            call.arrival().earliestNs(options.waitedNs()),
            call.arrival().readNs(),
            change,
            again)
        .from(new Poster(options.waitedNs(), call.arrival().types()));
  }

  /**
   * Makes sure that a request was read by the newest rules. Only a lane knows that, so call this
   * before a final answer that rests on the declarations, and that no lane has had a part in.
   */
  void confirm(Readings rules, PostDesk.@Nullable Reread again) throws Outdated {
    answerOf(submit(PostDesk.Submit.toConfirm(rules.change(), again)));
  }

  CompletableFuture<Message> submit(PostDesk.Submit submit) {
    return cluster.ask(PostDesk.address(cluster.node()), submit, DESK_PATIENCE);
  }

  /** Waits for the desk's reply, and refuses the call if the client must try again. */
  static Message answerOf(CompletableFuture<Message> reply) throws Outdated {
    return switch (ClusterAccess.await(reply)) {
      case null -> throw HttpFailure.unavailable("this node is too busy to answer");
      case PostDesk.Reread reread -> throw new Outdated(reread);
      case Post.Busy busy -> throw new HttpFailure(429, busy.reason());
      case PostDesk.CutOff _ -> throw HttpFailure.elsewhere("this node reaches no lane");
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
        yield Answer.json(422, new Outcome(error, 0, 0, 0, 0, null, null, null, null));
      }
    };
  }

  private static Outcome outcome(PostedEvents events, Post.Taken taken, PostOptions options) {
    List<Refusal> refused =
        Stream.concat(
                events.problems().stream().map(Refusal::of),
                taken.refused().entrySet().stream()
                    .map(each ->
                        new Refusal(
                            events.lineOf(each.getKey()),
                            AnswerText.of(each.getValue()),
                            null,
                            null)))
            .sorted(Comparator.comparingLong(Refusal::line))
            .toList();
    String error = null;
    if (!refused.isEmpty()) {
      error =
          (taken.refused().size() + events.malformed())
              + " of the events were refused, and are now a gap. Do not send them again";
    } else if (taken.repeatsMayBeRefused()) {
      error =
          "these events had arrived before, and any of them may have been refused then."
              + " Do not send them again";
    }
    int accepted =
        events.typeless() + Math.max(0, events.size() - events.lost() - taken.refused().size());
    return new Outcome(
        error,
        taken.repeatsMayBeRefused() ? null : Integer.valueOf(accepted),
        options.isSafeToRetry() ? taken.repeated() : 0,
        events.ignored(),
        events.lost(),
        refused.isEmpty() ? null : refused,
        options.incarnation() != null ? options.sequence() + events.size() : null,
        AnswerText.time(taken.tag().timeNs()),
        Tags.format(taken.tag()));
  }

  private static void declareTypes(
      PostedEvents events, @Nullable List<String> types, Readings rules) {
    if (types == null && rules.present.size() > Protocol.MAX_EVENT_TYPES / 2) {
      throw HttpFailure.badRequest(
          "the rules declare many event types, so name this source's with the parameter types");
    }
    for (String type : types != null ? rules.widen(types) : rules.present.keySet()) {
      EventSchema schema = rules.schemaOf(type);
      if (schema == null) {
        throw HttpFailure.badRequest("types names '" + type + "', which no rule file declares");
      }
      events.declare(schema);
    }
  }

  /**
   * The readings for the newest change that the node knows, once that is at least this one, and any
   * new spellings have taken effect.
   */
  private Readings readings(int leastChange) {
    long giveUpNs = System.nanoTime() + CHANGE_PATIENCE.toNanos();
    while (true) {
      OperatorReply.NodeView view = cluster.recentReadyView();
      ClusterClock clock = requireNonNull(view.services()).clock();
      Readings newest = newestReadings(view);
      boolean isBehind = newest.change() < leastChange;
      // The lane's clock may be wrong by as much as this one, the other way.
      if (!isBehind && !newest.areAboutToChange(clock.nowNs() - 2 * clock.errorNs())) {
        return newest;
      } else if (System.nanoTime() - giveUpNs > 0) {
        throw HttpFailure.unavailable(
            isBehind
                ? "this node has not heard of the newest change of rules"
                : "a change of how events are spelt has yet to take effect; see 'slicewatch status'");
      }
      LockSupport.parkNanos(CHANGE_CHECK_NS);
    }
  }

  private Readings newestReadings(OperatorReply.NodeView view) {
    ClusterMap map = requireNonNull(view.map());
    NodeServices services = requireNonNull(view.services());
    Change change = map.changes().getLast();
    Program program = services.programs().latest(map);
    long nowNs = services.clock().nowNs();
    Readings last = readings;
    if (last == null || !last.holdFor(program, change, nowNs)) {
      last = new Readings(program, change, nowNs);
      readings = last;
    }
    return last;
  }
}
