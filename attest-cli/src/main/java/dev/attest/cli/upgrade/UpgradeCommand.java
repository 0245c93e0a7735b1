package dev.attest.cli.upgrade;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlRecord.Member;
import dev.attest.control.ControlWriter;
import dev.attest.control.UpgradeStatus;
import dev.attest.control.WorkerId;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.placement.ClusterStatus;
import dev.attest.placement.ClusterStatusReader;
import dev.attest.recovery.RunningWorkerCheck;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "upgrade",
        description =
                "Shows the feature level and the workers that a change waits for, holds the level, or removes workers.")
public final class UpgradeCommand implements Runnable {
    enum Action {
        SHOW,
        HOLD,
        RELEASE,
        REMOVE
    }

    @Parameters(
            index = "0",
            arity = "0..1",
            paramLabel = "ACTION",
            description = "show (the default), hold, release or remove.")
    Action action = Action.SHOW;

    @Parameters(index = "1..*", paramLabel = "WORKER", description = "For remove: the name or ID of a stopped worker.")
    List<String> workerNames = new ArrayList<>();

    @Option(names = "--absent", description = "For remove: every worker that is not running.")
    boolean selectsAllAbsent;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    private final BlockingScheduling scheduling = new BlockingScheduling();

    @Override
    public void run() {
        int selectorCount = (selectsAllAbsent ? 1 : 0) + (workerNames.isEmpty() ? 0 : 1);
        if (selectorCount != (action == Action.REMOVE ? 1 : 0)) {
            throw new IllegalArgumentException(
                    "remove takes either workers or --absent, and the other actions neither");
        }
        AttestConfig config = connection.createReachableConfig();
        Topics topics = Topics.createInternal(config.getApplicationId());
        List<WorkerId> liveWorkers = listLiveWorkers(config);
        try (Log log = action == Action.SHOW
                        ? KafkaLog.connect(config, topics.applicationId())
                        : KafkaLog.connectForWriting(config, topics);
                ControlReader control = new ControlReader(log, topics.getControl(), scheduling)) {
            readToEnd(control);
            applyAction(control, new ControlWriter(log, topics.getControl()), liveWorkers);
            control.requestEnd();
            readToEnd(control);
            printStatus(control, liveWorkers);
        }
    }

    private void applyAction(ControlReader control, ControlWriter writer, List<WorkerId> liveWorkers) {
        switch (action) {
            case SHOW -> {}
            case HOLD -> {
                if (control.getFeatureLevel() == FeatureLevel.LATEST) {
                    throw new IllegalStateException("the feature level is already " + FeatureLevel.LATEST.getNumber()
                            + ", and never decreases");
                }
                if (!control.getFeatureLevel().isAtLeast(FeatureLevel.MINIMUM)) {
                    throw new IllegalStateException(
                            "feature level " + control.getFeatureLevel().getNumber()
                                    + " cannot be held, because this release runs no task below level "
                                    + FeatureLevel.MINIMUM.getNumber());
                }
                writer.append(new ControlRecord.LevelHold()).join();
            }
            case RELEASE ->
                writer.appendTombstone(new ControlRecord.LevelHold()).join();
            case REMOVE -> removeMembers(selectAbsentMembers(control.getRoster().listMembers(), liveWorkers), writer);
        }
    }

    private void removeMembers(List<Member> members, ControlWriter writer) {
        List<WorkerId> workers = members.stream().map(Member::worker).toList();
        RunningWorkerCheck.findRunningWorker(
                        writer.log(), connection.createConfig().getApplicationId(), workers::contains, scheduling)
                .ifPresent(worker -> {
                    throw new IllegalStateException(
                            "worker " + worker + " is running, but its heartbeats were delayed. No worker was removed");
                });
        members.forEach(member -> writer.appendTombstone(member).join());
    }

    private List<Member> selectAbsentMembers(List<Member> members, List<WorkerId> liveWorkers) {
        List<Member> absent = members.stream()
                .filter(member -> !liveWorkers.contains(member.worker()))
                .toList();
        for (String name : workerNames) {
            if (absent.stream().noneMatch(member -> hasName(member, name))) {
                throw new IllegalArgumentException("worker " + name + " is running or unknown; the absent workers are "
                        + absent.stream().map(Member::getDisplayName).toList());
            }
        }
        return absent.stream()
                .filter(member -> selectsAllAbsent || workerNames.stream().anyMatch(name -> hasName(member, name)))
                .toList();
    }

    private static boolean hasName(Member member, String name) {
        return member.getShortId().equals(name)
                || (!name.isEmpty() && member.name().equals(name));
    }

    private static void printStatus(ControlReader control, List<WorkerId> liveWorkers) {
        UpgradeStatus status = UpgradeStatus.create(control);
        System.out.println("Feature level: " + status.featureLevel());
        status.pendingChanges().forEach(System.out::println);
        for (Member member : control.getRoster().listMembers()) {
            System.out.println("Worker " + member.getDisplayName() + ": "
                    + (liveWorkers.contains(member.worker()) ? "running" : "absent") + ", up to level "
                    + member.maxLevel());
        }
    }

    private static List<WorkerId> listLiveWorkers(AttestConfig config) {
        try (Log log = KafkaLog.connect(config, config.getApplicationId())) {
            return ClusterStatusReader.readStatus(log, config.getApplicationId())
                    .orElseThrow(() ->
                            new ConfigurationException("application " + config.getApplicationId() + " does not exist"))
                    .workers()
                    .stream()
                    .map(ClusterStatus.Worker::id)
                    .toList();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while reading the heartbeats", e);
        }
    }

    private void readToEnd(ControlReader control) {
        scheduling.waitUntil("the end of the control topic", () -> {
            control.poll(partition -> {});
            String fault = control.getFault();
            if (fault != null) {
                throw new LogException(fault, null);
            }
            return control.isCaughtUp();
        });
    }
}
