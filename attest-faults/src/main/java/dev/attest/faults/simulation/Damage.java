package dev.attest.faults.simulation;

import java.util.List;
import java.util.stream.Stream;

/** One operation on one part of the stored data. {@link DamageGenerator} chooses its time, partitions and offsets. */
record Damage(Operation operation, Target target) {
    enum Operation {
        /** An election loses the tail. A disk returns to an earlier state. */
        TRUNCATE(8),
        /** Retention or {@code DeleteRecords} removes the start. */
        TRIM(2),
        /** A topic is deleted, and later created again. Transactional IDs and group offsets expire. A disk is lost. */
        DELETE(3),
        /** An election loses nothing confirmed. That of a transaction coordinator can tear a transaction. */
        ELECT(2),
        /** Another client appends a second child of a commit, or text. */
        APPEND(1),
        ADD_PARTITION(1),
        /** Another cluster has the control records, the outputs, the committed input at lower offsets, and an empty changelog. */
        MIRROR(1);

        final int weight;

        Operation(int weight) {
            this.weight = weight;
        }
    }

    enum Target {
        OUTPUT,
        INPUT,
        /** The topics of repartition stages and imports. */
        MANAGED,
        CHANGELOG,
        CONTROL,
        HEARTBEAT,
        TRANSACTION_STATE,
        CONSUMER_OFFSETS,
        DISK
    }

    static final List<Damage> ALL = Stream.of(Operation.values())
            .flatMap(operation -> Stream.of(Target.values()).map(target -> new Damage(operation, target)))
            .filter(Damage::isDefined)
            .toList();

    /** Returns the kinds whose names, such as {@code TRUNCATE_OUTPUT}, match {@code regex}. */
    static List<Damage> selectKinds(String regex) {
        List<Damage> kinds =
                ALL.stream().filter(damage -> damage.toString().matches(regex)).toList();
        if (kinds.isEmpty()) {
            throw new IllegalArgumentException(regex + " matches none of " + ALL);
        }
        return kinds;
    }

    /** Returns whether the kind breaks an assumption in a way that a worker under load need not notice in time. */
    boolean needsCheckpoints() {
        return operation == Operation.APPEND || operation == Operation.ADD_PARTITION;
    }

    private boolean isDefined() {
        return switch (operation) {
            case TRUNCATE, DELETE -> true;
            case TRIM -> target.compareTo(Target.HEARTBEAT) <= 0;
            case ELECT -> target.compareTo(Target.TRANSACTION_STATE) <= 0;
            case APPEND -> target == Target.CHANGELOG;
            case ADD_PARTITION, MIRROR -> target == Target.INPUT;
        };
    }

    @Override
    public String toString() {
        return operation + "_" + target;
    }
}
