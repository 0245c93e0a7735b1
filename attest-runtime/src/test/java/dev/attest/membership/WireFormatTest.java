package dev.attest.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.control.ControlRecord;
import dev.attest.control.WireWriter;
import dev.attest.control.WorkerId;
import dev.attest.runtime.Speed;
import dev.attest.runtime.Stall;
import dev.attest.store.FeatureLevel;
import dev.attest.store.TransferProgress;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.TaggedFields;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class WireFormatTest {
    private static final ProbedTask PROBED_TASK = new ProbedTask(7, List.of(1), List.of(1, 65));
    private static final WorkerId WORKER = new WorkerId(new UUID(1, 2), new UUID(3, 4));
    private static final String WORKER_HEX = "0100000000000000020000000000000003000000000000000400000000000000";
    private static final CopyReport COPY = CopyReport.createWithoutStall(
            5, PhaseName.RUNNING, 6, -1, 7, new Verdict(Verdict.Kind.REPLAY, "r"), true, 8, 9);
    private static final Heartbeat HEARTBEAT = createHeartbeat(List.of(COPY));

    private static final Heartbeat TAGGED_HEARTBEAT = new Heartbeat(
            WORKER,
            10,
            Heartbeat.State.LEAVING,
            11,
            new Heartbeat.Details(
                    "n",
                    "z",
                    2,
                    List.of(COPY.withStall(new Stall(Stall.Cause.INPUT_UNREACHABLE, "d", 3))),
                    new Reachability(List.of(1), List.of(2))),
            0);

    private static Heartbeat createHeartbeat(List<CopyReport> copies) {
        return new Heartbeat(
                WORKER,
                10,
                Heartbeat.State.LEAVING,
                11,
                new Heartbeat.Details("n", "z", 2, copies, Reachability.UNKNOWN),
                0);
    }

    @Test
    void speedAndComparedTasksSurviveEncoding() {
        SpeedReport speed = new SpeedReport(new Speed(10, 20_000), false, true, 1_500, 40_000);
        Heartbeat heartbeat = new Heartbeat(
                WORKER,
                10,
                Heartbeat.State.ACTIVE,
                0,
                new Heartbeat.Details("n", "z", 2, List.of(COPY), Reachability.UNKNOWN, 0, speed),
                0);
        LeaderHeartbeat leaderHeartbeat =
                new LeaderHeartbeat(List.of(WORKER), 1, 2, 0, 3, List.of(PROBED_TASK), 0, List.of(8, 9));

        assertThat(Heartbeat.decode(heartbeat.encode())).isEqualTo(heartbeat);
        assertThat(LeaderHeartbeat.decode(leaderHeartbeat.encode())).isEqualTo(leaderHeartbeat);
    }

    @Test
    void heartbeatMatchesFormatVersion1() {
        byte[] expected = HexFormat.of()
                .parseHex("01" + WORKER_HEX + "140216" + "01016e017a04" + "010a060c010e" + "01020172" + "021012");

        assertThat(Heartbeat.decode(expected)).isEqualTo(HEARTBEAT);
    }

    @Test
    void leaderHeartbeatMatchesFormatVersion1() {
        LeaderHeartbeat leaderHeartbeat = new LeaderHeartbeat(List.of(WORKER), 1, 2, 0, 3, List.of(), 0, List.of());
        byte[] expected = HexFormat.of().parseHex("0101" + WORKER_HEX + "020406");

        assertThat(LeaderHeartbeat.decode(new ControlRecord.LeaderHeartbeatRecord(expected)))
                .isEqualTo(leaderHeartbeat);
    }

    @Test
    void leaderHeartbeatHoldsTermInUpperHalfOfLastInteger() {
        LeaderHeartbeat leaderHeartbeat = new LeaderHeartbeat(List.of(WORKER), 1, 2, 1, 3, List.of(), 0, List.of());
        byte[] expected = HexFormat.of().parseHex("0101" + WORKER_HEX + "0204" + "8680808020");

        assertThat(LeaderHeartbeat.decode(new ControlRecord.LeaderHeartbeatRecord(expected)))
                .isEqualTo(leaderHeartbeat);
    }

    @Test
    void heartbeatWithLongReasonsFitsDefaultMessageSize() {
        CopyReport copy = CopyReport.createWithoutStall(
                2047,
                PhaseName.HALTED,
                Long.MAX_VALUE,
                -1,
                0,
                new Verdict(Verdict.Kind.HALT, "\u20ac".repeat(5_000)),
                false,
                Long.MAX_VALUE,
                Long.MAX_VALUE);

        assertThat(createHeartbeat(Collections.nCopies(
                                2048,
                                copy.withStall(new Stall(Stall.Cause.HALTED, "\u20ac".repeat(300), Long.MAX_VALUE))))
                        .encode())
                .hasSizeLessThan(1_000_000);
    }

    @Test
    void pendingWarmUpIsTaggedInVersion2() {
        CopyReport standby = CopyReport.createWithoutStall(3, PhaseName.STANDBY, 10, 0, 0, null, false, 0, 0);
        Heartbeat heartbeat = createHeartbeat(List.of(standby.withWarmUpPending(true)));

        assertThat(Heartbeat.decode(heartbeat.encode())).isEqualTo(heartbeat);
    }

    @Test
    void heartbeatCarriesTheProgressOfATransfer() {
        Heartbeat heartbeat = createHeartbeat(List.of(COPY.withTransfer(new TransferProgress(30, 20, 10))));

        assertThat(Heartbeat.decode(heartbeat.encode())).isEqualTo(heartbeat);
    }

    @Test
    void rejectsTruncatedHeartbeats() {
        byte[] bytes = TAGGED_HEARTBEAT.encode();
        for (int length = 0; length < bytes.length; length++) {
            byte[] prefix = Arrays.copyOf(bytes, length);
            assertThatThrownBy(() -> Heartbeat.decode(prefix)).isInstanceOf(CorruptionException.class);
        }
    }

    @Test
    void mutatedHeartbeatsDecodeOrFailCleanly() {
        Random random = new Random(1);
        int rejectedCount = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] bytes = TAGGED_HEARTBEAT.encode();
            for (int i = random.nextInt(4); i >= 0; i--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            }
            try {
                Heartbeat.decode(bytes);
            } catch (CorruptionException | UnsupportedFormatException e) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(1_000, 19_000);
    }

    @Test
    void taggedFieldsMatchFormatVersion2() {
        String version1 = "01" + WORKER_HEX + "140216" + "01016e017a04" + "010a060c010e" + "01020172" + "021012";
        String fields = "0207010a0201640602" + "040401020104";
        byte[] expected = HexFormat.of().parseHex("02" + version1.substring(2) + "02" + fields);

        assertThat(TAGGED_HEARTBEAT.encode()).isEqualTo(expected);
        assertThat(Heartbeat.decode(expected)).isEqualTo(TAGGED_HEARTBEAT);
        assertThat(Heartbeat.decode(HexFormat.of().parseHex("02" + version1.substring(2) + "03" + fields + "7001ff")))
                .as("with an unknown optional field")
                .isEqualTo(TAGGED_HEARTBEAT);
    }

    @Test
    void leaderHeartbeatHoldsProbedTasks() {
        LeaderHeartbeat expected = new LeaderHeartbeat(
                List.of(WORKER),
                1,
                2,
                0,
                3,
                List.of(PROBED_TASK, new ProbedTask(8, List.of(), List.of())),
                0,
                List.of());

        assertThat(LeaderHeartbeat.decode(expected.encode())).isEqualTo(expected);
    }

    @Test
    void probedTasksOfAnOlderCoordinatorNameNoBrokers() {
        WireWriter writer = new WireWriter(FeatureLevel.LEVEL_4.getFormatVersion());
        writer.writeTagged(
                TaggedFields.Tag.createOptional(1),
                field -> field.writeList(List.of(7), task -> field.writeLong(task)));
        byte[] payload = writer.writeList(List.of(WORKER), writer::writeWorker)
                .writeLong(1)
                .writeLong(2)
                .writeLong(3)
                .toByteArray();

        assertThat(LeaderHeartbeat.decode(new ControlRecord.LeaderHeartbeatRecord(payload))
                        .probedTasks())
                .containsExactly(new ProbedTask(7, List.of(), List.of()));
    }
}
