package dev.attest.cli.worker;

import dev.attest.RunningWorker;
import dev.attest.api.QueryResult;
import dev.attest.cli.common.HttpEndpoints.Response;
import dev.attest.cli.common.TotalsJson;
import dev.attest.payments.Payments;
import dev.attest.payments.Total;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/** Answers {@code GET /totals?merchant=ID[&partition=N]}. */
record TotalsEndpoint(RunningWorker worker) {
    CompletableFuture<Response> handleRequest(Map<String, String> parameters) {
        String merchant = parameters.getOrDefault("merchant", "");
        String partition = parameters.get("partition");
        if (merchant.isEmpty()
                || parameters.size() != (partition == null ? 1 : 2)
                || (partition != null && !partition.matches("[0-9]{1,9}"))) {
            throw new IllegalArgumentException("expected /totals?merchant=ID, optionally with &partition=NUMBER");
        }
        return (partition == null
                        ? worker.runQuery(Payments.TOTALS_QUERY, merchant)
                        : worker.runQuery(Payments.TOTALS_QUERY, merchant, Integer.parseInt(partition)))
                .thenApply(results -> createResponse(merchant, results));
    }

    private static Response createResponse(String merchant, List<QueryResult<SortedMap<String, Total>>> results) {
        return switch (results.size()) {
            case 0 -> Response.createText(404, "merchant " + merchant + " has no accepted payment");
            case 1 -> new Response(200, "application/json", TotalsJson.formatTotals(merchant, results.get(0)) + "\n");
            default ->
                Response.createText(
                        409,
                        "merchant " + merchant + " has separate totals in partitions "
                                + results.stream().map(QueryResult::partition).toList() + "; name one partition");
        };
    }
}
