package dev.attest.api;

/** A store or a topic that a processor or handler {@linkplain ApplicationBuilder#uses uses}. */
public sealed interface Resource permits StoreSpec, Topic {}
