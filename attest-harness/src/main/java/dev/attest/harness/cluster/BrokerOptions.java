package dev.attest.harness.cluster;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What all brokers of a cluster have in common.
 *
 * @param fsync whether each append is synced; required unless the brokers are in separate failure domains
 * @param properties broker properties that override the defaults
 */
public record BrokerOptions(boolean fsync, Map<String, String> properties, String classPath, List<String> jvmOptions) {

    /** Returns the bundled brokers with fsync and a heap of at most 1 GiB. */
    public static BrokerOptions createDefault() {
        return new BrokerOptions(
                true,
                Map.of(),
                Installation.getBrokerLibraryDirectory() + "/*",
                List.of("-Xms256m", "-Xmx1g", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20"));
    }

    /** Returns options for short tests: no fsync, and JVMs that spend little CPU on compilation and collection. */
    public static BrokerOptions createForTests() {
        return createDefault()
                .withFsync(false)
                .withJvmOptions(List.of("-Xms256m", "-Xmx768m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    }

    public BrokerOptions withFsync(boolean enabled) {
        return new BrokerOptions(enabled, properties, classPath, jvmOptions);
    }

    /** In {@code value}, a cluster replaces {@code {port}} with the broker's port, {@code {id}} with its ID, and {@code {default}} with the value that {@link BrokerNode} would set. */
    public BrokerOptions withProperty(String name, String value) {
        Map<String, String> extended = new TreeMap<>(properties);
        extended.put(name, value);
        return new BrokerOptions(fsync, extended, classPath, jvmOptions);
    }

    public BrokerOptions withClassPath(String value) {
        return new BrokerOptions(fsync, properties, value, jvmOptions);
    }

    public BrokerOptions withJvmOptions(List<String> value) {
        return new BrokerOptions(fsync, properties, classPath, value);
    }
}
