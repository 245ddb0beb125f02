package com.stagecast.relay.server.join;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.stagecast.relay.api.wire.Enrolment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/** The files that a member of the registry hands on to joined servers, as it has them in use. */
public record PublicFiles(Supplier<Enrolment.File> clusterToml, Supplier<Enrolment.File> jwks, Path authorityFile) {
    /** A member does not need this one itself, so it may be missing. */
    Enrolment.File authority() {
        try {
            long changedMs = Files.getLastModifiedTime(authorityFile).toMillis();
            return new Enrolment.File(Files.readString(authorityFile, ISO_8859_1), changedMs);
        } catch (IOException e) {
            return new Enrolment.File("", 0);
        }
    }
}
