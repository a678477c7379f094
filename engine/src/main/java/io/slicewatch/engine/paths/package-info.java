/**
 * Rules compiled for the sieve. Rules with the same keys form a {@link
 * io.slicewatch.engine.paths.RuleFamily} and share one row for each binding. All that rows on the
 * same path have in common is their {@link io.slicewatch.engine.paths.RowShape}, and {@link
 * io.slicewatch.engine.paths.Moves} takes a row from one shape to the next.
 */
@NullMarked
package io.slicewatch.engine.paths;

import org.jspecify.annotations.NullMarked;
