package dev.attest.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProducerFenceTest {
    @ParameterizedTest
    @CsvSource({
        "old-0_17,false,false,true",
        "old-7f3c0a52-9d1e-4b6a-8c21-5e0f4d7a9b13-2,false,false,true",
        "old-writer,true,false,true",
        "writer,true,true,true",
        "writer,true,false,false",
        "old-gateway,false,true,false",
        "old-eu-0_17,true,true,false"
    })
    void fencesOnlyProducersOfTheGroup(String id, boolean writesOutput, boolean writesOffsets, boolean expected) {
        assertThat(ProducerFence.isOldProducer(id, "old", List.of("o", "old", "old-eu"), writesOutput, writesOffsets))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "old-new-7f3c0a52-9d1e-4b6a-8c21-5e0f4d7a9b13,true",
        "hidden-7f3c0a52-9d1e-4b6a-8c21-5e0fa77e5732,true",
        "old-7f3c0a52-9d1e-4b6a-8c21-5e0f4d7a9b13,false"
    })
    void recognizesSessionsOfAnyApplication(String id, boolean expected) {
        assertThat(ProducerFence.isSession(id, Set.of("old-new-import"))).isEqualTo(expected);
    }

    @Test
    void probeOfAWorkerIsNoOldProducer() {
        assertThat(ProducerFence.isSession("new-ac2ed7da-9ba7-0f53-1ee5-53b1a77e5730-probe-d7e2dd0bAPTUSJC", Set.of()))
                .isTrue();
    }
}
