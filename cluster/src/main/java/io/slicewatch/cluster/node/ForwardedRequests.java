package io.slicewatch.cluster.node;

import io.slicewatch.cluster.control.ControlMessage.Answer;
import io.slicewatch.cluster.control.ControlMessage.Forward;
import io.slicewatch.cluster.control.ControlMessage.Leadership;
import io.slicewatch.cluster.control.ControlMessage.Parcel;
import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.control.consensus.Consensus;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Requests that are on their way to the leader. Each is sent again until it is answered. */
final class ForwardedRequests {
  static final long PATIENCE_NS = Duration.ofSeconds(OperatorRequest.PATIENCE_SECONDS).toNanos();

  private static final long RESEND_NS = Duration.ofSeconds(1).toNanos();
  private static final int MOST_OPEN = 1_024;

  private record Pending(Parcel request, Consumer<OperatorReply> done, Context.Timer resend) {}

  private final Context context;
  private final LeaderLink link;
  private final Map<Long, Pending> open = new LinkedHashMap<>();
  private final Map<Long, Answer> early = new LinkedHashMap<>();
  private long version = -1;

  ForwardedRequests(Context context, LeaderLink link) {
    this.context = context;
    this.link = link;
  }

  /** Calls back exactly once, with a refusal if there was no answer in time. */
  void run(OperatorRequest request, long patienceNs, Consumer<OperatorReply> done) {
    if (open.size() >= MOST_OPEN) {
      done.accept(new OperatorReply.Refused("this node has too many requests open", true));
      return;
    }
    long id = context.random().nextLong();
    open.put(id, new Pending(Parcel.of(request), done, context.every(RESEND_NS, () -> send(id))));
    context.schedule(patienceNs, () -> finish(id, timedOut()));
    send(id);
  }

  void sendAll() {
    open.keySet().forEach(this::send);
  }

  void answered(Answer answer) {
    if (open.containsKey(answer.id())) {
      early.put(answer.id(), answer);
      reached(version);
    }
  }

  /** An answer is held until the node runs on a map that shows it, so that the caller sees that. */
  void reached(long mapVersion) {
    version = mapVersion;
    for (Answer answer : List.copyOf(early.values())) {
      if (answer.version() <= version && answer.reply().open() instanceof OperatorReply reply) {
        finish(answer.id(), reply);
      }
    }
  }

  private void send(long id) {
    Leadership leadership = link.leadership();
    Pending pending = open.get(id);
    if (leadership != null && pending != null) {
      Forward forward = new Forward(id, leadership.token(), pending.request);
      context.send(Consensus.address(leadership.node()), forward);
    }
  }

  private void finish(long id, OperatorReply reply) {
    early.remove(id);
    Pending pending = open.remove(id);
    if (pending != null) {
      pending.resend.cancel();
      pending.done.accept(reply);
    }
  }

  private OperatorReply timedOut() {
    String why =
        link.hasLeader() ? "the cluster did not finish in time" : "the controller has no leader";
    return new OperatorReply.Refused(
        why + "; `slicewatch status` says what it is waiting for", true);
  }
}
