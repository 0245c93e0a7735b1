package dev.attest.store.set;

/** The growth of arrays whose final size is probably that of their predecessor. */
final class Capacities {
    /** Bounds the unused memory of a task whose rate has dropped. */
    private static final int MAX_GROWTH_FACTOR = 4;

    private Capacities() {}

    /** Returns the expected size of a successor. It falls slowly, because a backlog reaches a task in bursts. */
    static int predictSize(int size, int expectedSize) {
        return Math.max(size, expectedSize - expectedSize / 4);
    }

    /** Returns a capacity of at least {@code requiredSize}, on a series of few steps that ends at {@code expectedSize}. */
    static int chooseCapacity(int requiredSize, int expectedSize) {
        if (requiredSize > expectedSize) {
            return Math.addExact(requiredSize, requiredSize / 2);
        }
        int capacity = expectedSize;
        while (capacity / MAX_GROWTH_FACTOR > requiredSize) {
            capacity /= MAX_GROWTH_FACTOR;
        }
        return capacity;
    }
}
