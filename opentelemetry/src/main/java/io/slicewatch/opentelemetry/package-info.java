/** Causal tags and trace IDs by way of OpenTelemetry. */
@NullMarked
package io.slicewatch.opentelemetry;

import org.jspecify.annotations.NullMarked;
