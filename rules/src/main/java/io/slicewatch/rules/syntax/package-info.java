/** From the text of rule files to checked rules: lexer, parser, shorthands and checks. */
@NullMarked
package io.slicewatch.rules.syntax;

import org.jspecify.annotations.NullMarked;
