package dev.attest.examples;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.Output;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import dev.attest.api.WindowHandler;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowStore;
import dev.attest.api.WindowedSetSpec;
import dev.attest.config.AttestConfig;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.kafka.common.serialization.Serdes;

/** Counts the views of each page per minute, and ignores the views that a browser sent twice. */
public final class PageViewCounts {
    /** Key: user. Value: a view ID, a space and the page. */
    public static final Topic<String, String> VIEWS = Topic.of("page-views", Serdes.String(), Serdes.String());
    /** Key: page. Value: the number of views in the minute that ends at the record's timestamp. */
    public static final Topic<String, Long> COUNTS = Topic.of("page-view-counts", Serdes.String(), Serdes.Long());

    private static final Topic<String, String> BY_PAGE = Topic.managed("by-page", Serdes.String(), Serdes.String());
    private static final WindowedSetSpec<String, String> SEEN_VIEWS =
            WindowedSetSpec.of("seen-views", Serdes.String(), Serdes.String(), Duration.ofHours(1));
    private static final WindowSpec<String, Long> MINUTES = WindowSpec.tumbling(
            "minutes", Serdes.String(), Serdes.Long(), Duration.ofMinutes(1), Duration.ofSeconds(30));

    private PageViewCounts() {}

    public static Application createApplication() {
        return Application.builder()
                .addStore(SEEN_VIEWS)
                .addOutput(COUNTS)
                .addInput(
                        VIEWS,
                        InputMode.UNTIMED,
                        Processors.deduplicate(SEEN_VIEWS, view -> getField(view, 0), PageViewCounts::rekeyByPage))
                .addRepartition(BY_PAGE, PageViewCounts::countViews)
                .addWindows(MINUTES, PageViewCounts::emitCounts)
                .setDeadLetterTopic("page-view-errors")
                .build();
    }

    private static Processor<String, String> rekeyByPage(TaskContext task) {
        Output<String, String> byPage = task.getOutput(BY_PAGE);
        return view -> byPage.emit(getField(view, 1), view.getKey());
    }

    private static Processor<String, String> countViews(TaskContext task) {
        WindowStore<String, Long> minutes = task.getWindowStore(MINUTES);
        return view -> {
            if (!minutes.update(view.requireKey(), view.getTimestampMs(), () -> 0L, count -> count + 1)) {
                throw new IllegalArgumentException("the view arrived after its minute was closed");
            }
        };
    }

    private static WindowHandler<String, Long> emitCounts(TaskContext task) {
        Output<String, Long> counts = task.getOutput(COUNTS);
        return (page, minute, count) -> counts.emit(page, count);
    }

    private static String getField(InputRecord<String, String> view, int index) {
        return view.requireValue().split(" ", 2)[index];
    }

    public static void main(String[] arguments) {
        Attest.run(createApplication(), AttestConfig.load(Path.of(arguments[0])));
    }
}
