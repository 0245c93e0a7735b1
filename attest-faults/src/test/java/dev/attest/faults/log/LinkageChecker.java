package dev.attest.faults.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;

/** Finds the references of a jar to classes and members that an application's kafka-clients lacks. */
final class LinkageChecker extends Remapper {
    private final ClassLoader client;
    private final Set<String> references = new TreeSet<>();

    private LinkageChecker(ClassLoader client) {
        super(Opcodes.ASM9);
        this.client = client;
    }

    static Set<String> findMissingReferences(Path jar, ClassLoader client) throws IOException {
        LinkageChecker checker = new LinkageChecker(client);
        try (JarFile file = new JarFile(jar.toFile())) {
            for (JarEntry entry : Collections.list(file.entries())) {
                if (entry.getName().endsWith(".class")) {
                    new ClassReader(file.getInputStream(entry))
                            .accept(new ClassRemapper(new ClassWriter(0), checker), 0);
                }
            }
        }
        checker.references.removeIf(checker::isResolvable);
        return checker.references;
    }

    @Override
    public String map(String type) {
        addReference(type, "");
        return type;
    }

    @Override
    public String mapMethodName(String owner, String name, String descriptor) {
        addReference(owner, name + descriptor);
        return name;
    }

    @Override
    public String mapFieldName(String owner, String name, String descriptor) {
        return mapMethodName(owner, name, descriptor);
    }

    private void addReference(String owner, String member) {
        if (owner.startsWith("org/apache/kafka/") && !owner.startsWith("org/apache/kafka/attest/")) {
            references.add(owner.replace('/', '.') + " " + member);
        }
    }

    private boolean isResolvable(String reference) {
        String[] parts = reference.split(" ", 2);
        try {
            Class<?> type = client.loadClass(parts[0]);
            Stream<String> constructors = Stream.of(type.getConstructors())
                    .map(constructor -> "<init>" + Type.getConstructorDescriptor(constructor));
            return parts[1].isEmpty()
                    || Stream.concat(constructors, streamMembers(type)).anyMatch(parts[1]::equals);
        } catch (ClassNotFoundException e) {
            return false;
        }
    }

    /** Returns public members only: a relocated class has lost its access to the others. */
    private static Stream<String> streamMembers(Class<?> type) {
        return Stream.concat(
                Stream.of(type.getMethods(), Object.class.getMethods())
                        .flatMap(Stream::of)
                        .map(method -> method.getName() + Type.getMethodDescriptor(method)),
                Stream.of(type.getFields()).map(field -> field.getName() + Type.getDescriptor(field.getType())));
    }
}
