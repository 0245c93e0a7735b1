package dev.attest.program;

import org.jspecify.annotations.Nullable;

/** User code failed, or produced a record that cannot be written. The failed call has had no effect. */
public final class ProcessingException extends RuntimeException {
    private static final int MAX_CAUSE_LENGTH = 500;

    private final transient @Nullable RecordId record;

    /** Describes a failure outside any record, such as that of a factory. */
    public ProcessingException(String message, @Nullable Throwable cause) {
        super(message, cause);
        record = null;
    }

    public ProcessingException(RecordId record, Throwable cause) {
        super("processing failed for " + record + ": " + describeCause(cause), cause);
        this.record = record;
    }

    /** Halts the task until another version of the application runs. */
    public static ProcessingException createRefusal(String reason) {
        return new ProcessingException(reason, new IllegalStateException(reason));
    }

    /** Returns a description of bounded length, since a message can quote a whole record. */
    public static String describeCause(Throwable cause) {
        String text = cause.toString();
        return text.substring(0, Math.min(text.length(), MAX_CAUSE_LENGTH));
    }

    public @Nullable RecordId getRecord() {
        return record;
    }

    /** Returns whether the store must be opened again, and nothing staged may be committed. */
    public boolean isStoreInterrupted() {
        return getCause() instanceof InterruptedStoreException || getCause() instanceof CallTimeoutException;
    }
}
