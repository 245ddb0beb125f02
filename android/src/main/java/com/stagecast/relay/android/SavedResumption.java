package com.stagecast.relay.android;

import static java.nio.charset.StandardCharsets.UTF_8;

import android.content.Context;
import android.util.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The newest resumption, in a file that is private to the app and is left out of its backups. Without one, or with a damaged one,
 * a join is only slower, so no failure here reaches the application.
 */
final class SavedResumption {
    private final Path file;

    SavedResumption(Context context) {
        file = context.getNoBackupFilesDir().toPath().resolve("stagecast-resumption");
    }

    String read() {
        try {
            return new String(Files.readAllBytes(file), UTF_8);
        } catch (IOException e) {
            return "";
        }
    }

    void write(String resumption) {
        try {
            Files.write(file, resumption.getBytes(UTF_8));
        } catch (IOException e) {
            Log.w("Stagecast", "Could not save the resumption", e);
        }
    }
}
