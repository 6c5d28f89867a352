package io.twinlog.agent.mirror;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The disks, in memory: on real ones, most of a schedule's time goes into system calls. {@link SimLoader} leads here each
 * call of {@code File} and {@code Files}, by its name. One that is missing here fails.
 */
@SuppressWarnings("UnusedVariable")
public final class SimDisk {
    /** Each folder's entries by name, with null for a folder. */
    private static final Map<String, TreeMap<String, SimFile>> FOLDERS = new HashMap<>(Map.of("/", new TreeMap<>()));

    static boolean nearlyFull;

    private SimDisk() {}

    /** Stands in for a {@code RandomAccessFile}. */
    public static final class RandomAccess implements java.io.Closeable {
        private final SimFile file;

        public RandomAccess(File name, String mode) throws IOException {
            file = mode.contains("w") ? made(name) : existing(name);
        }

        public long length() {
            return file.size();
        }

        public void setLength(long length) {
            file.resize((int) length);
        }

        public FileChannel getChannel() {
            return file.open();
        }

        @Override
        public void close() {}
    }

    /** Stands in for a {@code FileOutputStream}. */
    public static final class Output extends ByteArrayOutputStream {
        private final SimFile file;

        public Output(File name) throws IOException {
            file = made(name);
        }

        public FileDescriptor getFD() {
            return null;
        }

        @Override
        public void close() {
            file.resize(0);
            file.write(0, ByteBuffer.wrap(buf, 0, count));
        }
    }

    private static TreeMap<String, SimFile> around(File name) throws NoSuchFileException {
        TreeMap<String, SimFile> folder = FOLDERS.get(name.getParent());
        if (folder == null) {
            throw new NoSuchFileException(name.getPath());
        }
        return folder;
    }

    private static SimFile find(File name) {
        TreeMap<String, SimFile> folder = FOLDERS.get(name.getParent());
        return folder == null ? null : folder.get(name.getName());
    }

    private static SimFile existing(File name) throws NoSuchFileException {
        SimFile file = find(name);
        if (file == null) {
            throw new NoSuchFileException(name.getPath());
        }
        return file;
    }

    private static SimFile made(File name) throws NoSuchFileException {
        return around(name).computeIfAbsent(name.getName(), absent -> new SimFile());
    }

    // java.io.File

    public static boolean exists(File name) {
        return isFile(name) || isDirectory(name);
    }

    public static boolean canRead(File name) {
        return exists(name);
    }

    public static boolean isFile(File name) {
        return find(name) != null;
    }

    public static boolean isDirectory(File name) {
        return FOLDERS.containsKey(name.getPath());
    }

    public static long lastModified(File name) {
        return isFile(name) ? find(name).modifiedMillis : 0;
    }

    public static long getUsableSpace(File name) {
        return nearlyFull ? 1 : 100;
    }

    public static long getTotalSpace(File name) {
        return 100;
    }

    public static String getCanonicalPath(File name) {
        return name.getPath();
    }

    public static File[] listFiles(File folder) {
        TreeMap<String, SimFile> entries = FOLDERS.get(folder.getPath());
        return entries == null
                ? null
                : entries.keySet().stream().map(name -> new File(folder, name)).toArray(File[]::new);
    }

    public static boolean createNewFile(File name) throws IOException {
        return around(name).putIfAbsent(name.getName(), new SimFile()) == null;
    }

    public static boolean mkdirs(File folder) {
        if (exists(folder)) {
            return false;
        }
        mkdirs(folder.getParentFile());
        FOLDERS.get(folder.getParent()).put(folder.getName(), null);
        FOLDERS.put(folder.getPath(), new TreeMap<>());
        return true;
    }

    public static boolean delete(File name) throws IOException {
        if (!exists(name)) {
            return false;
        }
        if (isDirectory(name) && !FOLDERS.remove(name.getPath(), Map.of())) {
            throw new DirectoryNotEmptyException(name.getPath());
        }
        around(name).remove(name.getName());
        return true;
    }

