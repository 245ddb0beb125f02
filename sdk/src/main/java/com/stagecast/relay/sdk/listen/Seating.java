package com.stagecast.relay.sdk.listen;

/**
 * Where a listener sits.
 *
 * @param server the name of its voice server
 * @param generation of its assignment to the cell, which rises with each join that a directory commits
 */
public record Seating(String server, String cell, long generation) {}
