/** Looks ahead of a rule that waits for an overdue source, for violations that cannot change. */
@NullMarked
package io.slicewatch.engine.scout;

import org.jspecify.annotations.NullMarked;
