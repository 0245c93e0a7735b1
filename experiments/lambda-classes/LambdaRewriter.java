import java.io.IOException;
import java.nio.file.*;
import java.util.*;
import java.util.zip.*;
import jdk.internal.org.objectweb.asm.*;
import jdk.internal.org.objectweb.asm.commons.*;
import jdk.internal.org.objectweb.asm.tree.*;

/** Replaces each lambda in the given jars by an ordinary class, in place. */
public final class LambdaRewriter implements Opcodes {
    public static void main(String[] jars) throws IOException {
        for (String jar : jars) {
            rewriteJar(Path.of(jar));
        }
    }

    private static void rewriteJar(Path jar) throws IOException {
        Map<String, byte[]> entries = new LinkedHashMap<>();
        Map<String, ClassNode> classes = new LinkedHashMap<>();
        try (ZipInputStream input = new ZipInputStream(Files.newInputStream(jar))) {
            for (ZipEntry entry; (entry = input.getNextEntry()) != null; ) {
                byte[] bytes = input.readAllBytes();
                entries.put(entry.getName(), bytes);
                if (entry.getName().endsWith(".class") && !entry.getName().startsWith("META-INF")) {
                    ClassNode node = new ClassNode();
                    new ClassReader(bytes).accept(node, 0);
                    classes.put(node.name, node);
                }
            }
        }
        for (ClassNode owner : classes.values()) {
            ClassNode host = owner.nestHostClass == null ? owner : classes.get(owner.nestHostClass);
            int lambdaCount = 0;
            for (MethodNode method : owner.methods) {
                for (AbstractInsnNode instruction : method.instructions.toArray()) {
                    if (owner.version >= V11 && instruction instanceof InvokeDynamicInsnNode site && site.bsm.getName().equals("metafactory")) {
                        String name = owner.name + "$Lambda" + lambdaCount++;
                        entries.put(name + ".class", createClass(name, host.name, site));
                        host.visitNestMember(name);
                        method.instructions.set(site, new MethodInsnNode(INVOKESTATIC, name, "create", site.desc, false));
                    }
                }
            }
        }
        for (ClassNode node : classes.values()) {
            ClassWriter writer = new ClassWriter(0);
            node.accept(writer);
            entries.put(node.name + ".class", writer.toByteArray());
        }
        try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
            for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
                output.putNextEntry(new ZipEntry(entry.getKey()));
                output.write(entry.getValue());
            }
        }
    }

    private static byte[] createClass(String name, String nestHost, InvokeDynamicInsnNode site) {
        Type self = Type.getObjectType(name);
        Type functionType = Type.getReturnType(site.desc);
        Type[] captures = Type.getArgumentTypes(site.desc);
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        writer.visit(V17, ACC_FINAL | ACC_SUPER | ACC_SYNTHETIC, name, null, "java/lang/Object", new String[] {functionType.getInternalName()});
        writer.visitNestHost(nestHost);
        Method constructor = new Method("<init>", Type.VOID_TYPE, captures);
        GeneratorAdapter code = new GeneratorAdapter(ACC_PRIVATE, constructor, null, null, writer);
        code.loadThis();
        code.invokeConstructor(Type.getType(Object.class), new Method("<init>", "()V"));
        for (int index = 0; index < captures.length; index++) {
            writer.visitField(ACC_PRIVATE | ACC_FINAL, "capture" + index, captures[index].getDescriptor(), null, null);
            code.loadThis();
            code.loadArg(index);
            code.putField(self, "capture" + index, captures[index]);
        }
        finishMethod(code);
        if (captures.length == 0) {
            writer.visitField(ACC_PRIVATE | ACC_STATIC | ACC_FINAL, "INSTANCE", functionType.getDescriptor(), null, null);
            code = new GeneratorAdapter(ACC_STATIC, new Method("<clinit>", "()V"), null, null, writer);
            createInstance(code, self, constructor);
            code.putStatic(self, "INSTANCE", functionType);
            finishMethod(code);
        }
        code = new GeneratorAdapter(ACC_STATIC, new Method("create", site.desc), null, null, writer);
        if (captures.length == 0) {
            code.getStatic(self, "INSTANCE", functionType);
        } else {
            createInstance(code, self, constructor);
        }
        finishMethod(code);
        writeCall(new GeneratorAdapter(ACC_PUBLIC, new Method(site.name, ((Type) site.bsmArgs[0]).getDescriptor()), null, null, writer), self, site);
        return writer.toByteArray();
    }

    private static void createInstance(GeneratorAdapter code, Type type, Method constructor) {
        code.newInstance(type);
        code.dup();
        code.loadArgs();
        code.invokeConstructor(type, constructor);
    }

    private static void writeCall(GeneratorAdapter code, Type self, InvokeDynamicInsnNode site) {
        Type[] captures = Type.getArgumentTypes(site.desc);
        Type erased = (Type) site.bsmArgs[0];
        Handle target = (Handle) site.bsmArgs[1];
        Type instantiated = (Type) site.bsmArgs[2];
        Type targetOwner = Type.getObjectType(target.getOwner());
        List<Type> parameters = new ArrayList<>(List.of(Type.getArgumentTypes(target.getDesc())));
        Type result = Type.getReturnType(target.getDesc());
        int opcode = target.getTag() == H_INVOKESTATIC ? INVOKESTATIC : target.getTag() == H_NEWINVOKESPECIAL ? INVOKESPECIAL : target.isInterface() ? INVOKEINTERFACE : INVOKEVIRTUAL;
        if (opcode == INVOKESPECIAL) {
            result = targetOwner;
            code.newInstance(targetOwner);
            code.dup();
        } else if (opcode != INVOKESTATIC) {
            parameters.add(0, targetOwner);
        }
        for (int index = 0; index < captures.length; index++) {
            code.loadThis();
            code.getField(self, "capture" + index, captures[index]);
        }
        for (int index = 0; index < erased.getArgumentTypes().length; index++) {
            code.loadArg(index);
            convertValue(code, erased.getArgumentTypes()[index], instantiated.getArgumentTypes()[index]);
            convertValue(code, instantiated.getArgumentTypes()[index], parameters.get(captures.length + index));
        }
        code.visitMethodInsn(opcode, target.getOwner(), target.getName(), target.getDesc(), target.isInterface());
        if (erased.getReturnType().getSort() != Type.VOID) {
            convertValue(code, result, instantiated.getReturnType());
        }
        finishMethod(code);
    }

    private static void convertValue(GeneratorAdapter code, Type from, Type to) {
        boolean isFromPrimitive = from.getSort() < Type.ARRAY;
        boolean isToPrimitive = to.getSort() < Type.ARRAY;
        if (from.equals(to)) {
            return;
        } else if (isFromPrimitive && isToPrimitive) {
            code.cast(from, to);
        } else if (isFromPrimitive) {
            code.valueOf(from);
        } else if (isToPrimitive) {
            code.unbox(to);
        } else {
            code.checkCast(to);
        }
    }

    private static void finishMethod(GeneratorAdapter code) {
        code.returnValue();
        code.endMethod();
    }
}
