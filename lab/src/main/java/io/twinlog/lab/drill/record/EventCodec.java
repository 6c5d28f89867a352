package io.twinlog.lab.drill.record;

import static org.apache.kafka.common.utils.internals.ByteUtils.readVarlong;
import static org.apache.kafka.common.utils.internals.ByteUtils.writeVarlong;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Event.Accounted;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Deletable;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.ExportedAsCommitted;
import io.twinlog.lab.drill.record.Event.Failed;
import io.twinlog.lab.drill.record.Event.Fetched;
import io.twinlog.lab.drill.record.Event.Keyed;
import io.twinlog.lab.drill.record.Event.LeftOut;
import io.twinlog.lab.drill.record.Event.Made;
import io.twinlog.lab.drill.record.Event.OutOfRange;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Refreshed;
import io.twinlog.lab.drill.record.Event.Replayed;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Event.Started;
import io.twinlog.lab.drill.record.Event.Stopped;
import io.twinlog.lab.drill.record.Event.Unanswered;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/** An event on disk: a letter for its kind, then its fields as variable-length integers. */
final class EventCodec {
    private static final int LONGEST_ERROR = 1_000;

    private EventCodec() {}

    static void write(Event event, DataOutputStream out) throws IOException {
        if (event instanceof Sent e) {
            write(
                    out,
                    'S',
                    e.partition(),
                    e.id(),
                    e.transaction(),
                    e.bytes(),
                    e.acknowledged() ? 1 : 0,
                    e.offset(),
                    e.sentUs(),
                    e.doneUs() - e.sentUs());
        } else if (event instanceof Read e) {
            write(
                    out,
                    'R',
                    e.partition(),
                    e.reader().code(),
                    e.offset(),
                    e.leaderEpoch(),
                    e.id(),
                    e.transaction(),
                    e.source(),
                    e.atUs());
        } else if (event instanceof Committed e) {
            write(out, 'C', e.partition(), e.group().code(), e.offset(), e.sentUs(), e.doneUs());
        } else if (event instanceof Fetched e) {
            write(out, 'G', e.partition(), e.group().code(), e.offset(), e.sentUs(), e.doneUs());
        } else if (event instanceof Unanswered e) {
            write(out, 'U', e.partition(), e.group().code(), e.offset(), e.doneUs());
        } else if (event instanceof Keyed e) {
            write(out, 'K', e.partition(), e.id(), e.key(), e.tombstone() ? 1 : 0);
        } else if (event instanceof Made e) {
            write(out, 'D', e.partition(), e.transaction(), e.source());
        } else if (event instanceof OutOfRange e) {
            write(out, 'O', e.partition(), e.reader().code(), e.offset(), e.logStart(), e.atUs());
        } else if (event instanceof Stopped e) {
            write(out, 'P', e.partition(), e.reader().code(), e.position(), e.logEnd());
        } else if (event instanceof Ended e) {
            write(out, 'T', e.transaction(), e.records(), e.outcome().ordinal(), e.beganUs(), e.endingUs(), e.doneUs());
            writeText(out, e.error());
        } else if (event instanceof ExportedAsCommitted e) {
            write(out, 'X', e.transaction());
        } else if (event instanceof Refreshed e) {
            write(out, 'M', e.client().code(), e.atUs());
        } else if (event instanceof Failed e) {
            write(out, 'F', e.client().code(), e.atUs());
            writeText(out, e.error());
        } else if (event instanceof Accounted e) {
            write(out, 'A', e.flip(), e.atUs(), e.keptUntilUs());
            writeText(out, e.unknown());
        } else if (event instanceof Replayed e) {
            write(out, 'Y', e.whole() ? 1 : 0);
        } else if (event instanceof LeftOut e) {
            write(out, 'L');
            writeText(out, e.producer());
        } else if (event instanceof Deletable e) {
            write(out, 'E', e.index(), e.before(), e.answered() ? 1 : 0, e.sentUs());
        } else if (event instanceof Started e) {
            write(out, 'B', e.index(), e.start(), e.sentUs(), e.doneUs());
        }
    }

    private static void writeText(DataOutputStream out, String text) throws IOException {
        out.writeUTF(text.substring(0, Math.min(text.length(), LONGEST_ERROR)));
    }

    private static void write(DataOutputStream out, char kind, long... fields) throws IOException {
        out.writeByte(kind);
        for (long field : fields) {
            writeVarlong(field, out);
        }
    }

    static Event read(int kind, DataInputStream in) throws IOException {
        return switch (kind) {
            case 'S' -> {
                long[] f = fields(in, 8);
                yield new Sent((int) f[0], f[1], f[2], (int) f[3], f[4] == 1, f[5], f[6], f[6] + f[7]);
            }
            case 'R' -> {
                long[] f = fields(in, 8);
                yield new Read((int) f[0], client(f[1]), f[2], (int) f[3], f[4], f[5], f[6], f[7]);
            }
            case 'C' -> {
                long[] f = fields(in, 5);
                yield new Committed((int) f[0], client(f[1]), f[2], f[3], f[4]);
            }
            case 'G' -> {
                long[] f = fields(in, 5);
                yield new Fetched((int) f[0], client(f[1]), f[2], f[3], f[4]);
            }
            case 'U' -> {
                long[] f = fields(in, 4);
                yield new Unanswered((int) f[0], client(f[1]), f[2], f[3]);
            }
            case 'K' -> {
                long[] f = fields(in, 4);
                yield new Keyed((int) f[0], f[1], (int) f[2], f[3] == 1);
            }
            case 'D' -> {
                long[] f = fields(in, 3);
                yield new Made((int) f[0], f[1], f[2]);
            }
            case 'O' -> {
                long[] f = fields(in, 5);
                yield new OutOfRange((int) f[0], client(f[1]), f[2], f[3], f[4]);
            }
            case 'P' -> {
                long[] f = fields(in, 4);
                yield new Stopped((int) f[0], client(f[1]), f[2], f[3]);
            }
            case 'T' -> {
                long[] f = fields(in, 6);
                yield new Ended(f[0], (int) f[1], Outcome.values()[(int) f[2]], f[3], f[4], f[5], in.readUTF());
            }
            case 'X' -> new ExportedAsCommitted(readVarlong(in));
            case 'M' -> {
                long[] f = fields(in, 2);
                yield new Refreshed(client(f[0]), f[1]);
            }
            case 'F' -> {
                long[] f = fields(in, 2);
                yield new Failed(client(f[0]), in.readUTF(), f[1]);
            }
            case 'A' -> {
                long[] f = fields(in, 3);
                yield new Accounted((int) f[0], f[1], f[2], in.readUTF());
            }
            case 'Y' -> new Replayed(readVarlong(in) == 1);
            case 'L' -> new LeftOut(in.readUTF());
            case 'E' -> {
                long[] f = fields(in, 4);
                yield new Deletable((int) f[0], f[1], f[2] == 1, f[3]);
            }
            case 'B' -> {
                long[] f = fields(in, 4);
                yield new Started((int) f[0], f[1], f[2], f[3]);
            }
            default -> throw new IOException("unknown kind of event " + kind);
        };
    }

    private static Client client(long code) {
        return Client.decode((int) code);
    }

    private static long[] fields(DataInputStream in, int count) throws IOException {
        long[] fields = new long[count];
        for (int i = 0; i < count; i++) {
            fields[i] = readVarlong(in);
        }
        return fields;
    }
}
