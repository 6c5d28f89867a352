"""Python members with client IDs of their own resume from their commits after a lossy failover."""

from epochless import resume_after_a_loss
from lib import main

main(lambda: resume_after_a_loss("{}"))
