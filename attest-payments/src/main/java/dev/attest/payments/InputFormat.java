package dev.attest.payments;

import java.util.Locale;

/** A deviation from plain JSON that the job can accept. One value can have several. */
public enum InputFormat {
    /** A zero byte and a schema ID of 4 bytes precede the JSON. */
    SCHEMA_REGISTRY,

    /** The payment is the {@code payload} of an object whose only other field is {@code schema}. */
    CONNECT,

    /** The payment is the content of a JSON string. */
    JSON_STRING,

    /** The amount is a string, or the fields are named {@code paymentId} and {@code amountMinor}. */
    PROTOBUF_JSON,

    /** The amount is an integer below 2^53 in magnitude that is written with a fraction or an exponent. */
    INTEGRAL_DOUBLE,

    /**
     * Valid JSON that release 0.4.0 rejected: an unpaired surrogate in an unknown field's name, an envelope inside a string, or a
     * long fraction. A task needs this format only if it {@linkplain InputFormats#isStrict is strict}.
     */
    UNUSUAL_JSON,

    /**
     * A new merchant's key is a JSON object or string, or has a schema registry's prefix. It is compared exactly, like any other. A
     * task needs this format only {@linkplain InputFormats#refusesWrappedKeys beside one that wraps values}, and unless it is strict.
     */
    WRAPPED_KEY;

    /** Returns the name for {@code --input-format}. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
