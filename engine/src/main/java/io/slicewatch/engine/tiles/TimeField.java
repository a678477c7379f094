package io.slicewatch.engine.tiles;

/** A time, of 8 bytes, that the rows of one kind have at an offset in their values. */
public record TimeField(long kind, int offset) {}
