package dev.attest;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.attest.protocol.ExclusiveClaim;
import dev.attest.protocol.PassedBarrier;
import dev.attest.protocol.PendingBarrier;
import dev.attest.protocol.SessionClaim;
import dev.attest.protocol.VerifiedState;
import dev.attest.protocol.Verifier;
import dev.attest.store.CommittedRecord;
import dev.attest.store.TaskStore;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The structural rules that the promises and the simulation depend on. {@code PackageCycleTest} forbids cycles. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.attest");

    @Test
    void onlyTheCommitterAndTheChangelogReaderConstructCommittedRecords() {
        noClasses()
                .that()
                .doNotHaveFullyQualifiedName("dev.attest.commit.Transaction")
                .and()
                .doNotHaveFullyQualifiedName("dev.attest.changelog.CommitReader")
                .should()
                .callConstructorWhere(describe(
                        "the target is CommittedRecord",
                        call -> call.getTargetOwner().isEquivalentTo(CommittedRecord.class)))
                .check(CLASSES);
    }

    @Test
    void onlyTheProtocolAppliesCommits() {
        noClasses()
                .that()
                .resideOutsideOfPackage("dev.attest.protocol")
                .should()
                .callMethod(TaskStore.class, "apply", CommittedRecord.class)
                .check(CLASSES);
    }

    @Test
    void eachProofOfTheProtocolIsConstructedOnlyByItsStep() {
        Map.of(
                        ExclusiveClaim.class,
                        SessionClaim.class,
                        PendingBarrier.class,
                        ExclusiveClaim.class,
                        PassedBarrier.class,
                        PendingBarrier.class,
                        VerifiedState.class,
                        Verifier.class)
                .forEach((proof, step) -> noClasses()
                        .that()
                        .doNotHaveFullyQualifiedName(step.getName())
                        .should()
                        .callConstructorWhere(describe(
                                "the target is " + proof.getSimpleName(),
                                call -> call.getTargetOwner().isEquivalentTo(proof)))
                        .check(CLASSES));
    }

    @Test
    void onlyTheKafkaLogCallsKafkaClients() {
        noClasses()
                .that()
                .resideOutsideOfPackage("dev.attest.log.kafka..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("org\\.apache\\.kafka\\.clients\\..*\\.(Kafka)?(Admin|AdminClient|Consumer|Producer)")
                .check(CLASSES);
    }

    @Test
    void stateMachinesTakeTimeAndRandomnessFromOutside() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        "..audit..",
                        "..changelog..",
                        "..commit..",
                        "..control..",
                        "..execution..",
                        "dev.attest.protocol..",
                        "..membership..",
                        "..placement..",
                        "..task..")
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(UUID.class, "randomUUID")
                .check(CLASSES);
    }
}
