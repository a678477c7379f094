package io.slicewatch.emitter.sender;

import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.WireException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds out which cluster an address leads to, such as a DNS name or a load balancer's. */
final class Aliases {
  private static final long FIRST_PATIENCE_NS = 500_000_000;
  private static final long LONGEST_PATIENCE_NS = 8_000_000_000L;

  /** Some ten minutes. An adopter asks again when it next looks at the spool. */
  private static final int MOST_TRIES = 80;

  private final Sender sender;
  private final Platform platform;
  private final Map<String, String> clusterIds = new HashMap<>();
  private final Set<String> beingAsked = new HashSet<>();

  Aliases(Sender sender, Platform platform) {
    this.sender = sender;
    this.platform = platform;
  }

  /** Returns whether an address is known to lead to the sender's cluster, and else asks them. */
  boolean includeAny(List<String> addresses, Runnable found) {
    if (addresses.stream().map(clusterIds::get).anyMatch(sender.clusterId()::equals)) {
      return true;
    }
    for (String address : addresses) {
      if (beingAsked.add(address)) {
        ask(address, found, 1, FIRST_PATIENCE_NS);
      }
    }
    return false;
  }

  private void ask(String address, Runnable found, int tries, long patienceNs) {
    Answer answer = new Answer(address, found);
    Platform.Connection socket = platform.connect(address, Protocol.DIRECTORY, answer);
    socket.send(new Request.AskDirectory(platform.monotonicNs()).encode());
    platform.schedule(
        patienceNs,
        () -> {
          socket.close();
          if (answer.hasCome || tries == MOST_TRIES) {
            beingAsked.remove(address);
          } else {
            ask(address, found, tries + 1, Math.min(2 * patienceNs, LONGEST_PATIENCE_NS));
          }
        });
  }

  private final class Answer implements Platform.Listener {
    private final String address;
    private final Runnable found;
    private boolean hasCome;

    Answer(String address, Runnable found) {
      this.address = address;
      this.found = found;
    }

    @Override
    public void frame(byte[] bytes, int offset, int length) {
      try {
        if (Reply.decode(bytes, offset, length) instanceof Reply.Directory heard) {
          hasCome = true;
          clusterIds.put(address, heard.clusterId());
          if (heard.clusterId().equals(sender.clusterId())) {
            found.run();
          }
        }
      } catch (WireException notANode) {
        // It is asked again, like one that does not answer.
      }
    }

    @Override
    public void closed(String reason) {
      // The next try is already planned.
    }
  }
}
