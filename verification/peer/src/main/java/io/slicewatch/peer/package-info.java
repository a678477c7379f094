/** Tallyfin's rules on Kafka and Flink, fed and checked by the same load generator. */
@NullMarked
package io.slicewatch.peer;

import org.jspecify.annotations.NullMarked;
