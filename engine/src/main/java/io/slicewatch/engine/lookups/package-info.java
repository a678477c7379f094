/** Look-ups, which give an event fields of an earlier one before a rule sees it. */
@NullMarked
package io.slicewatch.engine.lookups;

import org.jspecify.annotations.NullMarked;
