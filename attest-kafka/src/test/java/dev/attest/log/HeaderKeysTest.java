package dev.attest.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;

class HeaderKeysTest {
    @Test
    void keyThatIsNotUtf8IsWrittenUnchanged() {
        // Zigzag varints: no key, no value, one header with a key of 3 bytes and a value of 1.
        byte[] content = {1, 1, 2, 6, 'c', 'l', (byte) 0xE9, 2, '1'};
        Header[] headers =
                RecordSpan.readHeaders(ByteBuffer.wrap(content).position(2)).toArray(Header[]::new);
        ByteBuffer written = ByteBuffer.allocate(64);
        RecordSpan.writeContent(written, null, null, headers);
        assertThat(written.flip()).isEqualTo(ByteBuffer.wrap(content));
    }
}
