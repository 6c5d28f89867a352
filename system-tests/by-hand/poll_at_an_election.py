"""Java consumers that are behind poll through clean elections, on stock Kafka. No poll may throw.
Run it with src/test/python/cases/run.
"""

from lib import Java, main, need, pair, until


def check():
    with pair("--combined", "--no-agent", brokers=2) as p:
        consumers = Java(p, "consumers", "PollAtAnElection", p.east, "60")
        until(lambda: consumers.lines, "the elections are over", 180)
        need(consumers.lines == ["thrown {}"], consumers.lines[0])
        return "no poll threw"


main(check, known=r"^thrown \{consumer: Cannot set a new position[^,]*$", race=True, mode="async")
