package io.slicewatch.cluster.services;

import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.engine.NewerFormatException;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an exception in work that can be done again from stopping its node. Such work is a function
 * of the logs, so the same exception would stop every node that took it over, at every start.
 */
public final class Bugs {
  private static final Logger LOG = LoggerFactory.getLogger(Bugs.class);

  private Bugs() {}

  /** Runs some work, and tells whether it was finished. If not, distrust what it was changing. */
  public static boolean finishes(Context context, Runnable work) {
    try {
      work.run();
      return true;
    } catch (RuntimeException | StackOverflowError e) {
      survive(context, e);
      return false;
    }
  }

  /** Logs what was thrown. A failed disk, and data of a later release, still stop the node. */
  public static void survive(Context context, Throwable thrown) {
    switch (thrown) {
      case UncheckedIOException disk -> throw disk;
      case NewerFormatException newer -> throw newer;
      default -> {
        context.survivesBug(thrown);
        LOG.error("{} met an error in Slicewatch. Report this bug", context.self(), thrown);
      }
    }
  }
}
