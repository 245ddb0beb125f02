package com.stagecast.relay.testing;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Runs a test that is marked as a {@link KnownIssue}. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        expect(call.getExecutable().getAnnotation(KnownIssue.class).value(), test);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(test, call, context);
    }

    static void expect(String reason, Invocation<Void> test) throws Throwable {
        try {
            test.proceed();
        } catch (AssertionError failure) {
            if (String.valueOf(failure.getMessage()).contains(reason)) {
                throw new TestAbortedException("known issue: " + reason, failure);
            }
            throw failure;
        }
        throw new AssertionError("this test now passes: remove @KnownIssue, and its line in the known issues");
    }
}
