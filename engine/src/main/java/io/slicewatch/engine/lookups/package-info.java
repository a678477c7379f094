/**
 * Look-ups, which give an event fields of an earlier one before a rule sees it. That earlier event
 * is its <em>origin</em>, and adding the fields is a <em>join</em>. The <em>stamped</em> match is
 * the origin that the events' times point to, which a race or a gap may make the wrong one. Start
 * at {@link io.slicewatch.engine.lookups.Lookups}.
 */
@NullMarked
package io.slicewatch.engine.lookups;

import org.jspecify.annotations.NullMarked;
