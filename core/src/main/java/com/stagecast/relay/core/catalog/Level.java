package com.stagecast.relay.core.catalog;

/** The level in force in a cell, or in the whole cluster if the cell's name is empty. */
public record Level(String cell, int number) implements Entry {
    public static final String CLUSTER = "";
}
