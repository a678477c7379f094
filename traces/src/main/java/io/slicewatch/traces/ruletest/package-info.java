/** Tests of rules: scripts of events, waits and expected verdicts, run on virtual time. */
@NullMarked
package io.slicewatch.traces.ruletest;

import org.jspecify.annotations.NullMarked;
