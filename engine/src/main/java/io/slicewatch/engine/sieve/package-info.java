/**
 * Takes the steps that cannot bear on a verdict, which are nearly all, without sorting them by time
 * or searching them for races. Start at {@link io.slicewatch.engine.sieve.Sieve}.
 */
@NullMarked
package io.slicewatch.engine.sieve;

import org.jspecify.annotations.NullMarked;
