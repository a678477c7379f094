package io.slicewatch.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behaviour, and fails because of a bug that is still open.
 *
 * <p>The test runs. Its failure is reported as a skip that names the bug. If it passes, it fails
 * the build, so that the mark and the README's known issue go with the fix.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's ID, as in the name of its file in {@code journal/bugs}. */
  String value();

  /** False where the bug shows only with some timings, so that a pass proves nothing. */
  boolean always() default true;

  /** What the bug throws. Anything else is another fault, and fails the build. */
  Class<? extends Throwable> failure() default AssertionError.class;
}
