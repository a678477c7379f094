package io.slicewatch.cluster.runtime;

/** Schedules a task again each time that it has run. */
final class RepeatingTimer implements Context.Timer {
  private final Context context;
  private final long periodNs;
  private final Runnable task;
  private Context.Timer next;

  RepeatingTimer(Context context, long periodNs, Runnable task) {
    this.context = context;
    this.periodNs = periodNs;
    this.task = task;
    this.next = context.schedule(periodNs, this::run);
  }

  private void run() {
    next = context.schedule(periodNs, this::run);
    task.run();
  }

  @Override
  public void cancel() {
    next.cancel();
  }
}
