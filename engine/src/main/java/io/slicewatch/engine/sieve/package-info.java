/**
 * Takes the steps that cannot bear on a verdict, which are nearly all, without sorting them by time
 * or searching them for races. Any other step is <em>eventful</em>, and goes to the engine. Start
 * at {@link io.slicewatch.engine.sieve.Sieve}.
 *
 * <p>The sieve works one <em>pass</em>, a stretch of event time, at a time. A <em>family</em> is a
 * set of rules, its <em>members</em>, that share one row for each key. The <em>rings</em> store
 * those rows. An <em>entrance</em> is the way by which one event type reaches one family, and a
 * <em>match</em> is one event with one entrance. Matches lie in arrays, in <em>runs</em> of one
 * entrance each. In this package a <em>position</em> is an index into those arrays, and a key is
 * named by its <em>head</em>, the position of its last match.
 */
@NullMarked
package io.slicewatch.engine.sieve;

import org.jspecify.annotations.NullMarked;
