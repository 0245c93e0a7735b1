package dev.attest.migration;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV with a header line. The separator is the one under which that line has a merchant_id column. Titles and a
 * spreadsheet's {@code sep=} line can precede it.
 */
final class CsvRowReader implements RowReader {
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final Pattern QUOTED_CHARACTER = Pattern.compile("[\",;\t\r\n]");
    private static final int MAX_FIELD_LENGTH = 1 << 20;
    private static final int MAX_TITLE_COUNT = 10;
    private static final int BLOCK_BYTES = 512;
    private static final int MAX_CHARACTER_BYTES = 4;

    /** A line break in any Unicode encoding. */
    private static final Pattern ROW_END = Pattern.compile("(?s).*[\r\n]\\x00*");

    /** A line with fewer values is no valid row, so skipping it loses nothing. */
    private static final int MIN_ROW_VALUE_COUNT = 3;

    /** The gzip header that an export writes. A file that another tool has saved again has another one, or none. */
    private static final byte[] EXPORT_HEADER = HexFormat.of().parseHex("1f8b08000000000000ff");

    private final Path file;
    /** The field of each column, or null if it is unknown. */
    private final List<@Nullable Field> columns = new ArrayList<>();

    private final RowDecoder validator = RowDecoder.createValidator();
    private @Nullable CsvReader<CsvRecord> reader;
    private Iterator<CsvRecord> records = Collections.emptyIterator();
    private String separatorPattern = "";
    private List<String> lastValues = List.of();
    private long lineNumber = 1;
    private boolean hasExportHeader;

    /** The columns that the last row has enclosed in quotes. */
    private final BitSet quotedColumns = new BitSet();

    /** Whether the file can be a database's tab-separated dump, in which quotes are part of a value. */
    private boolean mayHaveLiteralQuotes;

    CsvRowReader(Path file) {
        this.file = file;
    }

    @Override
    public boolean readRow(Map<Field, String> row) throws IOException, InvalidRowException {
        if (columns.isEmpty()) {
            readHeader();
        }
        List<String> values = readValues();
        if (values.isEmpty()) {
            checkFileEnd();
            return false;
        }
        mapValues(values, row);
        for (String value : values) {
            if (value.indexOf('\n') >= 0 && !row.containsKey(Field.EXPORT_VERSION)) {
                checkMultilineValue(value);
            }
        }
        return true;
    }

    @Override
    public void checkRow(Map<Field, String> row) throws InvalidRowException {
        for (int index = quotedColumns.nextSetBit(0);
                mayHaveLiteralQuotes && index >= 0 && index < columns.size();
                index = quotedColumns.nextSetBit(index + 1)) {
            Field field = columns.get(index);
            if ((field == Field.MERCHANT_ID || field == Field.PAYMENT_ID)
                    && !QUOTED_CHARACTER.matcher(row.getOrDefault(field, "")).find()) {
                throw RowDecoder.createError(
                        row,
                        field,
                        "no quotes, which a tab-separated dump means literally; use JSON Lines, whose IDs are read exactly");
            }
        }
        if (!hasExportHeader || !row.containsKey(Field.EXPORT_VERSION)) {
            AlteredIds.checkId(Field.MERCHANT_ID, row.getOrDefault(Field.MERCHANT_ID, ""));
            AlteredIds.checkId(Field.PAYMENT_ID, row.getOrDefault(Field.PAYMENT_ID, ""));
        }
    }

    @Override
    public long getLineNumber() {
        return lineNumber;
    }

    @Override
    public void close() throws IOException {
        if (reader != null) {
            reader.close();
        }
    }

    /** A full disk or a killed writer ends a file with a whole block, and a number or an ID that is cut there is still valid. */
    private void checkFileEnd() throws IOException, InvalidRowException {
        long sizeBytes = Files.size(file);
        if (sizeBytes % BLOCK_BYTES != 0 || RowReader.isCompressed(file)) {
            return;
        }
        try (InputStream input = Files.newInputStream(file)) {
            input.skipNBytes(sizeBytes - MAX_CHARACTER_BYTES);
            if (!ROW_END.matcher(new String(input.readAllBytes(), StandardCharsets.ISO_8859_1))
                    .matches()) {
                throw new InvalidRowException(
                        "the file ends without a line break at a multiple of " + BLOCK_BYTES
                                + " bytes, so its last row can be cut; write it again, or append a line break if it is complete");
            }
        }
    }

