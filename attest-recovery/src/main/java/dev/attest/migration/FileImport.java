package dev.attest.migration;

import dev.attest.config.ConfigurationException;
import dev.attest.payments.RefusalText;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/** One pass over one file, which sends or only validates its rows. */
final class FileImport {
    private static final long CHECKPOINT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(3);

    /** A checkpoint sends a partial batch to every partition, so a slow one is repeated less often. */
    private static final long MAX_CHECKPOINT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(30);

    private static final int ROWS_PER_CLOCK_READ = 1024;
    private static final int MAX_REPORTED_ERRORS = 20;
    private static final List<Field> KEY_FIELDS =
            List.of(Field.MERCHANT_ID, Field.PAYMENT_ID, Field.CURRENCY, Field.PARTITION);

    private final Path file;
    private final PrintWriter output;
    private final Map<Field, String> row = new EnumMap<>(Field.class);
    private boolean isFirstRow = true;
    private boolean hasTotals;
    private @Nullable String backupVersion;

    FileImport(Path file, PrintWriter output) {
        this.file = file;
        this.output = output;
    }

    /**
     * Returns one job for each file, to be started in order. A total replaces an earlier one, so a job waits at its first
     * total until the files before it are sent.
     *
     * @param filesWithTotals a concurrent set, to which a job adds its file if that has a total
     */
    static List<Jobs.Job> createJobs(
            List<ResumePoint> resumePoints,
            Supplier<ImportWriter> writers,
            Set<Path> filesWithTotals,
            PrintWriter output) {
        List<Jobs.Job> jobs = new ArrayList<>();
        List<CountDownLatch> completions =
                resumePoints.stream().map(unused -> new CountDownLatch(1)).toList();
        for (ResumePoint resumePoint : resumePoints) {
            int index = jobs.size();
            jobs.add(() -> {
                FileImport pass = new FileImport(resumePoint.getFile(), output);
                pass.sendRows(writers.get(), resumePoint, completions.subList(0, index));
                if (pass.hasTotals) {
                    filesWithTotals.add(resumePoint.getFile());
                }
                completions.get(index).countDown();
            });
        }
        return jobs;
    }

    /**
     * Sends the IDs after {@code resumePoint} and all totals, and returns once Kafka has confirmed them. A total is sent
     * again because an earlier file can have replaced it, or a task can have refused it.
     *
     * @throws ConfigurationException at the first invalid row, after the earlier rows are confirmed
     */
    private void sendRows(ImportWriter sender, ResumePoint resumePoint, List<CountDownLatch> earlierFiles)
            throws IOException, InterruptedException {
        verifyCompression(file);
        Iterator<CountDownLatch> unsentFiles = earlierFiles.iterator();
        RowDecoder decoder = new RowDecoder(sender);
        long skippedCount = resumePoint.readRowCount();
        if (skippedCount > 0) {
            output.printf(Locale.ROOT, "%s: resuming after row %,d%n", file, skippedCount);
        }
        resumePoint.writeRowCount(skippedCount);
        long rowCount = 0;
        long checkpointNs = System.nanoTime() + CHECKPOINT_INTERVAL_NS;
        try (RowReader reader = RowReader.open(file)) {
            try {
                while (readRow(reader)) {
                    if (++rowCount <= skippedCount && !row.containsKey(Field.TOTAL_MINOR)) {
                        continue;
                    }
                    while (row.containsKey(Field.TOTAL_MINOR) && unsentFiles.hasNext()) {
                        unsentFiles.next().await();
                    }
                    reader.checkRow(row);
                    decoder.decodeRow(row);
                    if (rowCount % ROWS_PER_CLOCK_READ == 0 && System.nanoTime() >= checkpointNs) {
                        long flushStartNs = System.nanoTime();
                        sender.flushBatches();
                        resumePoint.writeRowCount(rowCount);
                        output.printf(Locale.ROOT, "%s: %,d rows sent%n", file, rowCount);
                        long flushNs = System.nanoTime() - flushStartNs;
                        checkpointNs = System.nanoTime()
                                + Math.min(MAX_CHECKPOINT_INTERVAL_NS, CHECKPOINT_INTERVAL_NS + 10 * flushNs);
                    }
                }
            } catch (InvalidRowException e) {
                sender.flushBatches();
                throw new ConfigurationException(describeError(reader, e)
                        + "\nThe rows before this line were sent. Importing them again changes nothing.");
            }
        } catch (UncheckedIOException e) {
            throw createReadError(file, e);
        }
        sender.flushBatches();
        resumePoint.writeRowCount(rowCount);
        output.println(file + ": sent " + decoder.describeCounts());
    }

