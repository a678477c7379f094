package io.slicewatch.cluster.runtime;

import java.util.function.LongSupplier;

/** Schedules a task again each time that it has run. */
public final class RepeatingTimer implements Context.Timer {
  private final Context context;
  private final LongSupplier pausesNs;
  private final Runnable task;
  private Context.Timer next;

  public RepeatingTimer(Context context, LongSupplier pausesNs, Runnable task) {
    this.context = context;
    this.pausesNs = pausesNs;
    this.task = task;
    this.next = context.schedule(pausesNs.getAsLong(), this::run);
  }

  private void run() {
    next = context.schedule(pausesNs.getAsLong(), this::run);
    task.run();
  }

  @Override
  public void cancel() {
    next.cancel();
  }
}
