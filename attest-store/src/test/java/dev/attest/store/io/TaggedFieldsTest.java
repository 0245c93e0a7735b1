package dev.attest.store.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.TaggedFields.Tag;
import java.util.HexFormat;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class TaggedFieldsTest {
    private static final Tag OPTIONAL = Tag.createOptional(1);
    private static final Tag REQUIRED = Tag.createRequired(2);
    private static final String ENCODED = "02" + "02020161" + "050107";

    @Test
    void fieldsAreWrittenInTagOrder() {
        ByteWriter output = new ByteWriter(0);
        TaggedFields.EMPTY
                .withField(REQUIRED, value -> value.writeVarLong(7))
                .withField(OPTIONAL, value -> value.writeString("a"))
                .writeTo(output);
        assertThat(HexFormat.of().formatHex(output.toByteArray())).isEqualTo(ENCODED);
    }

    @Test
    void unknownOptionalTagIsSkipped() {
        TaggedFields fields = readFields(ENCODED, REQUIRED);
        assertThat(Objects.requireNonNull(fields.findField(REQUIRED)).readVarLong())
                .isEqualTo(7);
        assertThat(fields.findField(Tag.createOptional(3))).isNull();
    }

    @Test
    void unknownRequiredTagIsRefused() {
        assertThatThrownBy(() -> readFields(ENCODED, OPTIONAL))
                .isInstanceOf(UnsupportedFormatException.class)
                .hasMessageContaining("sample has required tag 2");
    }

    @Test
    void repeatedOrTruncatedFieldIsCorruption() {
        assertThatThrownBy(() -> readFields("0202000200")).isInstanceOf(CorruptionException.class);
        assertThatThrownBy(() -> readFields("01020561")).isInstanceOf(CorruptionException.class);
    }

    private static TaggedFields readFields(String hexadecimal, Tag... knownTags) {
        return TaggedFields.readFrom(new ByteReader(HexFormat.of().parseHex(hexadecimal)), "sample", knownTags);
    }
}
