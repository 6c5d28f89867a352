package io.twinlog.agent.log;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Internal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.Replicas;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives up a move to another disk that a restart would finish with a short log. The controller is told of the new disk when the
 * move first catches up, and the move may then fall behind again. At its start Kafka takes that note's word, and deletes the
 * whole log. Without the move's log it keeps the whole one, and corrects the note.
 */
public final class UnfinishedMoves implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(UnfinishedMoves.class);

    private final Broker broker;

    public UnfinishedMoves(Broker broker) {
        this.broker = broker;
    }

    /** Kafka is about to load the logs. */
    @Override
    public void start() {
        List<Path> disks =
                broker.server().config().logDirs().stream().map(Path::of).toList();
        for (Path disk : disks.size() > 1 && !broker.links().isEmpty() ? disks : List.<Path>of()) {
            try {
                for (Path folder : Files.isDirectory(disk) ? LogFolders.list(disk) : List.<Path>of()) {
                    if (folder.toString().endsWith(LogFileUtils.FUTURE_DIR_SUFFIX)) {
                        giveUpIfNoted(disk, folder, disks);
                    }
                }
            } catch (IOException | KafkaException e) {
                LOG.warn("Could not look for unfinished moves in {}", disk, e);
            }
        }
    }

    private void giveUpIfNoted(Path disk, Path move, List<Path> disks) throws IOException {
        LinkView view = broker.view();
        Optional<Uuid> id = LogFolders.topicId(move);
        TopicImage topic = id.map(view.image().topics()::getTopic).orElse(null);
        if (topic == null || !(Logs.isMirrored(view, topic.name()) || Internal.isInternal(topic.name()))) {
            return;
        }
        var name = new TopicPartition(
                topic.name(), LocalLog.parseTopicPartitionName(move.toFile()).partition());
        var state = topic.partitions().get(name.partition());
        if (state != null
                && Replicas.contains(state.replicas, broker.brokerId())
                && state.directory(broker.brokerId()).toString().equals(directoryId(disk))
                && disks.stream()
                        .anyMatch(other -> LogFolders.topicId(other.resolve(name.toString()))
                                .equals(id))) {
            Files.move(move, disk.resolve(LocalLog.logDeleteDirName(name)));
            LOG.warn("Gave up the move of {} to {}, which may lack records; order it again", name, disk);
        }
    }

    private static String directoryId(Path disk) throws IOException {
        return Utils.loadProps(disk.resolve("meta.properties").toString()).getProperty("directory.id", "");
    }
}