    /** Checks every row without Kafka, and throws a {@link ConfigurationException} that lists the first errors. */
    void validateRows() throws IOException {
        verifyCompression(file);
        RowDecoder decoder = RowDecoder.createValidator();
        List<String> errors = new ArrayList<>();
        try (RowReader reader = RowReader.open(file)) {
            try {
                while (errors.size() < MAX_REPORTED_ERRORS && readRow(reader)) {
                    try {
                        reader.checkRow(row);
                        decoder.decodeRow(row);
                    } catch (InvalidRowException e) {
                        errors.add(describeError(reader, e));
                    }
                }
            } catch (InvalidRowException e) {
                errors.add(describeError(reader, e));
            }
        } catch (UncheckedIOException e) {
            throw createReadError(file, e);
        }
        if (!errors.isEmpty()) {
            throw new ConfigurationException(String.join("\n", errors));
        }
        output.println(file + ": valid, with " + decoder.describeCounts());
    }

    /**
     * Returns a checksum of the {@link #KEY_FIELDS} of all rows, which a correction of timestamps or amounts preserves.
     * Returns nothing if {@code file} cannot be parsed to its end, or no longer has {@code checksum}.
     */
    static Optional<String> computeKeyChecksum(Path file, UUID checksum) {
        MessageDigest digest = DigestUtils.getSha256Digest();
        try (RowReader reader = RowReader.open(file)) {
            for (Map<Field, String> fields = new EnumMap<>(Field.class); reader.readRow(fields); fields.clear()) {
                Jobs.checkCancelled();
                for (Field field : KEY_FIELDS) {
                    String value = fields.getOrDefault(field, "");
                    DigestUtils.updateDigest(digest, value.length() + ":" + value);
                }
            }
            return ImportRun.File.computeChecksum(file).equals(checksum)
                    ? Optional.of(HexFormat.of().formatHex(digest.digest()))
                    : Optional.empty();
        } catch (IOException | UncheckedIOException | InvalidRowException e) {
            return Optional.empty();
        }
    }

    /** Returns the merchant of a total whose {@link RefusalText#hashMerchant} is {@code hash}, as far as {@code file} is readable. */
    static Optional<String> findMerchant(Path file, String hash) {
        try (RowReader reader = RowReader.open(file)) {
            for (Map<Field, String> fields = new EnumMap<>(Field.class); reader.readRow(fields); fields.clear()) {
                String merchant = fields.getOrDefault(Field.MERCHANT_ID, "");
                if (fields.containsKey(Field.TOTAL_MINOR)
                        && RefusalText.hashMerchant(merchant).equals(hash)) {
                    return Optional.of(merchant);
                }
            }
            return Optional.empty();
        } catch (IOException | UncheckedIOException | InvalidRowException e) {
            return Optional.empty();
        }
    }

    private boolean readRow(RowReader reader) throws IOException, InvalidRowException {
        Jobs.checkCancelled();
        row.clear();
        boolean hasRow = reader.readRow(row);
        if (!hasRow && isFirstRow) {
            throw new InvalidRowException("the file has no rows, as after a failed export");
        }
        String version = RowDecoder.isBackupRow(row) ? row.get(Field.EXPORT_VERSION) : null;
        if (hasRow && !isFirstRow && !Objects.equals(version, backupVersion)) {
            throw new InvalidRowException("the file mixes rows of a backup with other rows");
        }
        backupVersion = version;
        hasTotals |= row.containsKey(Field.TOTAL_MINOR);
        isFirstRow = false;
        return hasRow;
    }

    /** A gzip checksum follows the data, and a damaged row that was sent before it could not be withdrawn. */
    private static void verifyCompression(Path file) {
        if (RowReader.isCompressed(file)) {
            try (InputStream content = RowReader.openContent(file)) {
                content.transferTo(OutputStream.nullOutputStream());
            } catch (IOException e) {
                throw createReadError(file, e);
            }
        }
    }

    static ConfigurationException createReadError(Path file, Exception error) {
        return new ConfigurationException(
                file + " is truncated or unreadable: " + Objects.requireNonNullElse(error.getCause(), error), error);
    }

    private String describeError(RowReader reader, InvalidRowException error) {
        return file + ", line " + reader.getLineNumber() + ": " + error.getMessage();
    }
}
