/**
 * The engine's insides. {@link io.slicewatch.engine.rows.RowEngine} takes blocks, {@code
 * MatchedBlock} finds their rows ahead of time, {@code Stepper} says what an event or a timer
 * means, and {@code Table} keeps the rows of one level of one rule.
 */
@NullMarked
package io.slicewatch.engine.rows;

import org.jspecify.annotations.NullMarked;
