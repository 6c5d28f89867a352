package io.twinlog.agent.mirror;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;

/** The bytes of one file of {@link SimDisk}. As on Linux, they outlive its names for those who have it open. */
final class SimFile {
    /** When every file seems to have been written, so that a schedule's clock decides whether segments look old. */
    static final long WRITTEN_MILLIS = 1L << 41;

    static final int INDEX_BYTES = 8192;

    /** Kafka's indexes need direct buffers, which are slow to make. These are used again by the next schedule. */
    private static final ByteBuffer MAPPED = ByteBuffer.allocateDirect(64 << 20);

    private static final byte[] ZEROS = new byte[INDEX_BYTES];

    long modifiedMillis = WRITTEN_MILLIS;
    private ByteBuffer bytes = ByteBuffer.allocate(0);
    private int size;
    /** A loss of power takes nothing below this. */
    int synced;

    static void unmapAll() {
        MAPPED.clear();
    }

    int size() {
        return size;
    }

    byte[] read() {
        byte[] all = new byte[size];
        bytes.get(0, all);
        return all;
    }

    void write(int position, ByteBuffer source) {
        int length = source.remaining();
        resize(Math.max(size, position + length));
        bytes.put(position, source, source.position(), length);
        source.position(source.limit());
    }

    void resize(int next) {
        if (next > bytes.capacity()) {
            if (bytes.isDirect()) {
                throw new IllegalStateException("an index of " + next + " bytes");
            }
            bytes = ByteBuffer.allocate(Math.max(next, 2 * size)).put(0, bytes, 0, size);
        } else {
            for (int from = size; from < next; from += ZEROS.length) {
                bytes.put(from, ZEROS, 0, Math.min(ZEROS.length, next - from));
            }
        }
        size = next;
        synced = Math.min(synced, next);
    }

    FileChannel open() {
        return new Channel();
    }

    private final class Channel extends FileChannel {
        private long position;

        private void checkOpen() throws ClosedChannelException {
            if (!isOpen()) {
                throw new ClosedChannelException();
            }
        }

        @Override
        public int read(ByteBuffer into, long from) throws IOException {
            checkOpen();
            if (from >= size) {
                return -1;
            }
            int length = Math.min(into.remaining(), size - (int) from);
            into.put(bytes.slice((int) from, length));
            return length;
        }

        @Override
        public int read(ByteBuffer into) throws IOException {
            int length = read(into, position);
            position += Math.max(0, length);
            return length;
        }

        @Override
        public int write(ByteBuffer source, long at) throws IOException {
            checkOpen();
            int length = source.remaining();
            SimFile.this.write((int) at, source);
            return length;
        }

        @Override
        public int write(ByteBuffer source) throws IOException {
            int length = write(source, position);
            position += length;
            return length;
        }

        @Override
        public long position() {
            return position;
        }

        @Override
        public FileChannel position(long next) {
            position = next;
            return this;
        }

        @Override
        public long size() throws IOException {
            checkOpen();
            return size;
        }

        @Override
        public FileChannel truncate(long length) throws IOException {
            checkOpen();
            resize((int) Math.min(size, length));
            position = Math.min(position, length);
            return this;
        }

        @Override
        public void force(boolean metadata) throws IOException {
            checkOpen();
            synced = size;
        }

        @Override
        public MappedByteBuffer map(MapMode mode, long from, long length) {
            if (!bytes.isDirect()) {
                bytes = MAPPED.slice(MAPPED.position(), INDEX_BYTES).put(0, bytes, 0, size);
                MAPPED.position(MAPPED.position() + INDEX_BYTES);
            }
            return (MappedByteBuffer) bytes.slice((int) from, (int) length);
        }

        @Override
        public FileLock tryLock(long from, long length, boolean shared) {
            return new FileLock(this, from, length, shared) {
                @Override
                public boolean isValid() {
                    return true;
                }

                @Override
                public void release() {}
            };
        }

        @Override
        protected void implCloseChannel() {}

        @Override
        public FileLock lock(long from, long length, boolean shared) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long read(ByteBuffer[] into, int first, int count) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long write(ByteBuffer[] sources, int first, int count) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long transferTo(long from, long count, WritableByteChannel target) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long transferFrom(ReadableByteChannel source, long at, long count) {
            throw new UnsupportedOperationException();
        }
    }
}
