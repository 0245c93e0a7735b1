package dev.attest.cli.common;

import dev.attest.changelog.LogDamageException;
import dev.attest.config.ConfigurationException;
import dev.attest.log.LogException;
import dev.attest.log.PositionLostException;
import dev.attest.store.error.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.KafkaException;

/** The exit codes of every command, and the code for each error. */
public final class ExitCodes {
    public static final int SUCCESS = 0;
    public static final int FAILURE = 1;
    public static final int USAGE_ERROR = 2;

    private ExitCodes() {}

    /** Prints {@code error} and returns its exit code. Only an unexpected error gets a stack trace. */
    public static int reportError(Throwable error) {
        if (error instanceof CompletionException && error.getCause() != null) {
            return reportError(error.getCause());
        }
        boolean isUsageError = error instanceof ConfigurationException || error instanceof IllegalArgumentException;
        boolean isOperational = error instanceof LogException
                || error instanceof StoreException
                || error instanceof LogDamageException
                || error instanceof PositionLostException
                || error instanceof KafkaException
                || error instanceof IllegalStateException;
        if (isUsageError || isOperational) {
            System.err.println("attest: " + error.getMessage());
        } else if (error instanceof IOException || error instanceof UncheckedIOException) {
            System.err.println("attest: " + error);
        } else {
            error.printStackTrace(System.err);
        }
        return isUsageError ? USAGE_ERROR : FAILURE;
    }
}
