/** What an engine runs: rule versions as tables, their routes, and compiled expressions. */
@NullMarked
package io.slicewatch.rules.program;

import org.jspecify.annotations.NullMarked;
