/**
 * Reasoning about events whose clocks cannot tell which came first. It stands above the rows, and
 * only reads them.
 */
@NullMarked
package io.slicewatch.engine.races;

import org.jspecify.annotations.NullMarked;
