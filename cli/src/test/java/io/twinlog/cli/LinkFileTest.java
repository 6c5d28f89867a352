package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.ClusterNames;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkFileTest {
    @TempDir
    Path dir;

    @Test
    void anExportIsTheSameFromBothClustersAndReadsBackAsItsFlags() throws IOException {
        LinkSpec east = spec("west", "west-1:9092");
        LinkSpec west = spec("east", "[::1]:9092");
        LinkEntry entry = LinkEntry.of(east, west, new ClusterNames.Named("east", Map.of("east", "no")));
        String text = LinkFile.text(List.of(entry));

        assertThat(LinkFile.text(
                        List.of(LinkEntry.of(west, east, new ClusterNames.Named("west", Map.of("east", "no"))))))
                .isEqualTo(text);
        assertThat(text).doesNotContain("&id");
        for (String saved : List.of(text, "\uFEFF---\r\n# ours\r\n" + text.replace("\n", "  \r\n"))) {
            LinkEntry read = read(saved).get(0);
            assertThat(read.link()).isEqualTo("007");
            assertThat(read.flags()).isEqualTo(entry.flags()).contains("--exclude-groups=", "--topics=[ab]: \\d+ #x");
            assertThat(read.clusters()).isEqualTo(entry.clusters());
        }
    }

    @Test
    void whatIsTypedStaysText() throws IOException {
        List<LinkEntry> links = read("""
                links:
                  - &first
                    link: 007
                    topics: 1.10
                    groups: [no, 0x1F]
                    exclude-topics:
                    auto-failover: off
                  - <<: *first
                    link: second
                """);

        assertThat(links).extracting(LinkEntry::link).containsExactly("007", "second");
        assertThat(links)
                .allSatisfy(link -> assertThat(link.flags())
                        .containsExactlyInAnyOrder(
                                "--topics=1.10",
                                "--groups=no",
                                "--groups=0x1F",
                                "--exclude-topics=",
                                "--auto-failover=off"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            "links:;- link: a;  topcs: b" | line 3: the key 'topcs' is unknown here; the nearest is 'topics'
            "links:;- link: a;  writer: east" | the key 'writer' is unknown
            "links:;- link: a;  mode: sync;  mode: async" | line 4: 'mode' is given twice
            "links:;- link: a;- link: a" | 'a' is given twice
            "links:;- mode: sync" | the key 'link' is missing
            "links:;\t- link: a" | indent with spaces
            "links:;- link: a;  topics: *" | put patterns in single quotes
            "links:;- link: a;  topics: \u201Cpay.*\u201D" | curly quote
            "links:;- link: a;  mode: [sync]" | one value belongs here
            "links: [];---;links: []" | a single document
            "# nothing" | it is empty
            """)
    void aMistakeIsNamed(String lines, String cause) {
        assertThatThrownBy(() -> read(lines.replace(';', '\n')))
                .hasMessageContaining(cause)
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo("bad-file"));
    }

    @Test
    void anotherEncodingAndAHugeFileAreRefused() throws IOException {
        Path wide = Files.writeString(dir.resolve("wide.yaml"), "links: []", StandardCharsets.UTF_16);

        assertThatThrownBy(new LinkFile(wide)::read).hasMessageContaining("UTF-16");
        assertThatThrownBy(() -> read("#".repeat(1_000_001))).hasMessageContaining("1 MB");
    }

    private List<LinkEntry> read(String text) throws IOException {
        return new LinkFile(Files.writeString(dir.resolve("links.yaml"), text)).read();
    }

    private static LinkSpec spec(String peer, String address) {
        NameFilter topics = new NameFilter(List.of("[ab]: \\d+ #x", "null"), List.of("caf\u00E9.*"));
        return new LinkSpec(
                "007",
                new UUID(1, 1),
                peer,
                List.of(address),
                "https://witness:9470",
                topics,
                NameFilter.ALL,
                NameFilter.ALL,
                List.of(),
                0,
                false);
    }
}
