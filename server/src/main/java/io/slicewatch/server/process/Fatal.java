package io.slicewatch.server.process;

import io.slicewatch.cluster.map.Release;
import io.slicewatch.engine.NewerFormatException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the node at once. Carrying on after a broken invariant or a failed sync could lose data.
 */
public final class Fatal {
  private static final int EXIT_STATUS = 3;
  private static final int REFUSED_STATUS = 2;
  private static final Logger LOG = LoggerFactory.getLogger(Fatal.class);

  /** A cause that is no bug, so that its message says all and it has no stack trace. */
  public static final class Explained extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Whether the same would happen at every start, until an operator has acted. */
    private final boolean isFinal;

    public Explained(String message, boolean isFinal) {
      super(message, null, false, false);
      this.isFinal = isFinal;
    }
  }

  private Fatal() {}

  public static void stop(String what, Throwable cause) {
    if (cause instanceof NewerFormatException
        || cause instanceof Release.UnsupportedLevelException
        || (cause instanceof Explained explained && explained.isFinal)) {
      refuse(String.valueOf(cause.getMessage()));
    }
    try {
      LOG.error("Stopping the node: {}", what, cause);
    } finally {
      Runtime.getRuntime().halt(EXIT_STATUS);
    }
  }

  /** Stops a node that its operator must put right, with the status that asks for no restart. */
  public static void refuse(String why) {
    try {
      LOG.error("Stopping the node: {}", why);
    } finally {
      Runtime.getRuntime().halt(REFUSED_STATUS);
    }
  }
}
