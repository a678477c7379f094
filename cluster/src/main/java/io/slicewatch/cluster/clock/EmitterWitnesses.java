package io.slicewatch.cluster.clock;

import io.slicewatch.cluster.runtime.ClientListener;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.wire.DataFrame;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.WireException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Asks the emitters that connect to a node for the cluster's time, while the node lacks it. Those
 * that ran on through an outage still know it, whatever has happened to the wall clocks.
 */
public final class EmitterWitnesses {
  private static final int MOST_KEPT = 64;

  /** What an emitter's clock said at a time on this node's monotonic clock. */
  private record Answer(Witness witness, long atNs, int upsets) {}

  private final Context context;
  private final SlewedClock clock;
  private final String clusterId;
  private final SequencedMap<Long, Answer> answersByProcess = new LinkedHashMap<>();

  public EmitterWitnesses(Context context, SlewedClock clock, long clusterId) {
    this.context = context;
    this.clock = clock;
    this.clusterId = Long.toHexString(clusterId);
  }

  /** Returns a listener that leaves connections to the directory once the clock is set. */
  public ClientListener before(ClientListener directory) {
    return client -> clock.isSet() ? directory.accept(client) : new Interview(client);
  }

  List<Witness> heard() {
    long nowNs = context.monotonicNs();
    forgetSpoiled();
    return answersByProcess.values().stream()
        .map(answer -> answer.witness.after(nowNs - answer.atNs))
        .toList();
  }

  private void forgetSpoiled() {
    int upsets = clock.upsets();
    answersByProcess.values().removeIf(answer -> answer.upsets != upsets);
  }

  /** One question and its answer, after which the emitter tries another node. */
  private final class Interview implements ClientListener.Connection {
    private final ClientListener.Client client;
    private boolean asked;
    private long askedNs;
    private int upsets;

    Interview(ClientListener.Client client) {
      this.client = client;
    }

    @Override
    public void frame(byte[] bytes, int offset, int length) {
      long nowNs = context.monotonicNs();
      try {
        if (DataFrame.isData(bytes, offset, length) || Request.opensV2(bytes, offset, length)) {
          client.close();
        } else if (!asked) {
          asked = true;
          askedNs = nowNs;
          upsets = clock.upsets();
          client.send(new Reply.AskTime(nowNs).encode());
        } else if (Request.decode(bytes, offset, length) instanceof Request.Time time) {
          take(time, nowNs);
          client.close();
        }
      } catch (WireException damaged) {
        client.close();
      }
    }

    private void take(Request.Time time, long nowNs) {
      long halfTripNs = (nowNs - askedNs) / 2;
      if (time.clusterId().equals(clusterId)
          && time.stampNs() == askedNs
          && time.errorNs() <= Protocol.MAX_ERROR_NS - halfTripNs) {
        Witness witness =
            new Witness(
                time.nowNs() + halfTripNs,
                time.errorNs() + halfTripNs,
                time.measuredErrorNs() + halfTripNs,
                time.process() == 0);
        long process = time.process() == 0 ? askedNs : time.process();
        forgetSpoiled();
        Answer old = answersByProcess.get(process);
        boolean isOldBetter =
            old != null
                && old.witness.measuredErrorNs() < witness.measuredErrorNs()
                && old.witness.after(nowNs - old.atNs).agreesWith(witness);
        answersByProcess.putLast(process, isOldBetter ? old : new Answer(witness, nowNs, upsets));
        if (answersByProcess.size() > MOST_KEPT) {
          answersByProcess.pollFirstEntry();
        }
      }
    }

    @Override
    public void closed() {
      // Nothing is kept about a connection.
    }
  }
}
