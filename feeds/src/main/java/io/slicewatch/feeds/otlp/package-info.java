/** Receives OpenTelemetry's logs and spans, and relays them to a cluster. See journal/otlp.md. */
@NullMarked
package io.slicewatch.feeds.otlp;

import org.jspecify.annotations.NullMarked;
