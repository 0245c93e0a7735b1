package dev.attest.faults.log;

import org.apache.kafka.common.Uuid;

/** A partition as a request names it. */
record TopicIndex(Uuid topicId, int partition) {}
