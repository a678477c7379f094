/** Relays Kafka topics. Only this package uses Kafka's classes. */
@NullMarked
package io.slicewatch.feeds.kafka;

import org.jspecify.annotations.NullMarked;
