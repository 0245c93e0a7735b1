package dev.attest.config;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses paths that users give. */
public final class LocalPaths {
    /** A {@link Path} keeps only one slash of a URL. A single letter is a drive. */
    private static final Pattern URL_SCHEME = Pattern.compile("\\s*([a-zA-Z][a-zA-Z0-9+.-]+):/");

    private LocalPaths() {}

    /**
     * Returns the path that {@code value} names.
     *
     * @throws ConfigurationException for a URL, which would name a local directory such as {@code s3:}. The message has
     *     only the scheme, because a URL can contain a password
     */
    public static Path parsePath(String name, String value) {
        Matcher scheme = URL_SCHEME.matcher(value);
        if (scheme.lookingAt()) {
            throw new ConfigurationException(name + " is a URL with the scheme " + scheme.group(1)
                    + "; expected a path in the local file system");
        }
        return Path.of(value);
    }
}
