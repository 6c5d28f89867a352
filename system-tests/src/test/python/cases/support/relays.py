"""Plain pipelines (Relay.java), which a case steps through their input."""

from lib import Java, until


class Relay(Java):
    """Writes its results to the topic that has its group's name."""

    def __init__(self, p, topic, group, *options):
        super().__init__(p, group, "Relay", p.clients, topic, group, *options)
        self.group = group

    def reaches(self, line):
        until(lambda: line in self.lines, f"{self.group} has {line}", 120)

    def work(self, polls):
        for _ in range(polls):
            self.tell("")
