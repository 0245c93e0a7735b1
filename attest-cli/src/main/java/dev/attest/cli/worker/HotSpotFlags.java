package dev.attest.cli.worker;

import com.sun.jna.NativeLibrary;
import com.sun.jna.Pointer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the memory of this JVM's flags, through the tables that HotSpot exports for debuggers. */
final class HotSpotFlags {
    private static final String FLAG_TYPE = "JVMFlag";

    /** The value of {@code JVMFlag::TYPE_intx}, a signed integer as wide as a pointer. */
    private static final int INTX_TYPE = 3;

    private final NativeLibrary process = NativeLibrary.getProcess();

    private HotSpotFlags() {}

    /**
     * Returns the address of each flag of {@code names} that is a 64-bit {@code intx}.
     *
     * @throws LinkageError if the JVM does not export the tables
     */
    static Map<String, Pointer> findLongFlags(Set<String> names) {
        HotSpotFlags tables = new HotSpotFlags();
        Map<String, Long> fields = tables.readFlagFields();
        long flagBytes = tables.readFlagSize();
        Map<String, Pointer> addresses = new HashMap<>();
        Pointer flags = new Pointer(getField(fields, "flags")).getPointer(0);
        // The last entry has no name.
        for (long offset = 0; addresses.size() < names.size(); offset += flagBytes) {
            String name = readString(flags, offset + getField(fields, "_name"));
            if (name == null) {
                break;
            }
            if (names.contains(name) && flags.getInt(offset + getField(fields, "_type")) == INTX_TYPE) {
                addresses.put(name, flags.getPointer(offset + getField(fields, "_addr")));
            }
        }
        return addresses;
    }

    private static long getField(Map<String, Long> fields, String name) {
        Long value = fields.get(name);
        if (value == null) {
            throw new UnsatisfiedLinkError("the JVM does not describe " + FLAG_TYPE + "::" + name);
        }
        return value;
    }

    /** Returns the offset of each instance field of {@link #FLAG_TYPE}, and the address of each static one. */
    private Map<String, Long> readFlagFields() {
        Pointer entries = new Pointer(readGlobal("gHotSpotVMStructs"));
        long stride = readGlobal("gHotSpotVMStructEntryArrayStride");
        long typeNameOffset = readGlobal("gHotSpotVMStructEntryTypeNameOffset");
        Map<String, Long> fields = new HashMap<>();
        String type;
        for (long entry = 0; (type = readString(entries, entry + typeNameOffset)) != null; entry += stride) {
            if (type.equals(FLAG_TYPE)) {
                boolean isStatic = entries.getInt(entry + readGlobal("gHotSpotVMStructEntryIsStaticOffset")) != 0;
                long valueOffset = readGlobal(
                        isStatic ? "gHotSpotVMStructEntryAddressOffset" : "gHotSpotVMStructEntryOffsetOffset");
                fields.put(
                        readString(entries, entry + readGlobal("gHotSpotVMStructEntryFieldNameOffset")),
                        entries.getLong(entry + valueOffset));
            }
        }
        return fields;
    }

    private long readFlagSize() {
        Pointer entries = new Pointer(readGlobal("gHotSpotVMTypes"));
        long stride = readGlobal("gHotSpotVMTypeEntryArrayStride");
        long typeNameOffset = readGlobal("gHotSpotVMTypeEntryTypeNameOffset");
        String type;
        for (long entry = 0; (type = readString(entries, entry + typeNameOffset)) != null; entry += stride) {
            if (type.equals(FLAG_TYPE)) {
                return entries.getLong(entry + readGlobal("gHotSpotVMTypeEntrySizeOffset"));
            }
        }
        throw new UnsatisfiedLinkError("the JVM does not describe " + FLAG_TYPE);
    }

    private long readGlobal(String symbol) {
        return process.getGlobalVariableAddress(symbol).getLong(0);
    }

    private static @Nullable String readString(Pointer base, long offset) {
        Pointer text = base.getPointer(offset);
        return text == null ? null : text.getString(0);
    }
}
