"""Python members that share a client ID, as by default, resume from their commits after a lossy failover too."""

from epochless import resume_after_a_loss
from lib import main

main(lambda: resume_after_a_loss("shared"))
