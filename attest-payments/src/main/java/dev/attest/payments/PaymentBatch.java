package dev.attest.payments;

import dev.attest.api.InputBatch;

/** The plain, valid payments of a batch, parsed into one array for each field. */
final class PaymentBatch {
    private final InputBatch records;
    private final byte[] input;
    private final int[] idStarts;

    /** 0 for a record that is no plain, valid payment. */
    private final int[] idLengths;

    private final long[] amountsMinor;
    private final int[] totalKeyStarts;
    private final byte[] totalKeys;

    PaymentBatch(InputBatch records) {
        this.records = records;
        input = records.getArray();
        int size = records.getSize();
        idStarts = new int[size];
        idLengths = new int[size];
        amountsMinor = new long[size];
        totalKeyStarts = new int[size + 1];
        for (int index = 0; index < size; index++) {
            totalKeyStarts[index + 1] = totalKeyStarts[index]
                    + TotalKeys.computeLength(Math.min(Payments.MAX_ID_BYTES, records.getKeyLength(index)));
        }
        totalKeys = new byte[totalKeyStarts[size]];
        PlainPaymentScanner scanner = new PlainPaymentScanner();
        for (int index = 0; index < size; index++) {
            parseRecord(index, scanner);
        }
    }

    private void parseRecord(int index, PlainPaymentScanner scanner) {
        int keyStart = records.getKeyStart(index);
        int keyLength = records.getKeyLength(index);
        int valueStart = records.getValueStart(index);
        int valueLength = records.getValueLength(index);
        if (valueLength > 0
                && valueLength <= PaymentParser.MAX_VALUE_BYTES
                && Identifiers.isValid(input, keyStart, keyLength)
                && scanner.scanFields(input, valueStart, valueStart + valueLength)) {
            idStarts[index] = scanner.idStart;
            idLengths[index] = scanner.idLength;
            amountsMinor[index] = scanner.amountMinor;
            TotalKeys.writeKey(input, keyStart, keyLength, scanner.currencyStart, totalKeys, totalKeyStarts[index]);
        }
    }

    /** Makes {@code payment} a view of the record at {@code index}, or returns false if that is no plain, valid payment. */
    boolean selectPayment(int index, PaymentView payment) {
        if (idLengths[index] == 0) {
            return false;
        }
        payment.merchant.setRange(input, records.getKeyStart(index), records.getKeyLength(index));
        payment.id.setRange(input, idStarts[index], idLengths[index]);
        payment.escapedId.setRange(input, idStarts[index], idLengths[index]);
        payment.totalKey.setRange(totalKeys, totalKeyStarts[index], totalKeyStarts[index + 1] - totalKeyStarts[index]);
        payment.amountMinor = amountsMinor[index];
        return true;
    }
}
