package com.stagecast.relay.raft.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableTest {
    @TempDir
    Path folder;

    /** Only a folder's owner may change its mode, so trying would stop a member whose volume belongs to another user. */
    @Test
    void makesANewFolderPrivateAndLeavesTheModeOfOneThatExists() throws IOException {
        Path records = folder.resolve("node/registry");
        Durable.createPrivateDirectory(records);
        assertThat(Files.getPosixFilePermissions(records)).isEqualTo(PosixFilePermissions.fromString("rwx------"));

        Files.setPosixFilePermissions(records, PosixFilePermissions.fromString("rwxrwx---"));
        Durable.createPrivateDirectory(records);
        assertThat(Files.getPosixFilePermissions(records)).isEqualTo(PosixFilePermissions.fromString("rwxrwx---"));
    }
}
