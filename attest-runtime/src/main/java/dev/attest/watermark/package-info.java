/**
 * Carries the tasks' promises to the coordinator, and its watermarks back ({@code journal/watermark-transport.md}). A lost,
 * repeated or stale message, or a second coordinator, costs time only.
 */
@NullMarked
package dev.attest.watermark;

import org.jspecify.annotations.NullMarked;
