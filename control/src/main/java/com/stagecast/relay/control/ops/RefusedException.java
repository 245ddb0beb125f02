package com.stagecast.relay.control.ops;

/** Ends a request before it has changed anything. */
public final class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Problem problem;

    public RefusedException(Problem problem, String message) {
        super(message, null, false, false);
        this.problem = problem;
    }

    public static RefusedException notFound(String kind, String name) {
        return new RefusedException(Problem.NOT_FOUND, "there is no " + kind + " \"" + name + "\"");
    }

    public <A> Answer.Failed<A> toAnswer() {
        return new Answer.Failed<>(problem, String.valueOf(getMessage()));
    }
}
