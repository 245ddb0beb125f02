package com.stagecast.relay.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks a test, or a class of them, that depends on the machine's clock or scheduler: it waits, or uses threads,
 * sockets or processes. {@code ./stagecast test} leaves it out, and {@code ./stagecast test all} runs it.
 */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
@Tag(RealTime.TAG)
public @interface RealTime {
    String TAG = "real-time";
}
