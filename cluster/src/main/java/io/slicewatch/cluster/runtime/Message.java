package io.slicewatch.cluster.runtime;

/**
 * What actors send to each other: a public record of primitives, strings, enums, collections, byte
 * arrays and other records. Nobody changes a message or its arrays after it is sent, because local
 * delivery does not copy. Each kind has a line in {@code message-ids.txt}.
 *
 * <p>A message may be lost, or arrive very late, even after its sender has restarted. It is never
 * repeated or damaged. Messages between two actors keep their order unless a connection breaks.
 */
public interface Message {}
