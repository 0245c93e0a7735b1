package dev.attest.faults.simulation.life;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Partitioning;
import dev.attest.api.Processor;
import dev.attest.api.StartPosition;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import dev.attest.faults.simulation.history.Coverage;
import dev.attest.testkit.simulation.Scheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.apache.kafka.common.serialization.Serdes;

/** A library job that counts the records of each key. Its versions add, migrate, roll back and drop stores and inputs. */
public final class CounterJob implements LifeJob {
    private static final KeyValueSpec<String, Long> COUNTS = createSpec("counts");
    private static final KeyValueSpec<String, Long> EXTRA = createSpec("extra");
    private static final KeyValueSpec<String, Long> INDEXES = createSpec("indexes");

    private final Scheduler scheduler;
    private final CounterLifeModel model;
    private final Set<String> inputsFromEnd = new HashSet<>();
    private final List<String> rolledBackInputs = new ArrayList<>();
    private CounterVersion version;

    public CounterJob(Scheduler scheduler, int taskCount, Coverage coverage) {
        this.scheduler = scheduler;
        model = new CounterLifeModel(taskCount, coverage);
        version = new CounterVersion(1, scheduler.drawChance(0.3), List.of(INPUT), Set.of());
        model.addVersion(version);
    }

    private static KeyValueSpec<String, Long> createSpec(String name) {
        return KeyValueSpec.of(name, Serdes.String(), Serdes.Long());
    }

    private static Topic<String, String> createTopic(String name) {
        return Topic.of(name, Serdes.String(), Serdes.String());
    }

    @Override
    public LifeModel getModel() {
        return model;
    }

    /** Lets {@code input} start after all records so far. */
    public void startAtEnd(String input) {
        inputsFromEnd.add(input);
        model.setStart(input);
    }

    @Override
    public List<String> listInputs() {
        return version.inputs();
    }

    @Override
    public String beginDeployment(String addedInput) {
        int countsVersion = version.countsVersion();
        boolean hasExtraStore = version.hasExtraStore();
        List<String> inputs = new ArrayList<>(version.inputs());
        Set<String> droppedNames = new TreeSet<>(version.droppedNames());
        int choice = scheduler.getRandom().nextInt(5);
        boolean isDrop = scheduler.drawChance(0.5);
        String kind;
        if (choice == 0) {
            countsVersion++;
            kind = "migrated store";
        } else if (choice <= 2) {
            hasExtraStore = !hasExtraStore;
            kind = hasExtraStore ? "added store" : isDrop ? "dropped store" : "rolled back store";
            droppedNames.remove(EXTRA.name());
            if (!hasExtraStore && isDrop) {
                droppedNames.add(EXTRA.name());
            }
        } else if (inputs.size() > 1) {
            kind = isDrop ? "dropped input" : "rolled back input";
            (isDrop ? droppedNames : rolledBackInputs).add(inputs.remove(1));
        } else if (!rolledBackInputs.isEmpty() && scheduler.drawChance(0.7)) {
            kind = "input added again";
            inputs.add(rolledBackInputs.remove(0));
        } else {
            inputs.add(addedInput);
            kind = scheduler.drawChance(0.5) ? "added input" : "added input with a start position";
            if (!kind.equals("added input")) {
                startAtEnd(addedInput);
            }
        }
        setVersion(new CounterVersion(countsVersion, hasExtraStore, List.copyOf(inputs), droppedNames));
        return kind;
    }

    /** An input that is added again would have unread records from before the erasure, whose order against it is undefined. */
    @Override
    public void addErasure(String key) {
        model.addErasure(key);
        rolledBackInputs.clear();
    }

    @Override
    public boolean forgetRemovedInputs() {
        rolledBackInputs.clear();
        return model.hasRemovedInput();
    }

    private void setVersion(CounterVersion next) {
        version = next;
        model.addVersion(next);
    }

    /** Only what a deployment has added can be rolled back. Anything else must be dropped. */
    @Override
    public boolean followAdvice(String refusal) {
        Set<String> droppedNames = new TreeSet<>(version.droppedNames());
        if (refusal.contains("store 'extra', which this worker does not define") && !version.hasExtraStore()) {
            droppedNames.add(EXTRA.name());
        } else if (refusal.contains("has used topic")) {
            rolledBackInputs.stream().filter(refusal::contains).forEach(droppedNames::add);
            rolledBackInputs.removeAll(droppedNames);
        }
        if (droppedNames.equals(version.droppedNames())) {
            return false;
        }
        setVersion(
                new CounterVersion(version.countsVersion(), version.hasExtraStore(), version.inputs(), droppedNames));
        return true;
    }

    @Override
    public Application createApplication(Set<String> heldInputs) {
        KeyValueSpec<String, Long> counts = COUNTS.withVersion(version.countsVersion());
        ApplicationBuilder builder = Application.builder()
                .addOutput(createTopic(OUTPUT), Partitioning.SAME_AS_INPUT)
                .addStore(INDEXES)
                .addStore(counts)
                .addErasure(counts, key -> key.getBytes(UTF_8));
        for (int former = 1; former < version.countsVersion(); former++) {
            long factor = 1L << (version.countsVersion() - former);
            builder.migrateStore(COUNTS.withVersion(former), counts, (key, count) -> factor * (count + 1_000) - 1_000);
        }
        if (version.hasExtraStore()) {
            builder.addStore(EXTRA).addErasure(EXTRA, key -> key.getBytes(UTF_8));
        }
        for (String input : version.inputs()) {
            boolean isHeld = heldInputs.contains(input);
            builder.addInput(
                    createTopic(input),
                    isHeld ? InputMode.HELD : InputMode.MERGED,
                    createCounter(counts, version.hasExtraStore(), model.getVersion()));
            if (!isHeld && inputsFromEnd.contains(input)) {
                builder.startAt(StartPosition.END);
            }
        }
        for (String name : version.droppedNames()) {
            var unused = name.equals(EXTRA.name()) ? builder.dropStore(name) : builder.dropTopic(createTopic(name));
        }
        return builder.build();
    }

    private static Function<TaskContext, Processor<String, String>> createCounter(
            KeyValueSpec<String, Long> counts, boolean hasExtraStore, int deployment) {
        return task -> record -> {
            String key = record.requireKey();
            String number = new String(
                    Objects.requireNonNull(record.getHeaders().lastHeader("number"))
                            .value(),
                    UTF_8);
            task.getOutput(createTopic(OUTPUT))
                    .emit(
                            key,
                            number + " " + deployment + " " + (increment(task.getKeyValueStore(INDEXES), "") - 1) + " "
                                    + increment(task.getKeyValueStore(counts), key) + " "
                                    + (hasExtraStore ? increment(task.getKeyValueStore(EXTRA), key) : 0));
        };
    }

    private static long increment(KeyValueStore<String, Long> store, String key) {
        long count = Objects.requireNonNullElse(store.get(key), 0L) + 1;
        store.put(key, count);
        return count;
    }
}
