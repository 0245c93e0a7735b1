package dev.attest.cli.worker;

import dev.attest.config.AttestConfig;
import dev.attest.log.kafka.RelocatedClasses;
import dev.attest.store.memory.MemoryLimit;
import java.lang.invoke.MethodHandles;
import net.jpountz.lz4.LZ4Factory;

/** Runs a worker's slowest class initializers on a spare core while the command line is parsed (journal/start-up.md). */
public final class Preloader extends Thread {
    private Preloader() {
        super("attest-preload");
    }

    public static void startIfCoreIsSpare() {
        if (Runtime.getRuntime().availableProcessors() > 1) {
            new Preloader().start();
        }
    }

    @Override
    public void run() {
        try {
            // AttestConfig also starts the logger.
            MethodHandles.publicLookup().ensureInitialized(AttestConfig.class);
            for (Class<?> type : RelocatedClasses.SLOWEST) {
                MethodHandles.publicLookup().ensureInitialized(type);
            }
        } catch (IllegalAccessException e) {
            throw new AssertionError(e);
        }
        MemoryLimit.readProcessLimitBytes();
        LZ4Factory.fastestInstance();
    }
}
