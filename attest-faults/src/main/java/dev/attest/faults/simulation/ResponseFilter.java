package dev.attest.faults.simulation;

import dev.attest.peer.PeerNetwork;
import dev.attest.peer.PeerService;
import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Observes or changes the responses that a worker receives from its peers. */
@FunctionalInterface
interface ResponseFilter {
    ResponseFilter NONE = (service, response) -> response;

    /** May change {@code response} in place. */
    byte[] filterResponse(PeerService service, byte[] response);

    /** Returns a filter that flips a bit in one of 30 responses of transfers. */
    static ResponseFilter createBitFlips(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        return (service, response) -> {
            boolean isTransfer = service == PeerService.CHECKPOINT || service == PeerService.FILE;
            if (isTransfer && response.length > 0 && random.nextInt(30) == 0) {
                response[random.nextInt(response.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            }
            return response;
        };
    }

    default PeerNetwork decorateNetwork(PeerNetwork network) {
        return (PeerNetwork) Proxy.newProxyInstance(
                PeerNetwork.class.getClassLoader(), new Class<?>[] {PeerNetwork.class}, (proxy, method, arguments) -> {
                    Object result = method.invoke(network, arguments);
                    return method.getName().equals("sendRequest")
                            ? ((CompletableFuture<?>) result)
                                    .thenApply(response ->
                                            filterResponse((PeerService) arguments[1], ((byte[]) response).clone()))
                            : result;
                });
    }
}
