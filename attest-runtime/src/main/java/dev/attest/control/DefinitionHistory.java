package dev.attest.control;

import dev.attest.control.ControlRecord.InputStart;
import dev.attest.program.Retirements;
import dev.attest.store.StoreDefinition;
import dev.attest.store.io.RecordCodec;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the control topic that gives a task's state its meaning ({@code journal/state-context.md}).
 *
 * @param definitions the {@linkplain Agreement#listDistinctDefinitions distinct definitions}, oldest first; not empty
 * @param starts the start of each input of which it is known. That at the oldest record has no partitions
 */
public record DefinitionHistory(List<Definition> definitions, List<InputStart> starts) {
    private static final UUID NO_ID = new UUID(0, 0);

    private record Encoded(List<byte[]> definitions, List<InputStart> starts) {}

    private static final RecordCodec<Encoded> CODEC = new RecordCodec<>(Encoded.class);

    /** Returns the history of {@code control}, which has an agreement. */
    public static DefinitionHistory fromControl(ControlView control) {
        Agreement agreement = Objects.requireNonNull(control.getAgreement());
        Definition definition = agreement.getDefinition();
        return new DefinitionHistory(
                agreement.listDistinctDefinitions(),
                definition.topics().keySet().stream()
                        .filter(definition::isInput)
                        .map(topic -> Objects.requireNonNullElse(
                                control.getInputStarts().findAgreedStart(topic),
                                new InputStart(NO_ID, topic, NO_ID, List.of())))
                        .toList());
    }

    public static DefinitionHistory decode(byte[] bytes) {
        Encoded encoded = CODEC.decode(bytes);
        return new DefinitionHistory(
                encoded.definitions.stream()
                        .map(DefinitionHistory::decodeDefinition)
                        .toList(),
                encoded.starts);
    }

    public byte[] encode() {
        return CODEC.encode(new Encoded(
                definitions.stream().map(DefinitionHistory::encodeDefinition).toList(), starts));
    }

    static byte[] encodeDefinition(Definition definition) {
        return ControlCodec.encodeValue(new ControlRecord.Proposal(0, NO_ID, definition));
    }

    static Definition decodeDefinition(byte[] bytes) {
        return ((ControlRecord.Proposal) ControlCodec.decodeValue(bytes)).definition();
    }

    public int getLength() {
        return definitions.size();
    }

    public Definition getLast() {
        return definitions.get(definitions.size() - 1);
    }

    /** Returns this history after the agreement on {@code next}. */
    public DefinitionHistory withDefinition(Definition next) {
        int keptCount = Agreement.isSameVersion(getLast(), next) ? getLength() - 1 : getLength();
        return new DefinitionHistory(
                Stream.concat(definitions.stream().limit(keptCount), Stream.of(next))
                        .toList(),
                starts);
    }

    /** Returns this history with {@code addedStarts} too. */
    public DefinitionHistory withStarts(Collection<InputStart> addedStarts) {
        return new DefinitionHistory(
                definitions,
                Stream.concat(starts.stream(), addedStarts.stream()).distinct().toList());
    }

    /** Returns whether {@code other} has the same definitions, and possibly later ones. Windows and settings can differ. */
    public boolean isPrefixOf(DefinitionHistory other) {
        return getLength() <= other.getLength()
                && IntStream.range(0, getLength())
                        .allMatch(
                                index -> Agreement.isSameVersion(definitions.get(index), other.definitions.get(index)));
    }

    /** Returns whether the tasks would use the same stored stores and skip the same former topics under both. */
    public boolean isEquivalentTo(DefinitionHistory other) {
        return deriveAgreement().isEquivalentTo(other.deriveAgreement());
    }

    /** Returns why a worker with the definition {@code next} would be refused, or null. */
    public @Nullable String findConflict(Definition next) {
        return deriveAgreement().findConflict(next);
    }

    /** As {@link #findConflict}, and also for a shorter window than one of {@code formerStores}, which have their stored names. */
    public @Nullable String findObjection(Definition next, Collection<StoreDefinition> formerStores) {
        String conflict = findConflict(next);
        if (conflict != null) {
            return conflict;
        }
        Agreement agreement = withDefinition(next).deriveAgreement();
        for (StoreDefinition store : next.stores().values()) {
            for (StoreDefinition former : formerStores) {
                if (former.name().equals(agreement.getStoredName(store.name()))
                        && store.windowSeconds() < former.windowSeconds()) {
                    return "store '" + Retirements.getBaseName(store.name()) + "' has had a window of "
                            + former.windowSeconds() + " s, but the workers' is " + store.windowSeconds()
                            + " s, which would expire entries for good";
                }
            }
        }
        return null;
    }

    /** Returns the agreement of a control topic that has only these definitions. */
    public Agreement deriveAgreement() {
        List<Logged<Definition>> history =
                definitions.stream().map(value -> new Logged<>(value, -1)).toList();
        return new Agreement(history, history, List.of(), List.of(), -1);
    }
}
