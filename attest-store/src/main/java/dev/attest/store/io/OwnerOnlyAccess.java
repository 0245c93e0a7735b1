package dev.attest.store.io;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps other local users from reading state, on file systems with POSIX permissions. */
final class OwnerOnlyAccess {
    private static final Logger LOG = LoggerFactory.getLogger(OwnerOnlyAccess.class);
    private static final Set<PosixFilePermission> DIRECTORY = PosixFilePermissions.fromString("rwx------");
    private static final Set<PosixFilePermission> FILE = PosixFilePermissions.fromString("rw-------");

    private OwnerOnlyAccess() {}

    static FileAttribute<?>[] getDirectoryAttributes(Path directory) {
        return getAttributes(directory, DIRECTORY);
    }

    static FileAttribute<?>[] getFileAttributes(Path file) {
        return getAttributes(file, FILE);
    }

    /** Removes the permissions of group and others from {@code root} and all below it. Follows only a link at the root. */
    static void restrictTree(Path root) throws IOException {
        if (!isSupported(root)) {
            return;
        }
        List<IOException> refusals = new ArrayList<>();
        Files.walkFileTree(root.toRealPath(), new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                return visitFile(directory, attributes);
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                try {
                    restrictPath(file);
                } catch (IOException e) {
                    return visitFileFailed(file, e);
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) {
                if (!(failure instanceof NoSuchFileException)) {
                    refusals.add(failure);
                }
                return FileVisitResult.CONTINUE;
            }
        });
        // A volume can belong to another user, or have fixed permissions. The state is usable all the same.
        if (!refusals.isEmpty()) {
            LOG.warn(
                    "Other users may be able to read {} path(s) in {}: {}",
                    refusals.size(),
                    root,
                    refusals.get(0).toString());
        }
    }

    private static void restrictPath(Path path) throws IOException {
        PosixFileAttributes attributes =
                Files.readAttributes(path, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        Set<PosixFilePermission> permissions = attributes.permissions();
        if (!attributes.isSymbolicLink() && permissions.retainAll(DIRECTORY)) {
            Files.setPosixFilePermissions(path, permissions);
        }
    }

    private static FileAttribute<?>[] getAttributes(Path path, Set<PosixFilePermission> permissions) {
        return isSupported(path)
                ? new FileAttribute<?>[] {PosixFilePermissions.asFileAttribute(permissions)}
                : new FileAttribute<?>[0];
    }

    private static boolean isSupported(Path path) {
        return path.getFileSystem().supportedFileAttributeViews().contains("posix");
    }
}
