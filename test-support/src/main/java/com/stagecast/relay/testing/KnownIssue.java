package com.stagecast.relay.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug, which the manual lists. The test asserts the right behaviour, and runs as any other.
 * It is reported as skipped while it fails for the bug's own reason. It fails the build if it passes, or fails otherwise.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownIssue {
    /** Text that the failing assertion's message holds, such as the description given to AssertJ's {@code as}. */
    String value();
}
