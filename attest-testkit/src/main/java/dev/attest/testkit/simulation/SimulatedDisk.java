package dev.attest.testkit.simulation;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory disk with its page cache. Each simulated process uses it through its own {@link #mount}. The other
 * methods act from outside, at once and durably. Thread-safe.
 */
public final class SimulatedDisk {
    private final SplittableRandom random;
    private final DirectoryNode root;
    private final List<SimulatedFileSystem> mounts = new ArrayList<>();
    private long capacityBytes = Long.MAX_VALUE;

    public SimulatedDisk(long seed) {
        this(seed, new DirectoryNode());
    }

    private SimulatedDisk(long seed, DirectoryNode root) {
        this.random = new SplittableRandom(seed);
        this.root = root;
    }

    /** Returns the file system as a new process sees it. */
    public synchronized SimulatedFileSystem mount() {
        mounts.removeIf(SimulatedFileSystem::isKilled);
        SimulatedFileSystem mount = new SimulatedFileSystem(this);
        mounts.add(mount);
        return mount;
    }

    /** Kills every mount, then loses, reorders and tears unsynced writes, creations, renames and deletions. */
    public synchronized void losePower() {
        mounts.forEach(SimulatedFileSystem::kill);
        root.losePower(random);
    }

    /** Returns an unmounted copy, whose unsynced data is still unsynced. {@code seed} decides its power losses. */
    public synchronized SimulatedDisk copy(long seed) {
        return new SimulatedDisk(seed, root.copy(new IdentityHashMap<>()));
    }

    /** Makes appends fail once the files hold {@code capacityBytes}. */
    public synchronized void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public synchronized boolean isCapacityLimited() {
        return capacityBytes < Long.MAX_VALUE;
    }

    public synchronized long getUsedBytes() {
        return collectFiles().values().stream().mapToLong(FileNode::getLength).sum();
    }

    /** Returns the absolute paths of all files, sorted. */
    public synchronized List<Path> listFiles() {
        return List.copyOf(collectFiles().keySet());
    }

    public synchronized byte[] readFile(Path file) {
        if (findNode(file) instanceof FileNode node) {
            return node.copyContent();
        }
        throw new IllegalArgumentException(file + " is not a file");
    }

    /** Creates {@code file} and its parents, or replaces its content, which open readers then see. */
    public synchronized void writeFile(Path file, byte[] content) {
        if (findNode(file) instanceof FileNode node) {
            node.replaceContent(content);
            return;
        }
        DirectoryNode directory = root;
        for (int index = 0; index < file.getNameCount(); index++) {
            String name = file.getName(index).toString();
            if (!directory.getEntries().containsKey(name)) {
                boolean isLast = index == file.getNameCount() - 1;
                directory.change(null, name, isLast ? new FileNode(content.clone()) : new DirectoryNode());
                directory.sync();
            }
            if (directory.getEntries().get(name) instanceof DirectoryNode child) {
                directory = child;
            }
        }
    }

    /** Removes a file, or a directory with its content, if it exists. */
    public synchronized void remove(Path path) {
        DiskNode node = findNode(path);
        if (node != null && findNode(path.getParent()) instanceof DirectoryNode parent) {
            parent.change(path.getFileName().toString(), null, node);
            parent.sync();
        }
    }

    /** Returns the node at {@code path}; a null path is the root. */
    @Nullable
    DiskNode findNode(@Nullable Path path) {
        DiskNode node = root;
        for (int index = 0; path != null && index < path.getNameCount(); index++) {
            node = node instanceof DirectoryNode directory
                    ? directory.getEntries().get(path.getName(index).toString())
                    : null;
        }
        return node;
    }

    long getFreeBytes() {
        return isCapacityLimited() ? Math.max(0, capacityBytes - getUsedBytes()) : capacityBytes;
    }

    int drawLength(int maximum) {
        return random.nextInt(maximum + 1);
    }

    boolean isLocked(Path lockFile) {
        return mounts.stream().anyMatch(mount -> mount.holdsLock(lockFile));
    }

    private SortedMap<Path, FileNode> collectFiles() {
        SortedMap<Path, FileNode> files = new TreeMap<>();
        collectFiles(Path.of("/"), root, files);
        return files;
    }

    private static void collectFiles(Path path, DiskNode node, Map<Path, FileNode> files) {
        if (node instanceof DirectoryNode directory) {
            directory.getEntries().forEach((name, child) -> collectFiles(path.resolve(name), child, files));
        } else {
            files.put(path, (FileNode) node);
        }
    }
}
