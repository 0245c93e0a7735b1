package dev.attest.faults.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.objectstore.ObjectStore;
import dev.attest.objectstore.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectoryStoreTest extends ObjectStoreContract {
    @TempDir
    Path directory;

    @Override
    ObjectStore getStore() {
        return ObjectStores.openStore(ObjectStores.parseUri("file://" + directory + "/store"));
    }

    @Test
    void onlyTheOwnerCanReadAnObject() throws IOException {
        putBytes("a/x", createBytes(1));

        assertThat(Files.getPosixFilePermissions(directory.resolve("store/a/x")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void theDirectoryCanBeASymbolicLink() throws IOException {
        Files.createSymbolicLink(directory.resolve("store"), Files.createDirectory(directory.resolve("target")));
        putBytes("a/x", createBytes(1));

        assertThat(getStore().listObjects("")).containsOnlyKeys("a/x");
    }

    @Test
    void aKeyCannotLeaveTheDirectory() {
        assertThatThrownBy(() -> putBytes("../x", createBytes(1))).hasMessageContaining("is outside");
    }

    @ParameterizedTest
    @CsvSource({
        "/directory, no supported scheme",
        "gs://bucket, no supported scheme",
        "file://directory, no absolute path",
        "file:directory, no absolute path",
        "s3:///prefix, names no bucket",
        "s3://127.0.0.1:8333/bucket, names no bucket",
        "s3://key:secret@bucket/prefix, has credentials",
        "s3://bucket/prefix?token=secret, a query",
        "s3://key:a/secret@bucket/prefix, credentials",
        "s3a://key:a/secret@bucket/prefix, credentials",
        "file://key:a/secret@host/directory, credentials",
        "s3://bucket/a secret, malformed"
    })
    void anUnusableUriIsRefusedWithoutItsSecret(String text, String cause) {
        assertThatThrownBy(() -> ObjectStores.parseUri(text))
                .hasMessageContaining(cause)
                .hasMessageNotContaining("secret");
    }
}
