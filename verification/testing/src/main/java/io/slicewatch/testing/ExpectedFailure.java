package io.slicewatch.testing;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Runs the tests that are marked with {@link KnownBug}. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    expect(test, call.getExecutable());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    expect(test, call.getExecutable());
  }

  static void expect(Invocation<@Nullable Void> test, Method method) throws Throwable {
    KnownBug bug = method.getAnnotation(KnownBug.class);
    try {
      test.proceed();
    } catch (Throwable failure) {
      if (!bug.failure().isInstance(failure)) {
        throw failure;
      }
      throw new TestAbortedException("known bug " + bug.value() + ": " + failure, failure);
    }
    if (bug.always()) {
      throw new AssertionError(
          "Bug " + bug.value() + " no longer shows. Remove @KnownBug, and its known issue.");
    }
  }
}
