package dev.attest.recovery;

import dev.attest.payments.ImportContent;
import dev.attest.payments.PaymentResults;
import dev.attest.payments.Payments;

/** Lets a recovery read the results and the imports of the payments job. */
public final class PaymentFormats {
    public static final ResultFormat RESULTS = new ResultFormat(
            PaymentResults.STORE_NAMES,
            Payments.IMPORTS,
            new ImportFormat(
                    ImportContent::hasHandover,
                    ImportContent::findTakeoverOffsets,
                    ImportContent::hasRows,
                    ImportContent::hasTotals,
                    ImportContent::visitIds,
                    ImportContent::readLastOpening,
                    PaymentResults::encodeImport),
            PaymentResults.RESULT_PATTERN,
            PaymentResults::parsePaymentId,
            PaymentResults::extractDecision,
            PaymentResults::extractTotal,
            PaymentResults::compareCount,
            PaymentResults::findIdIfImported);

    private PaymentFormats() {}
}
