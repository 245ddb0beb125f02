package com.stagecast.relay.raft;

import java.lang.reflect.Field;

/** Reads what Ratis has no call for. Its version is pinned, so a field that is missing fails every test. */
final class Internals {
    private Internals() {}

    static Object field(Object owner, String name) throws ReflectiveOperationException {
        return field(owner.getClass(), owner, name);
    }

    static Object field(Class<?> declarer, Object owner, String name) throws ReflectiveOperationException {
        Field field = declarer.getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }
}