    private void readHeader() throws IOException, InvalidRowException {
        try (InputStream input = Files.newInputStream(file)) {
            hasExportHeader = Arrays.equals(input.readNBytes(EXPORT_HEADER.length), EXPORT_HEADER);
        }
        for (char separator : SEPARATORS) {
            close();
            quotedColumns.clear();
            reader = CsvReader.builder()
                    .fieldSeparator(separator)
                    .detectBomHeader(true)
                    .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .allowUnclosedQuote(false)
                    .maxBufferSize(MAX_FIELD_LENGTH)
                    .build(
                            CsvRecordHandler.of(handler -> handler.fieldModifier(new FieldModifier() {
                                @Override
                                public String modify(long line, int index, boolean isQuoted, String value) {
                                    quotedColumns.set(index, isQuoted);
                                    return value;
                                }
                            })),
                            RowReader.openContent(file));
            records = reader.iterator();
            List<String> names;
            try {
                names = readFirstValuesAfterTitles();
            } catch (InvalidRowException e) {
                // Quoted names are a syntax error under the wrong separator.
                continue;
            }
            if (isHeader(names)) {
                mapColumns(names);
                mayHaveLiteralQuotes = separator == '\t' && quotedColumns.isEmpty();
                separatorPattern = Pattern.quote(String.valueOf(separator));
                return;
            }
        }
        lineNumber = 1;
        throw new InvalidRowException(
                "expected a header line with a " + Field.MERCHANT_ID + " column. Before it can be at most "
                        + MAX_TITLE_COUNT + " title lines, each with fewer than " + MIN_ROW_VALUE_COUNT + " values");
    }

    private List<String> readFirstValuesAfterTitles() throws InvalidRowException {
        List<String> values = readValues();
        for (int count = 0; count < MAX_TITLE_COUNT && !isHeader(values) && isTitle(values); count++) {
            values = readValues();
        }
        return values;
    }

    private static boolean isHeader(List<String> values) {
        return values.stream().anyMatch(name -> Field.findByName(name) == Field.MERCHANT_ID);
    }

    private static boolean isTitle(List<String> values) {
        return values.stream().filter(value -> !value.isBlank()).count() < MIN_ROW_VALUE_COUNT;
    }

    private void mapColumns(List<String> names) throws InvalidRowException {
        for (String name : names) {
            Field field = Field.findByName(name);
            if (field != null && columns.contains(field)) {
                throw new InvalidRowException("column " + field + " is repeated");
            }
            columns.add(field);
        }
        if (!columns.contains(Field.PAYMENT_ID) && !columns.contains(Field.TOTAL_MINOR)) {
            throw new InvalidRowException(
                    "the header has neither a " + Field.PAYMENT_ID + " nor a " + Field.TOTAL_MINOR + " column");
        }
    }

    private void mapValues(List<String> values, Map<Field, String> row) throws InvalidRowException {
        if (values.size() != columns.size()) {
            throw new InvalidRowException("the row has " + values.size() + " fields; the header has " + columns.size());
        }
        for (int index = 0; index < values.size(); index++) {
            Field field = columns.get(index);
            if (field != null && !values.get(index).isEmpty()) {
                row.put(field, values.get(index));
            }
        }
    }

    /** After a stray quote, the parser takes the next rows, up to the next quote, as text of that field. */
    private void checkMultilineValue(String value) throws InvalidRowException {
        if (value.lines().skip(1).anyMatch(this::isValidRow)) {
            throw new InvalidRowException("a quoted field includes later rows; expected a closing quote before them");
        }
    }

    private boolean isValidRow(String line) {
        Map<Field, String> row = new EnumMap<>(Field.class);
        try {
            mapValues(List.of(line.split(separatorPattern, -1)), row);
            validator.decodeRow(row);
            return true;
        } catch (InvalidRowException e) {
            return false;
        }
    }

    /** Returns the next row that is not blank, or an empty list at the end. */
    private List<String> readValues() throws InvalidRowException {
        try {
            while (records.hasNext()) {
                CsvRecord record = records.next();
                lineNumber = record.getStartingLineNumber();
                lastValues = record.getFields();
                for (String value : record.getFields()) {
                    if (!value.isBlank()) {
                        return record.getFields();
                    }
                }
            }
            return List.of();
        } catch (CsvParseException e) {
            lineNumber += (String.join(",", lastValues) + ",").lines().count();
            throw new InvalidRowException("not valid CSV: "
                    + Objects.requireNonNullElse(e.getCause(), e).getMessage());
        }
    }
}
