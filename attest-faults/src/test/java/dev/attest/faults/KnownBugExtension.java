package dev.attest.faults;

import java.lang.reflect.Method;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link KnownBug}. The expected failure is reported as a skipped test. */
final class KnownBugExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
        requireFailure(
                invocation, method.getExecutable().getAnnotation(KnownBug.class).value());
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
        interceptTestMethod(invocation, method, context);
    }

    static void requireFailure(Invocation<Void> test, String expectedMessage) {
        try {
            test.proceed();
        } catch (Throwable failure) {
            if (Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                    .anyMatch(cause -> String.valueOf(cause.getMessage()).contains(expectedMessage))) {
                throw new TestAbortedException("known bug: " + expectedMessage, failure);
            }
            throw new AssertionError("the test failed without the known bug's message: " + expectedMessage, failure);
        }
        throw new AssertionError("the test passed: remove @KnownBug and the README's known issue");
    }
}
