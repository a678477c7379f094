/**
 * Judges verdicts against what really happened. It takes its expectations from the reference
 * interpreter and from the run's own record, and none from the code that it judges.
 */
@NullMarked
package io.slicewatch.simulator.oracle;

import org.jspecify.annotations.NullMarked;
