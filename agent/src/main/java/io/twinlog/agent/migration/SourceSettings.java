package io.twinlog.agent.migration;

import io.twinlog.core.sync.Catalog;
import io.twinlog.core.sync.ForeignSettings;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.jspecify.annotations.Nullable;

/**
 * A topic's settings on the source.
 *
 * @param own those set on the topic itself
 */
record SourceSettings(Map<String, String> own, Map<String, String> effective) {
    static Map<String, SourceSettings> read(SourceCluster source, Collection<String> topics) {
        return topics.isEmpty()
                ? Map.of()
                : parse(source.onAny(connection -> connection.call(request(topics, null), SourceCluster.TIMEOUT)));
    }

    /** @param keys null for all */
    static DescribeConfigsRequest.Builder request(Collection<String> topics, @Nullable List<String> keys) {
        return request(ConfigResource.Type.TOPIC, topics, keys);
    }

    static DescribeConfigsRequest.Builder request(
            ConfigResource.Type type, Collection<String> names, @Nullable List<String> keys) {
        return new DescribeConfigsRequest.Builder(new DescribeConfigsRequestData()
                .setResources(names.stream()
                        .map(name -> new DescribeConfigsResource()
                                .setResourceType(type.id())
                                .setResourceName(name)
                                .setConfigurationKeys(keys))
                        .toList()));
    }

    static Map<String, SourceSettings> parse(DescribeConfigsResponse answer) {
        Map<String, SourceSettings> byTopic = new TreeMap<>();
        for (var topic : answer.data().results()) {
            SourceCluster.check("describe the settings of " + topic.resourceName(), topic.errorCode());
            SourceSettings settings = new SourceSettings(new TreeMap<>(), new TreeMap<>());
            for (var setting : topic.configs()) {
                if (setting.value() != null) {
                    settings.effective.put(setting.name(), setting.value());
                    if (setting.configSource() == DescribeConfigsResponse.ConfigSource.TOPIC_CONFIG.id()) {
                        settings.own.put(setting.name(), setting.value());
                    }
                }
            }
            byTopic.put(topic.resourceName(), settings);
        }
        return byTopic;
    }

    ForeignSettings forCopy(Catalog local) {
        return ForeignSettings.of(own, effective, local.defaults());
    }
}
