package io.slicewatch.testing;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Method;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  interface Marked {
    @KnownBug("X1")
    void always();

    @KnownBug(value = "X2", always = false)
    void sometimes();
  }

  @Test
  void aFailureIsASkipThatNamesTheBug() throws NoSuchMethodException {
    Method method = Marked.class.getMethod("always");
    assertThatThrownBy(() ->
            ExpectedFailure.expect(
                () -> {
                  throw new AssertionError("wrong verdict");
                },
                method))
        .isInstanceOf(TestAbortedException.class)
        .hasMessageContainingAll("X1", "wrong verdict");
  }

  @Test
  void aCrashIsNotTheKnownBug() throws NoSuchMethodException {
    Method method = Marked.class.getMethod("sometimes");
    assertThatThrownBy(() ->
            ExpectedFailure.expect(
                () -> {
                  throw new IllegalStateException();
                },
                method))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aPassFailsUnlessTheBugDependsOnTiming() throws NoSuchMethodException {
    Method always = Marked.class.getMethod("always");
    Method sometimes = Marked.class.getMethod("sometimes");
    assertThatThrownBy(() -> ExpectedFailure.expect(() -> null, always))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("X1 no longer shows");
    assertThatCode(() -> ExpectedFailure.expect(() -> null, sometimes)).doesNotThrowAnyException();
  }
}
