package dev.attest.worker;

import dev.attest.changelog.CommittedInputSearch;
import dev.attest.config.ConfigurationException;
import dev.attest.control.AdmissionPreview;
import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord.Member;
import dev.attest.control.Definition;
import dev.attest.control.FirstStartOptions;
import dev.attest.control.RegistrationContext;
import dev.attest.control.WorkerId;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.program.Program;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Scheduling;
import dev.attest.runtime.WorkerSettings;
import dev.attest.snapshot.EarlierSnapshots;
import dev.attest.snapshot.SnapshotService;
import dev.attest.store.FeatureLevel;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Gives the checks of a starting worker their inputs, for the worker itself and for a preflight. */
public record WorkerAdmission(
        WorkerSettings settings,
        Program program,
        FirstStartOptions firstStart,
        SnapshotService snapshots,
        Clock clock) {

    /** Throws {@link ConfigurationException} if the settings forbid the feature level that the program needs. */
    RegistrationContext createContext(
            Log log,
            WorkerId worker,
            Supplier<UUID> nonces,
            Supplier<List<Integer>> localPartitions,
            BooleanSupplier olderWorkerCheck,
            Scheduling scheduling) {
        Member member = new Member(
                worker, settings.workerName(), settings.maxFeatureLevel().getNumber(), Definition.fromProgram(program));
        FeatureLevel minLevel = program.getMinFeatureLevel();
        if (!settings.maxFeatureLevel().isAtLeast(minLevel)) {
            throw new ConfigurationException("max.feature.level is " + member.maxLevel()
                    + ", but this application needs at least " + minLevel.getNumber());
        }
        String changelog = program.getTopics().getChangelog();
        return new RegistrationContext(
                member,
                nonces,
                taskCount -> new CommittedInputSearch(log, changelog, taskCount, scheduling),
                taskCount -> new CommittedInputSearch(
                        log, changelog, taskCount, scheduling, program::listInputsWithOtherHash),
                localPartitions,
                minLevel,
                olderWorkerCheck,
                firstStart,
                clock,
                snapshots.getSettings().store() == null
                        ? null
                        : new EarlierSnapshots(snapshots, settings.applicationId())::findSnapshot);
    }

    /** Returns what would keep a worker with an empty disk from running tasks or taking snapshots. See {@link AdmissionPreview}. */
    public List<String> findProblems(
            Log log, LogDescription description, Set<String> absentTopics, BlockingScheduling scheduling) {
        List<String> problems = new ArrayList<>();
        findStoreProblem().ifPresent(problems::add);
        Topics topics = program.getTopics();
        try (ControlReader control = absentTopics.contains(topics.getControl().topic())
                        ? null
                        : new ControlReader(log, topics.getControl(), scheduling);
                OlderWorkerCheck olderWorkers = control == null
                                || absentTopics.contains(topics.getHeartbeat().topic())
                        ? null
                        : new OlderWorkerCheck(log, topics, program.getMinFeatureLevel(), control, scheduling)) {
            RegistrationContext context = createContext(
                    log,
                    new WorkerId(UUID.randomUUID(), UUID.randomUUID()),
                    UUID::randomUUID,
                    List::of,
                    () -> olderWorkers == null || olderWorkers.poll(),
                    scheduling);
            Optional.ofNullable(
                            new AdmissionPreview(log, program, description, absentTopics, control, context, scheduling)
                                    .findObjection())
                    .ifPresent(problems::add);
        } catch (ConfigurationException e) {
            problems.add(String.valueOf(e.getMessage()));
        }
        return problems;
    }

    private Optional<String> findStoreProblem() {
        URI uri = snapshots.getSettings().store();
        try {
            if (uri != null) {
                new EarlierSnapshots(snapshots, settings.applicationId()).checkStore(uri);
            }
            return Optional.empty();
        } catch (IOException | IllegalArgumentException e) {
            return Optional.of("The snapshot store " + uri + " is unusable: " + e.getMessage());
        }
    }
}
