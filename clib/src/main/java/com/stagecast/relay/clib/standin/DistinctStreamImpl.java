package com.stagecast.relay.clib.standin;

import java.util.HashSet;
import org.teavm.classlib.java.util.stream.impl.TFilteringStreamImpl;
import org.teavm.classlib.java.util.stream.impl.TSimpleStreamImpl;

/** TeaVM's {@code distinct()} forgets what it has seen between the parts of a {@code concat} or a {@code flatMap}. */
public final class DistinctStreamImpl<T> extends TFilteringStreamImpl<T> {
    public DistinctStreamImpl(TSimpleStreamImpl<T> source) {
        super(source, new HashSet<T>()::add);
    }
}
