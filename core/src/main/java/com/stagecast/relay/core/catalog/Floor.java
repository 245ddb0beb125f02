package com.stagecast.relay.core.catalog;

/**
 * Who may speak in a room.
 *
 * @param grant the catalog version at which the floor last changed hands, which fenced every earlier grant
 * @param speaker empty if the floor is free
 * @param pending whether the barrier is still to pass; until it has, nobody is admitted
 */
public record Floor(long grant, String speaker, boolean pending) {
    public static final Floor FREE = new Floor(0, "", false);

    public boolean isHeldBy(String participant) {
        return !pending && !speaker.isEmpty() && speaker.equals(participant);
    }
}
