/**
 * The values and interfaces that the engine's parts share. The engine runs rules over ordered
 * events, with no I/O. Start at {@code rows.Engine}, which puts the parts together.
 */
@NullMarked
package io.slicewatch.engine;

import org.jspecify.annotations.NullMarked;
