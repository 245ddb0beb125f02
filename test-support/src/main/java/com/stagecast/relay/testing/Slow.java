package com.stagecast.relay.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;

/**
 * Marks a simulated test, or a class of them, that computes for long, such as a sweep over seeds or a large audience.
 * {@code ./stagecast test} leaves it out, as it does all of system-tests, and {@code ./stagecast test simulated} runs it.
 */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
public @interface Slow {}
