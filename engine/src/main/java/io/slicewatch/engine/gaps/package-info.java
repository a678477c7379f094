/**
 * Reasoning about <em>hidden</em> events, which may have happened but were never accepted. A
 * <em>world</em> is one way that an instance could be. Start at {@code Doubts}.
 */
@NullMarked
package io.slicewatch.engine.gaps;

import org.jspecify.annotations.NullMarked;
