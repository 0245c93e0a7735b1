package dev.attest.config;

/** A setting of the application, of a topic or of the Kafka cluster is invalid or unsafe. Retrying does not help. */
public final class ConfigurationException extends RuntimeException {
    public ConfigurationException(String message) {
        super(message);
    }

    public ConfigurationException(String message, Throwable cause) {
        super(message, cause);
    }
}
