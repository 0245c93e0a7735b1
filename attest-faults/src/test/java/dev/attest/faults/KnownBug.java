package dev.attest.faults;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of a bug in the README's known issues. The test runs, and the build fails if it passes or fails for
 * another reason.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBugExtension.class)
public @interface KnownBug {
    /** Text that the message of the test's failure, or of one of its causes, must contain. */
    String value();
}
