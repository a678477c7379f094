/** A causal tag, as a header gives it. One that is missing or damaged orders nothing. */
export type Tag = string | Buffer | null | undefined;

/** One source of events. Make one for each process or worker thread. */
export class Emitter {
  /**
   * `events` are the types that it emits, as the rules name them. Their rules wait for it. With
   * `cluster`, as HOST:PORT[,HOST:PORT...], it sends there itself and needs no agent.
   */
  constructor(
    source: string,
    options: { events: string[]; spoolDir?: string; bufferBytes?: number; cluster?: string; credentials?: string },
  );

  /**
   * Writes an event to the spool. It returns false if that was dropped, which is a gap. With
   * `cluster`, in a worker thread, it blocks until the source is watched or is 2 s old.
   */
  emit(
    event: string,
    fields: Record<string, string | number | bigint | boolean>,
    options?: { after?: Tag; trace?: string },
  ): boolean;

  /** Gives a causal tag that follows every event so far, and a received tag if given one. */
  tag(after?: Tag): string;

  /** Tells whether the cluster has heard of this source, and so waits for its events. */
  isWatched(): boolean;

  /** Resolves to `isWatched()`, as soon as that is true or the time has passed. */
  waitUntilWatched(timeoutMs?: number): Promise<boolean>;

  /** How often `emit` gave true and false, and what keeps events from the cluster, or ''. */
  stats(): { emitted: number; dropped: number; watched: boolean; problem: string };

  /**
   * Ends the source, as the end of the process does. An agent sends what is left. With `cluster`
   * this blocks until that is sent. It returns false, and warns, if events may never arrive.
   */
  close(timeoutMs?: number): boolean;
}
