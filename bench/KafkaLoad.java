import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The Java producer of bench/kafka. It takes and prints the same as kafka_load.py. */
public class KafkaLoad {
    public static void main(String[] args) throws Exception {
        int rate = Integer.parseInt(args[2]);
        long[] waitsUs = new long[Integer.parseInt(args[3])], offsets = waitsUs.clone();
        Map<String, Object> settings = Map.of(
            "bootstrap.servers", args[0], "batch.size", 1_000_000, "linger.ms", Integer.getInteger("linger.ms", 12));
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.partitionsFor(args[1]);
            System.out.println("starting");
            long began = System.nanoTime();
            for (int next = 0; next < waitsUs.length; next++) {
                int index = next;
                long due = began + index * 1_000_000_000L / rate;
                while (System.nanoTime() < due) {
                    LockSupport.parkNanos(500_000);
                }
                var value = ByteBuffer.allocate(1024);
                while (value.hasRemaining()) {
                    value.putLong(index);
                }
                producer.send(new ProducerRecord<>(args[1], value.array()), (sent, error) -> {
                    if (error != null) {
                        System.err.println("record " + index + " was told " + error);
                        Runtime.getRuntime().halt(1);
                    }
                    offsets[index] = sent.offset();
                    waitsUs[index] = (System.nanoTime() - due) / 1000;
                });
            }
        }
        System.out.println(Arrays.deepToString(new long[][] {waitsUs, offsets}));
    }
}
