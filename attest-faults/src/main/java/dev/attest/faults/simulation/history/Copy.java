package dev.attest.faults.simulation.history;

/** One worker's copy of one task. */
public record Copy(String workerName, int partition, StateDisk disk) {
    public boolean isDamaged() {
        return disk.damagedPartitions().contains(partition);
    }

    public boolean isForeign() {
        return disk.foreignPartitions().contains(partition);
    }

    @Override
    public String toString() {
        return "task " + partition + " on " + workerName;
    }
}
