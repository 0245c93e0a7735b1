import java.io.*;
import java.net.*;
import java.nio.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * Delays each Kafka frame on loopback ports, in both directions, and prints one line for each answered request.
 * Arguments: first listening port, first broker port, broker count, one-way delay in ms.
 * Output: start and end as the client sees them (epoch ms), client ID, API key, broker, connection, response bytes.
 */
public class DelayProxy {
    interface Job { void run() throws Exception; }

    record Frame(long dueNanos, byte[] bytes) {}

    static final AtomicInteger connectionCount = new AtomicInteger();
    static final PrintStream output = new PrintStream(new BufferedOutputStream(System.out));
    static long delayMs;

    static void startThread(Job job, Closeable... resources) {
        new Thread(null, () -> {
            try { job.run(); } catch (Exception e) { /* The connection has ended. */ }
            for (Closeable resource : resources) try { resource.close(); } catch (IOException e) { /* Already closed. */ }
        }, "proxy", 128 << 10).start();
    }

    static void forwardFrames(Socket source, Socket target, java.util.function.Consumer<ByteBuffer> listener) {
        var frames = new LinkedBlockingQueue<Frame>();
        startThread(() -> {
            var input = new DataInputStream(new BufferedInputStream(source.getInputStream()));
            while (true) {
                int size = input.readInt();
                byte[] bytes = ByteBuffer.allocate(size + 4).putInt(size).array();
                input.readFully(bytes, 4, size);
                listener.accept(ByteBuffer.wrap(bytes));
                frames.add(new Frame(System.nanoTime() + delayMs * 1_000_000, bytes));
            }
        }, () -> frames.add(new Frame(0, null)));
        startThread(() -> {
            for (Frame frame; (frame = frames.take()).bytes() != null; ) {
                while (frame.dueNanos() > System.nanoTime()) java.util.concurrent.locks.LockSupport.parkNanos(frame.dueNanos() - System.nanoTime());
                target.getOutputStream().write(frame.bytes());
            }
        }, source, target);
    }

    static void forwardConnection(Socket client, int brokerPort, int broker) throws IOException {
        Socket server;
        try { server = new Socket("127.0.0.1", brokerPort); } catch (IOException e) { client.close(); return; }
        client.setTcpNoDelay(true);
        server.setTcpNoDelay(true);
        int connection = connectionCount.incrementAndGet();
        var requests = new ConcurrentHashMap<Integer, Object[]>();
        forwardFrames(client, server, frame -> requests.put(frame.getInt(8), new Object[] {
            System.currentTimeMillis(), new String(frame.array(), 14, Math.max(0, frame.getShort(12))), frame.getShort(4)}));
        forwardFrames(server, client, frame -> {
            Object[] request = requests.remove(frame.getInt(4));
            output.println(request[0] + " " + (System.currentTimeMillis() + delayMs) + " " + request[1] + " " + request[2] + " " + broker + " " + connection + " " + frame.limit());
        });
    }

    public static void main(String[] arguments) throws Exception {
        delayMs = Long.parseLong(arguments[3]);
        for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
            int broker = index;
            var listener = new ServerSocket(Integer.parseInt(arguments[0]) + broker, 1024, InetAddress.getByName("127.0.0.1"));
            startThread(() -> { while (true) forwardConnection(listener.accept(), Integer.parseInt(arguments[1]) + broker, broker); });
        }
        for (; ; Thread.sleep(500)) output.flush();
    }
}
