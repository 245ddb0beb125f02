package com.stagecast.relay.control.ops;

/** A {@link Read} or a {@link Write}, which is answered with an {@code A}. */
@SuppressWarnings("UnusedTypeParameter") // it ties each request to the type of its answer
public sealed interface Request<A> permits Read, Write {}
