package dev.attest.log.kafka;

/** A reader, writer or appender, which its log closes. */
interface Client {
    void close();
}
