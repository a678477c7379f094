/** The rule language: parser, checks, compiler and explanations. */
@NullMarked
package io.slicewatch.rules;

import org.jspecify.annotations.NullMarked;
