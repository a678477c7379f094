package io.slicewatch.server.delivery;

import io.slicewatch.server.api.Trouble;
import java.io.IOException;
import java.util.List;

/** Speaks one kind of destination's protocol. A call that throws is made again. */
interface Receiver {
  static Receiver of(Destination destination, String cluster) {
    return switch (destination.kind()) {
      case WEBHOOK -> new Webhook(destination, cluster);
      case ALERTMANAGER -> new Alertmanager(destination, cluster);
    };
  }

  void send(Digest digest) throws IOException, InterruptedException;

  /** Tells it all the present troubles, every few seconds, whether or not they have changed. */
  void send(List<Trouble> troubles) throws IOException, InterruptedException;

  /** Is called about once a second, to send again what the other end may have forgotten. */
  default void remind() throws IOException, InterruptedException {}

  /** The cursor before which nothing needs to be sent again, given that up to {@code sent} was. */
  default long settledUpTo(long sent) {
    return sent;
  }
}
