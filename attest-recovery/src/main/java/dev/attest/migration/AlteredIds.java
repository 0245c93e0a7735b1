package dev.attest.migration;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The traces that tools leave in a CSV ID. An altered ID would never match a payment, and decoding one could alter a valid ID. */
final class AlteredIds {
    private record Trace(Pattern pattern, String expected) {
        Trace(String regex, String expected) {
            this(Pattern.compile(regex, Pattern.DOTALL), expected);
        }
    }

    private static final String PADDING =
            "[\\x00-\\x20\\x85\\p{Z}\\x{200B}\\x{200E}\\x{200F}\\x{202A}-\\x{202E}\\x{2060}\\x{FEFF}]";

    private static final List<Trace> TRACES = List.of(
            new Trace(
                    PADDING + ".*|.*" + PADDING, "no padding, such as a space, a no-break space or a byte order mark"),
            new Trace("-?\\d([.,]\\d+)?[eE]\\+\\d+|-?\\d[.,]\\d+[eE]\\d+", "the ID before a spreadsheet rounded it"),
            new Trace(
                    "\\d+[.,]0{1,2}|\\d{1,3}([,'\\x{A0}\\x{2019}\\x{202F}]\\d{3})+(\\.0+)?",
                    "the ID before it was formatted as a number"),
            new Trace("=\".*\"|'\\d+|'.*'", "the ID without a spreadsheet's formula or quotes"),
            new Trace(
                    "\\\\N|NULL|#N/A|#(REF|VALUE|NUM|DIV/0)!|#NAME\\?", "an ID instead of a marker of a missing value"),
            new Trace("\\\\x(?:[0-9a-f]{2})++", "text instead of the hexadecimal form of a bytea column"),
            // A dump of PostgreSQL or MySQL has no backslash outside these sequences.
            new Trace(
                    "(?:[^\\\\]*+\\\\(?:[\\\\0bfnrtvZ\"',;|\\t\\r\\n]|\\z))++[^\\\\]*+",
                    "no backslash escape of a database dump"));

    private AlteredIds() {}

    static void checkId(Field field, String id) throws InvalidRowException {
        if (isPlain(id) && !id.equals("NULL")) {
            return;
        }
        if (id.indexOf('\uFFFD') >= 0) {
            throw new InvalidRowException(field + " is not valid UTF-8; save the file as UTF-8");
        }
        for (Trace trace : TRACES) {
            if (trace.pattern().matcher(id).matches()) {
                throw RowDecoder.createError(
                        Map.of(field, id), field, trace.expected() + "; use JSON Lines, whose IDs are read exactly");
            }
        }
    }

    /** Every trace but NULL has a character other than these, so most IDs need no pattern. */
    private static boolean isPlain(String id) {
        for (int index = 0; index < id.length(); index++) {
            char character = id.charAt(index);
            if (character != '-' && character != '_' && !Character.isLetterOrDigit(character)) {
                return false;
            }
        }
        return true;
    }
}
