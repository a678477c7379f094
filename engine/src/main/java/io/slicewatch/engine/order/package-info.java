/**
 * From events in any order to the trace's order: a {@link io.slicewatch.engine.order.Router} makes
 * a batch for each range of positions, and that range's {@link io.slicewatch.engine.order.Inbox}
 * holds, sorts and applies them.
 */
@NullMarked
package io.slicewatch.engine.order;

import org.jspecify.annotations.NullMarked;
