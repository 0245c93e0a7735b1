package dev.attest.faults.eventtime;

/**
 * The content of a record, a timer or a window of a random job.
 *
 * @param hopCount the length of the longest chain of calls that it may still cause
 * @param digest a hash of everything that the calls before it have read
 */
public record Message(int key, int hopCount, int digest) {
    static Message parse(String text) {
        String[] fields = text.split("/", -1);
        return new Message(Integer.parseInt(fields[0]), Integer.parseInt(fields[1]), Integer.parseInt(fields[2]));
    }

    Message withDigest(int value) {
        return new Message(key, hopCount, value);
    }

    @Override
    public String toString() {
        return key + "/" + hopCount + "/" + digest;
    }
}
