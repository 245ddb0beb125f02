package com.stagecast.relay.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps a command from destroying what is in the file that it was told to write. An empty file, a pipe or a device has nothing to lose. */
public final class OutputFiles {
    public static final String OVERWRITE_HELP = "Replace the file if it exists.";

    private OutputFiles() {}

    /** To be asked before the work, so that a mistake costs none of it, and again just before writing. */
    public static void requireFree(Path file, boolean overwrite) throws IOException {
        if (Files.isDirectory(file) || !Files.isDirectory(file.toAbsolutePath().resolveSibling(""))) {
            throw new IllegalArgumentException(file + " is not the name of a file in a folder that exists");
        }
        if (!overwrite && holdsData(file)) {
            throw new IllegalArgumentException(file + " exists. Name another file, or add --overwrite");
        }
    }

    /** For what scripts write again and again under one name: copies what is there to NAME.~N~, and says so. */
    public static Path keepingFormer(Path file) throws IOException {
        if (holdsData(file)) {
            Path former;
            int number = 0;
            do {
                former = file.resolveSibling(file.getFileName() + ".~" + ++number + "~");
            } while (Files.exists(former));
            Files.copy(file, former);
            System.err.println("The former " + file + " is kept as " + former + ".");
        }
        return file;
    }

    /** Whether it is to be written to, and never replaced. Standard output may be a file that the shell has opened for us. */
    public static boolean isStream(Path file) {
        return file.startsWith("/dev/stdout") || (Files.exists(file) && !Files.isRegularFile(file));
    }

    public static boolean holdsData(Path file) throws IOException {
        return !isStream(file) && Files.exists(file) && Files.size(file) > 0;
    }
}
