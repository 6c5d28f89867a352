package io.twinlog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every relative link in the repository's Markdown leads to a file, and to a heading if it names one. */
class ManualTest {
    private static final Pattern CODE_BLOCK = Pattern.compile("```.*?```", Pattern.DOTALL);
    private static final Pattern CODE_SPAN = Pattern.compile("`[^`\n]*`");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^)#:\\s]*)(?:#([^)\\s]+))?\\)");
    private static final Pattern INCLUDED = Pattern.compile("<include>([^/<]+)");
    private static final Pattern HEADING = Pattern.compile("^#+ (.+)$", Pattern.MULTILINE);

    @Test
    void everyLinkLeadsSomewhere() throws IOException {
        Path root = Path.of("..");

        assertThat(pages(root)).contains(root.resolve("docs/runbooks.md"), root.resolve("journal/README.md"));
        assertThat(brokenLinks(root)).isEmpty();
    }

    @Test
    void noLinkLeadsOutOfTheArchive() throws IOException {
        Path root = Path.of("..");
        List<Path> shipped = new ArrayList<>();
        for (String assembly : List.of("release.xml", "archive.xml")) {
            INCLUDED.matcher(Files.readString(root.resolve("dist/src/assembly").resolve(assembly)))
                    .results()
                    .forEach(included -> shipped.add(root.resolve(included.group(1))));
        }

        assertThat(shipped).contains(root.resolve("README.md"), root.resolve("docs"));
        assertThat(brokenLinks(root, file -> shipped.stream().anyMatch(file.normalize()::startsWith)))
                .isEmpty();
    }

    @Test
    void aMissingPageOrHeadingIsNamed(@TempDir Path root) throws IOException {
        Files.writeString(root.resolve("a.md"), """
                ## The `check` command's codes
                [1](#the-check-commands-codes) [2](a.md#other) [3](b.md) [4](https://example.com) `[5](c.md)`
                """);

        assertThat(brokenLinks(root)).containsExactly("a.md: ](a.md#other)", "a.md: ](b.md)");
    }

    private static List<String> brokenLinks(Path root) throws IOException {
        return brokenLinks(root, any -> true);
    }

    private static List<String> brokenLinks(Path root, Predicate<Path> present) throws IOException {
        List<String> broken = new ArrayList<>();
        for (Path page : pages(root).stream().filter(present).toList()) {
            String text = CODE_SPAN.matcher(prose(page)).replaceAll("");
            for (MatchResult link : RELATIVE_LINK.matcher(text).results().toList()) {
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                String anchor = link.group(2);
                if (!Files.exists(target)
                        || !present.test(target)
                        || (anchor != null && !anchors(target).contains(anchor))) {
                    broken.add(root.relativize(page) + ": " + link.group());
                }
            }
        }
        return broken;
    }

    /** Leaves out hidden folders and builds' output, where other tests' files come and go. */
    private static List<Path> pages(Path folder) throws IOException {
        List<Path> pages = new ArrayList<>();
        try (var entries = Files.newDirectoryStream(folder, "[!.]*")) {
            for (Path entry : entries) {
                if (entry.toString().endsWith(".md")) {
                    pages.add(entry);
                } else if (Files.isDirectory(entry) && !entry.endsWith("target") && !entry.endsWith("node_modules")) {
                    pages.addAll(pages(entry));
                }
            }
        }
        return pages;
    }

    /** As GitHub makes them. */
    private static List<String> anchors(Path page) throws IOException {
        return HEADING.matcher(prose(page))
                .results()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    private static String prose(Path page) throws IOException {
        return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
    }
}
