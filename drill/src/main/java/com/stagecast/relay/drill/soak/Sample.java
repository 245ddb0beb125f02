package com.stagecast.relay.drill.soak;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * One reading, and one line of a soak's samples file.
 *
 * @param subject a node's name, or {@link #LOAD} for a running total of what the clients did
 */
record Sample(int minute, String subject, String measure, long value) {
    static final String FILE = "samples.csv";
    static final String HEADER = "minute,subject,measure,value";
    static final String LOAD = "load";

    static List<Sample> readAll(Path folder) throws IOException {
        return Files.readAllLines(folder.resolve(FILE)).stream()
                .skip(1)
                .map(Sample::parse)
                .toList();
    }

    String toLine() {
        return minute + "," + subject + "," + measure + "," + value;
    }

    private static Sample parse(String line) {
        String[] fields = line.split(",", -1);
        if (fields.length != 4) {
            throw new IllegalArgumentException("not a line of " + FILE + ": " + line);
        }
        return new Sample(Integer.parseInt(fields[0]), fields[1], fields[2], Long.parseLong(fields[3]));
    }
}
