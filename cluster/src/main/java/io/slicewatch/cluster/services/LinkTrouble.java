package io.slicewatch.cluster.services;

import io.slicewatch.cluster.runtime.Message;

/** What an actor and its own node's agent say to each other about a link to another node. */
public sealed interface LinkTrouble extends Message {
  /** From a log to its own agent: the other copy's messages have had a pause. */
  record Stumbled(int node) implements LinkTrouble {}

  /** The answer to {@link Stumbled}, if the fault seems to be this node's own. */
  record OwnLinksAreSlow() implements LinkTrouble {}

  /** From an actor to its own agent: it has had no answer from another node for seconds. */
  record Unheard(int node) implements LinkTrouble {}
}
