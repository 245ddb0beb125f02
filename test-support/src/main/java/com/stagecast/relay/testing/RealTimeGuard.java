package com.stagecast.relay.testing;

import java.lang.management.ManagementFactory;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Fails a test that makes a thread or waits, however deep in the product, unless it is marked as {@link RealTime}. */
public final class RealTimeGuard implements InvocationInterceptor {
    private static final String REMEDY = ", so it depends on real time. Run it in the simulation, or mark it @RealTime";

    /** Where this thread has made others. The JDK asks for a child's value in the new thread's constructor. */
    private static final ThreadLocal<List<Throwable>> THREADS_MADE = new InheritableThreadLocal<>() {
        @Override
        protected List<Throwable> childValue(List<Throwable> parents) {
            parents.add(new Throwable("the thread was made here"));
            return new ArrayList<>();
        }
    };

    @Override
    public <T> T interceptTestClassConstructor(
            Invocation<T> step, ReflectiveInvocationContext<Constructor<T>> call, ExtensionContext context)
            throws Throwable {
        return guard(step, context);
    }

    @Override
    public void interceptBeforeAllMethod(
            Invocation<Void> step, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        guard(step, context);
    }

    @Override
    public void interceptBeforeEachMethod(
            Invocation<Void> step, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        guard(step, context);
    }

    @Override
    public void interceptTestMethod(
            Invocation<Void> step, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        guard(step, context);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> step, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        guard(step, context);
    }

    private static <T> T guard(Invocation<T> step, ExtensionContext context) throws Throwable {
        if (context.getTags().contains(RealTime.TAG)) {
            return step.proceed();
        }
        List<Throwable> threadsMade = new ArrayList<>();
        long waitsBefore = waits();
        THREADS_MADE.set(threadsMade);
        T result;
        try {
            result = step.proceed();
        } finally {
            THREADS_MADE.remove();
        }
        if (!threadsMade.isEmpty()) {
            throw new AssertionError("this test makes a thread" + REMEDY, threadsMade.get(0));
        }
        if (waits() != waitsBefore && runsAlone(context)) {
            throw new AssertionError("this test sleeps or waits" + REMEDY);
        }
        return result;
    }

    /** A test that runs beside others may wait for a library's lock. In the quick suite all run alone. */
    private static boolean runsAlone(ExtensionContext context) {
        return !context.getConfigurationParameter("junit.jupiter.execution.parallel.enabled", Boolean::parseBoolean)
                .orElse(false);
    }

    private static long waits() {
        return ManagementFactory.getThreadMXBean()
                .getThreadInfo(Thread.currentThread().getId())
                .getWaitedCount();
    }
}
