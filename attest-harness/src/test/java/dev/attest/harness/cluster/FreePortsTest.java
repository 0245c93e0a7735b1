package dev.attest.harness.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    /** A second class loader shares no static state with the first, like a second JVM. */
    @Test
    void independentChoosersNeverGetTheSamePort() throws Exception {
        URL classes = FreePorts.class.getProtectionDomain().getCodeSource().getLocation();
        try (URLClassLoader loader = new URLClassLoader(new URL[] {classes}, null)) {
            Method otherChooser = loader.loadClass(FreePorts.class.getName()).getMethod("choosePort");
            List<Object> ports = new ArrayList<>();
            for (int count = 0; count < 500; count++) {
                ports.add(FreePorts.choosePort());
                ports.add(otherChooser.invoke(null));
            }
            assertThat(ports).doesNotHaveDuplicates();
        }
    }
}
