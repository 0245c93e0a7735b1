package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.testkit.simulation.DiskFault;
import dev.attest.testkit.simulation.DiskFault.Operation;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Crashes inside disk operations, I/O errors, and damaged, old, cloned and lost disks. */
record DiskFaults(Environment environment, Fleet fleet, FaultSchedule schedule) {
    private static final Pattern PARTITION_NUMBER = Pattern.compile("\\d+");

    void crashInOperation(Machine machine) {
        double probability = 1.0 / (1 + getScheduler().drawLogUniform(50));
        FaultSchedule.applyToProcess(
                machine,
                process -> process.getFileSystem().setFault((operation, path) -> {
                    if (operation != Operation.READ && getScheduler().drawChance(probability)) {
                        environment.recorder().note("crash in " + operation, process.getName() + ": " + path);
                        throw process.createCrash(getScheduler().drawChance(0.7));
                    }
                }));
    }

    /** Fails one kind of operation, or all kinds: once, or with some probability for a while. */
    void failOperations(Machine machine) {
        List<Operation> all = List.of(Operation.values());
        List<Operation> failing =
                getScheduler().drawChance(0.5) ? all : List.of(getScheduler().drawElement(all));
        double probability = 1.0 / (1 + getScheduler().drawLogUniform(30));
        boolean isIsolated = getScheduler().drawChance(0.7);
        FaultSchedule.applyToProcess(machine, process -> {
            SimulatedFileSystem fileSystem = process.getFileSystem();
            fileSystem.setFault((operation, path) -> {
                if (failing.contains(operation) && getScheduler().drawChance(probability)) {
                    environment.recorder().note("I/O error in " + operation, process.getName() + ": " + path);
                    process.getObserver().markDiskFault();
                    if (isIsolated) {
                        fileSystem.setFault(DiskFault.NONE);
                    }
                    throw new IOException("Input/output error");
                }
            });
            schedule.undoLater(() -> fileSystem.setFault(DiskFault.NONE));
        });
    }

    /** The disk stays full across restarts. */
    void fillDisk(Machine machine) {
        SimulatedDisk device = machine.getDisk().device();
        device.setCapacityBytes(device.getUsedBytes() + getScheduler().drawLogUniform(20_000));
        markDiskFault(machine);
        schedule.undoLater(() -> device.setCapacityBytes(Long.MAX_VALUE));
    }

    /** Flips a bit in, truncates, removes or overwrites a task's file, also under a running process. */
    void damageFile(Machine machine) {
        StateDisk disk = machine.getDisk();
        List<Path> files = disk.device().listFiles().stream()
                .filter(file -> file.getNameCount() > StateDisk.DIRECTORY.getNameCount() + 1
                        && !file.startsWith(StateDisk.DIRECTORY.resolve("set-aside")))
                .toList();
        if (files.isEmpty() || !disk.foreignPartitions().isEmpty()) {
            return;
        }
        Path file = getScheduler().drawElement(files);
        byte[] content = disk.device().readFile(file);
        int position = getScheduler().getRandom().nextInt(Math.max(1, content.length));
        disk.damagedPartitions().add(getPartition(file));
        markDiskFault(machine);
        environment.recorder().note("file damaged", file.toString());
        switch (content.length == 0 ? 0 : getScheduler().getRandom().nextInt(5)) {
            case 0 -> disk.device().remove(file);
            case 1 -> disk.device().writeFile(file, Arrays.copyOf(content, position));
            case 2 ->
                disk.device()
                        .writeFile(file, disk.device().readFile(getScheduler().drawElement(files)));
            default -> {
                content[position] = (byte)
                        (content[position] ^ (1 << getScheduler().getRandom().nextInt(Byte.SIZE)));
                disk.device().writeFile(file, content);
            }
        }
    }

    void rollBackLater(Machine machine) {
        StateDisk snapshot = takeSnapshot(machine);
        schedule.injectLater(3 * schedule.drawDurationMs(), () -> machine.replaceDisk(snapshot));
    }

    /** Two workers then run with the same directory ID. */
    void cloneDisk(Machine machine) {
        getScheduler().drawElement(fleet.machines()).replaceDisk(takeSnapshot(machine));
    }

    void loseDisk(Machine machine) {
        machine.replaceDisk(StateDisk.createEmpty(environment.drawSeed()));
    }

    private StateDisk takeSnapshot(Machine machine) {
        if (!machine.getDisk().foreignPartitions().isEmpty()) {
            // Only the original foreign disk is ever replaced.
            return StateDisk.createEmpty(environment.drawSeed());
        }
        StateDisk snapshot = machine.getDisk().copy(environment.drawSeed());
        snapshot.device().losePower();
        return snapshot;
    }

    private static void markDiskFault(Machine machine) {
        WorkerProcess process = machine.getProcess();
        if (process != null) {
            process.getObserver().markDiskFault();
        }
    }

    private static int getPartition(Path file) {
        Matcher matcher = PARTITION_NUMBER.matcher(
                StateDisk.DIRECTORY.relativize(file).getName(0).toString());
        if (!matcher.find()) {
            throw new IllegalStateException(file + " is not in a task directory");
        }
        return Integer.parseInt(matcher.group());
    }

    private Scheduler getScheduler() {
        return environment.scheduler();
    }
}
