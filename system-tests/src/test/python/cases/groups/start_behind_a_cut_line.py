"""The line between the clusters is cut, and the writer goes on. New librdkafka members that know both clusters must all
begin to read. Each picks its brokers at random, so there are many: some start at once, and some when the writer has noticed."""

from lib import main, need, pair, write
from polling import stranded


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        write(p.east, "t", ["first"])
        p.settle()
        p.lag()
        late = stranded(p.clients, "t")
        need(not late, f"members {late} have read nothing")
        return "every member reads"


main(check)
