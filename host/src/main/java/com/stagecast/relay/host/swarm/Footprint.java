package com.stagecast.relay.host.swarm;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** An experiment: lists a client's own objects, so that the processor can be made to fetch them all at once. */
final class Footprint {
    private static final Set<String> HOT = Set.of(("LinkedDevice LinkDirection LinkModel DelayLine Phone Visit Ear Excuses"
                    + " FrameCheck Who Playout ListenerMachine Lines Line Gate Sequencer Failover SleepWatch"
                    + " PeerClock AudioKeys Usher Search Locator ArrayList SplittableRandom")
            .split(" "));
    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return Arrays.stream(type.getDeclaredFields())
                    .filter(field -> !Modifier.isStatic(field.getModifiers()))
                    .filter(field -> !field.getType().isPrimitive() && field.trySetAccessible())
                    .toList();
        }
    };

    private Footprint() {}

    static Object[] of(Object root) {
        List<Object> found = new ArrayList<>(List.of(root));
        for (int i = 0; i < found.size(); i++) {
            Object owner = found.get(i);
            for (Field field : FIELDS.get(owner.getClass())) {
                try {
                    Object part = field.get(owner);
                    if (part != null
                            && (part instanceof byte[] || HOT.contains(part.getClass().getSimpleName()))
                            && found.stream().noneMatch(known -> known == part)) {
                        found.add(part);
                    }
                } catch (IllegalAccessException e) {
                    throw new AssertionError(e);
                }
            }
        }
        return found.toArray();
    }

    /** The result only keeps the reads from being compiled away. */
    static int fetch(Object[] objects) {
        int strings = 0;
        for (Object object : objects) {
            strings += object instanceof String ? 1 : 0;
        }
        return strings;
    }
}
