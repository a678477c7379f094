package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Tells whether a cluster has given a test any cause to excuse a {@code delayed} gap. It keeps
 * posting to every node, on arrival, which makes no such gap itself.
 */
final class Stalls implements AutoCloseable {
  /** No shorter pause is a gap, or makes a lane fail over. */
  private static final long STALL_NS = Duration.ofMillis(400).toNanos();

  private static final long BEAT_NS = Duration.ofMillis(50).toNanos();

  /** When each call that has no answer yet began. */
  private final Set<Call> open = ConcurrentHashMap.newKeySet();

  private final List<Thread> beats;
  private volatile boolean wasSeen;
  private volatile boolean isClosed;

  private record Call(Thread caller, long beganNs) {
    boolean isSlow() {
      return System.nanoTime() - beganNs > STALL_NS;
    }
  }

  /** {@code event} is a line that the rules take, and that changes no verdict. */
  Stalls(List<String> endpoints, String event) {
    List<Described> nodes = endpoints.stream().map(Described::new).toList();
    nodes.forEach(node -> node.post("/v1/events?on_arrival=true", event));
    beats = nodes.stream().map(node -> Thread.startVirtualThread(() -> beat(node, event))).toList();
  }

  boolean wereSeen() {
    return open.stream().anyMatch(Call::isSlow) || wasSeen;
  }

  /** Does as {@link Described#post}, and notes a stall of that post. */
  Described.Reply post(Described node, String path, String body) {
    return untilTaken(() -> node.call("POST", path, body), Described.Reply::status);
  }

  /** Repeats a call for as long as it gets a 429 or a 503. Those, and slow answers, are stalls. */
  <T> T untilTaken(Supplier<T> request, ToIntFunction<T> status) {
    Call call = new Call(Thread.currentThread(), System.nanoTime());
    open.add(call);
    T answer = eventually(request, each -> !isRefusal(status.applyAsInt(each)));
    if (call.isSlow()) {
      wasSeen = true;
    }
    open.remove(call);
    return answer;
  }

  private boolean isRefusal(int status) {
    boolean isRefused = status == 429 || status == 503;
    if (isRefused) {
      wasSeen = true;
    }
    return isRefused;
  }

  /** The pause is timed with the call, since this process may be the one that stands still. */
  private void beat(Described node, String event) {
    while (!isClosed && !wasSeen) {
      var _ =
          untilTaken(
              () -> {
                LockSupport.parkNanos(BEAT_NS);
                return node.call("POST", "/v1/events?on_arrival=true", event);
              },
              Described.Reply::status);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    eventually(() -> beats.stream().anyMatch(Thread::isAlive), isBeating -> !isBeating);
  }
}
