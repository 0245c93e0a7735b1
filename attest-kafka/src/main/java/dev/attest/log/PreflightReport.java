package dev.attest.log;

import java.util.List;

/**
 * What a Kafka cluster lacks for one application.
 *
 * @param problems each missing version, topic, setting and ACL
 * @param warnings risks that a worker only logs
 */
public record PreflightReport(List<String> problems, List<String> warnings) {}