    public static boolean renameTo(File from, File to) throws IOException {
        if (isDirectory(from)) {
            mkdirs(to);
            for (File entry : listFiles(from)) {
                renameTo(entry, new File(to, entry.getName()));
            }
        } else if (isFile(from)) {
            around(to).put(to.getName(), find(from));
        }
        return from.equals(to) || delete(from);
    }

    public static void sync(FileDescriptor file) {}

    // java.nio.file.Files and FileChannel

    public static FileChannel open(Path name, OpenOption... options) throws IOException {
        return (List.of(options).contains(StandardOpenOption.CREATE) ? made(name.toFile()) : existing(name.toFile()))
                .open();
    }

    public static long size(Path name) throws IOException {
        return existing(name.toFile()).size();
    }

    public static boolean isRegularFile(Path name, LinkOption... options) {
        return isFile(name.toFile());
    }

    public static boolean isDirectory(Path name, LinkOption... options) {
        return isDirectory(name.toFile());
    }

    public static Stream<Path> list(Path folder) throws IOException {
        if (!isDirectory(folder)) {
            throw new NoSuchFileException(folder.toString());
        }
        return Stream.of(listFiles(folder.toFile())).map(File::toPath);
    }

    public static Path createDirectories(Path folder, FileAttribute<?>... attributes) {
        mkdirs(folder.toFile());
        return folder;
    }

    public static Path createFile(Path name, FileAttribute<?>... attributes) throws IOException {
        if (!createNewFile(name.toFile())) {
            throw new FileAlreadyExistsException(name.toString());
        }
        return name;
    }

    public static Path createLink(Path link, Path target) throws IOException {
        around(link.toFile()).put(link.toFile().getName(), existing(target.toFile()));
        return link;
    }

    public static Path move(Path from, Path to, CopyOption... options) throws IOException {
        if (!renameTo(from.toFile(), to.toFile())) {
            throw new NoSuchFileException(from.toString());
        }
        return to;
    }

    public static boolean deleteIfExists(Path name) throws IOException {
        return delete(name.toFile());
    }

    public static void delete(Path name) throws IOException {
        if (!deleteIfExists(name)) {
            throw new NoSuchFileException(name.toString());
        }
    }

    public static Path setLastModifiedTime(Path name, FileTime time) throws IOException {
        existing(name.toFile()).modifiedMillis = time.toMillis();
        return name;
    }

    public static byte[] readAllBytes(Path name) throws IOException {
        return existing(name.toFile()).read();
    }

    public static InputStream newInputStream(Path name, OpenOption... options) throws IOException {
        return new ByteArrayInputStream(readAllBytes(name));
    }

    public static BufferedReader newBufferedReader(Path name, Charset charset) throws IOException {
        return new BufferedReader(new InputStreamReader(newInputStream(name), charset), 256);
    }

    public static Path write(Path name, byte[] bytes, OpenOption... options) throws IOException {
        SimFile file = made(name.toFile());
        file.resize(0);
        file.write(0, ByteBuffer.wrap(bytes));
        return name;
    }

    public static long copy(InputStream from, Path to, CopyOption... options) throws IOException {
        return size(write(to, from.readAllBytes()));
    }

    public static Path writeString(Path name, CharSequence text, OpenOption... options) throws IOException {
        return write(name, text.toString().getBytes(StandardCharsets.UTF_8));
    }

    /** For Kafka's {@code Utils.delete}. */
    public static void deleteAll(File name) throws IOException {
        for (File entry : isDirectory(name) ? listFiles(name) : new File[0]) {
            deleteAll(entry);
        }
        delete(name);
    }

    static int syncedBytes(File name) throws IOException {
        return existing(name).synced;
    }

    /** Every file under a folder. */
    static Stream<Path> files(File name) {
        return isDirectory(name) ? Stream.of(listFiles(name)).flatMap(SimDisk::files) : Stream.of(name.toPath());
    }
}
