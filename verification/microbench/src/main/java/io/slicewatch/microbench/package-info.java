/** JMH benchmarks of single parts. {@code verification/microbench/run} builds and runs them. */
@NullMarked
package io.slicewatch.microbench;

import org.jspecify.annotations.NullMarked;
