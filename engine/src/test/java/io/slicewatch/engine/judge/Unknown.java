package io.slicewatch.engine.judge;

/**
 * A stretch in which a binding may have had any number of events, with any fields.
 *
 * @param triggers a bit for each trigger that they may have
 * @param isLoss whether they were never accepted, and so are taken to overflow nothing
 */
public record Unknown(long triggers, Range time, boolean isLoss) {}
