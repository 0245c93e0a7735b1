package dev.attest.log.kafka;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import org.apache.kafka.common.utils.Time;
import org.junit.jupiter.api.Test;

/** No timeout of the Kafka log can use the wall clock. */
class ClockRulesTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.attest.log");

    @Test
    void onlyRecordTimestampsComeFromTheWallClock() {
        noClasses()
                .that()
                .haveNameNotMatching(".*\\.Appender")
                .should()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .check(CLASSES);
    }

    @Test
    void clientsThatCannotTakeAnotherClockAreNotUsed() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .haveNameMatching("org\\.apache\\.kafka\\.clients\\..*\\.(Kafka)?(Admin|AdminClient|Consumer|Producer)")
                .check(CLASSES);
    }

    @Test
    void kafkaClassesDoNotGetTheWallClock() {
        noClasses().should().accessField(Time.class, "SYSTEM").check(CLASSES);
    }
}
