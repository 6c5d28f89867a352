package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Attachments;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.mirror.Standing;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * On the writer: the latest {@link Standing} of each log that has one. What this broker finds counts here at once, and
 * reaches the other brokers through the metadata log.
 */
public final class Standings {
    public static final Duration EVERY = Duration.ofMillis(200);

    /** The driver merges more notes than this. */
    private static final int MOST_NOTES = 64;

    private final Broker broker;
    private volatile Map<UUID, Book> books = Map.of();
    private volatile boolean anyClosed;
    private @Nullable Object readFrom;

    /** Of one generation of one link. */
    private record Book(
            int generation, Set<String> read, Map<PartitionId, Standing> latest, Map<PartitionId, Standing> unstored) {
        Book(int generation) {
            this(generation, ConcurrentHashMap.newKeySet(), new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
        }

        void learn(Standing standing) {
            latest.merge(standing.partition(), standing, Standing::latest);
        }
    }

    public Standings(Broker broker) {
        this.broker = broker;
    }

    /** Takes in the notes of the broker's view. */
    public synchronized void read() {
        LinkView view = broker.view();
        if (view.image().configs() == readFrom) {
            return;
        }
        readFrom = view.image().configs();
        Map<UUID, Book> next = new HashMap<>();
        boolean changed = false;
        for (Link link : view.links()) {
            if (link.state().inOffice()) {
                Book known = book(link);
                Book book = known != null ? known : new Book(link.generation());
                changed |= read(view, link, book);
                next.put(link.spec().id(), book);
            }
        }
        changed |= !next.keySet().equals(books.keySet());
        books = next;
        if (changed) {
            recount();
        }
    }

    private static boolean read(LinkView view, Link link, Book book) {
        Set<String> names = names(view, link, Standing.prefix(link));
        boolean changed = book.latest().isEmpty();
        book.read().retainAll(names);
        for (String name : names) {
            if (book.read().add(name)) {
                view.attachment(link.name(), name, Standing.Note.class)
                        .ifPresent(note -> note.logs().forEach(book::learn));
                changed = true;
            }
        }
        return changed;
    }

    private void recount() {
        anyClosed = books.values().stream()
                .flatMap(book -> book.latest().values().stream())
                .anyMatch(Standing::closes);
    }

    private @Nullable Book book(Link link) {
        Book book = books.get(link.spec().id());
        return book != null && book.generation() == link.generation() ? book : null;
    }

    /** Cheap. */
    boolean isEmpty() {
        return books.values().stream().allMatch(book -> book.latest().isEmpty());
    }

    /** False if no log of any link is closed. Cheap. */
    boolean isAnyClosed() {
        return anyClosed;
    }

    @Nullable
    Standing of(Link link, PartitionId id) {
        Book book = book(link);
        return book == null ? null : book.latest().get(id);
    }

    boolean closes(Link link, PartitionId id) {
        Standing standing = anyClosed ? of(link, id) : null;
        return standing != null && standing.closes();
    }

    /** Whether a log is closed and a next leader would not know. */
    boolean closesUnstored(Link link, PartitionId id) {
        Book book = book(link);
        return book != null && book.unstored().containsKey(id) && closes(link, id);
    }

    public boolean isAllStored() {
        return books.values().stream().allMatch(book -> book.unstored().isEmpty());
    }

    List<Standing> closed(Link link) {
        Book book = anyClosed ? book(link) : null;
        return book == null
                ? List.of()
                : book.latest().values().stream().filter(Standing::closes).toList();
    }

    synchronized void add(Link link, Standing standing) {
        Book book = book(link);
        if (book != null && !standing.equals(book.latest().get(standing.partition()))) {
            book.unstored().merge(standing.partition(), standing, Standing::latest);
            book.learn(standing);
            anyClosed |= standing.closes();
        }
    }

    /** Blocks. The driver also merges the notes, and removes those of earlier generations. */
    public void store(Link link) {
        Book book = book(link);
        List<Standing> own =
                book == null ? List.of() : List.copyOf(book.unstored().values());
        if (book != null && !own.isEmpty()) {
            Attachments.store(broker, link, notes(link, own));
            own.forEach(stored -> book.unstored().remove(stored.partition(), stored));
        }
        if (broker.isDriver()) {
            tidy(link, book);
        }
    }

    private void tidy(Link link, @Nullable Book book) {
        Map<String, String> changes = new LinkedHashMap<>();
        synchronized (this) {
            if (book != null && book.read().size() > MOST_NOTES) {
                changes.putAll(notes(link, book.latest().values()));
                book.read().forEach(name -> changes.put(name, ""));
            }
        }
        names(broker.view(), link, Standing.PREFIX).stream()
                .filter(name -> !name.startsWith(Standing.prefix(link)))
                .forEach(name -> changes.put(name, ""));
        Attachments.store(broker, link, changes);
    }

    /** The change of attachments that stores some. */
    public static Map<String, String> notes(Link link, Collection<Standing> standings) {
        return Attachments.notes(List.copyOf(standings), Standing.Note::new).stream()
                .collect(Collectors.toMap(json -> Standing.newName(link), json -> json));
    }

    private static Set<String> names(LinkView view, Link link, String prefix) {
        return view.attachmentNames(link.name()).stream()
                .filter(name -> name.startsWith(prefix))
                .collect(Collectors.toSet());
    }
}
